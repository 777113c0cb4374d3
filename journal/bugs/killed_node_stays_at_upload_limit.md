# A node at its upload limit stayed offline after a long stop

- **Found by:** a model that tested the fix of the monthly limit, which caused it. No release has it.
- **How it showed:** without a synchronized kernel clock, a node had no peers after a stop of 40 days, and for 31 days more. It had been killed at its limit, or its
  limit had been lowered. In a second case, one peer with a wrong date answered first.
- **Cause:** the traffic that confirms the date had to fit below the limit, which the advance of a save or a lower limit had already passed. And the first vote against
  the date ended that traffic for good.
- **Fix:** each start may use half of the margin, whatever the count and the votes.
- **Cost:** a node at its limit whose clock is weeks fast uploads that half margin, at most 2 MiB, at each start.
- **Tests:** `node_beyond_its_limit_after_a_kill_reaches_peers_that_confirm_the_date`, `offline_node_reaches_peers_that_confirm_the_time_of_a_long_stop`, and the scripts
  `killed_node_stays_at_upload_limit.py` and `one_clock_keeps_node_at_upload_limit.py` in `checks/regressions`.
