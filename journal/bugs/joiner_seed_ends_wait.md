# A joiner that was also a seed ended the wait for the raw holders

- **Found by:** a model that tested an attempt at [dead_seed_delays_restart](dead_seed_delays_restart.md), which caused it.
- **How it showed:** all nodes shared one /24, and the seed list named the replacements too. After a restart of the site they were ready
  with 6 of 12 unsaved epochs. Once the old nodes had left, `rebuild` exited 3.
- **Cause:** a seed that had announced stood for the unreached seeds of its subnet, although it was only another joiner.
- **Fix:** the attempt was undone.
- **Test:** `checks/regressions/joiner_seed_ends_wait.py`.
