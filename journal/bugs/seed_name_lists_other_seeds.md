# A seed's name that listed the other seeds outvoted them

- **Found by:** a model tester of the fix of [dual_stack_seed_outvotes_paused_seeds](dual_stack_seed_outvotes_paused_seeds.md), on real processes.
- **How it showed:** two seeds were paused for 10 s. The name of the third resolved to two live addresses in one subnet, and also to those of
  the paused seeds. It led to 20 deniers. In 5 of 6 runs `rebuild` exited 0 after 1 s without 297 certificates. On 14a71fa, which counted
  that subnet once, it waited in all 4 runs.
- **Cause:** `collect_seed_names` mapped an address to the first name that listed it among several, so the paused seeds counted as the heard name.
  Likewise, a name with a live IPv6 address removed the IPv4 addresses of other seeds from the unreached ones, if it listed them.
- **Fix:** each name is heard or unheard by its own addresses, and removes no address that another name counts.
- **Cost:** none.
- **Tests:** `seed_name_that_lists_two_unreached_seeds_does_not_outvote_them`, `checks/regressions/seed_name_lists_other_seeds.py`.
