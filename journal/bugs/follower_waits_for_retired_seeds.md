# A restarted follower waited for its retired seeds

- **Found by:** a model that tested the newest code. The fix of [omission_holders_down](omission_holders_down.md) caused it, and
  no release has it.
- **How it showed:** three of a follower's five seeds were gone. After a restart far behind the tip, its output stopped at the
  first block without a certificate.
- **Cause:** the protocol treats every node with an output as a full rebuild, for which unreached seeds are silent witnesses until
  the output is near a live tip.
- **Fix:** that does not apply to a restarted `node`. With `--full-rebuild`, it ends once the output is near the tip that was
  stored at the start.
- **Failed attempt:** that second rule for every node, which stalled again after two quick restarts.
- **Cost:** such a node waits only 25 s for those seeds.
- **Tests:** `restarted_follower_outlives_most_of_its_seeds_unlike_a_rebuild`,
  `follower_that_restarts_far_below_its_stored_tip_outlives_most_of_its_seeds`,
  `checks/regressions/follower_restarted_twice_stalls.py`,
  `checks/regressions/follower_waits_for_retired_seeds.py`.
