# Two dead seeds delayed a rebuild if the live ones shared a subnet

- **Found by:** a model tester of the fix of [steered_draw_omits_certificates](steered_draw_omits_certificates.md), which caused it.
- **How it showed:** with three live seeds in one /24 and two dead ones, `rebuild` of a chain with uncertified blocks took 25.6 s instead of 0.1 s.
- **Cause:** heard seeds counted by subnet and unheard ones by address, so the dead ones seemed to be the majority.
- **Fix:** heard seeds count by IP address. The keys of one host still count once, and so do the
  [addresses of one name](dual_stack_seed_outvotes_paused_seeds.md).
- **Cost:** none. The operator lists the seeds, so a liar gains no vote from further addresses in its subnet.
- **Tests:** `three_heard_seeds_of_one_subnet_outvote_two_unreached_ones`, `checks/regressions/seeds_in_one_subnet_delay_rebuild.py`.
