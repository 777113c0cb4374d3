# A seed's name that lists the other seeds outvotes them (open)

- **Found by:** a model tester of the fix of [dual_stack_seed_outvotes_paused_seeds](dual_stack_seed_outvotes_paused_seeds.md), on real processes.
- **How it showed:** two seeds were paused for 10 s. The name of the third resolved to two live addresses in one subnet, and also to those of
  the paused seeds. It led to 20 deniers. In 5 of 6 runs `rebuild` exited 0 after 1 s without 297 certificates. On 14a71fa, which counted
  that subnet once, it waited in all 4 runs.
- **Cause:** `collect_seed_names` maps an address to the first name that lists it among several, so the paused seeds count as the heard name.
- **Fix:** none yet.
- **Test:** `checks/regressions/seed_name_lists_other_seeds.py`, an expected failure.
