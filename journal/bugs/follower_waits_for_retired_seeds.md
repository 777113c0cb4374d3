# A restarted follower waited for its retired seeds

- **Found by:** a model that tested the newest code. The fix of [omission_holders_down](omission_holders_down.md) caused it, and
  no release has it.
- **How it showed:** three of a follower's five seeds were gone. After a restart far behind the tip, its output stopped at the
  first block without a certificate.
- **Cause:** the protocol treats every node with an output as a full rebuild, for which unreached seeds are silent witnesses until
  the output is near a live tip.
- **Fix:** that does not apply to a restarted `node` without `--full-rebuild`.
- **Failed attempt:** ending it once the output is near the tip that was stored at the start. That stalled again after two quick
  restarts, and made a restarted full rebuild omit certificates (`checks/regressions/restarted_full_rebuild_omits_certificates.py`).
- **Cost:** such a node waits only 25 s for those seeds.
- **Tests:** `restarted_follower_outlives_most_of_its_seeds_unlike_a_rebuild`,
  `follower_that_restarts_far_below_its_stored_tip_outlives_most_of_its_seeds`,
  `checks/regressions/follower_restarted_twice_stalls.py`,
  `checks/regressions/follower_waits_for_retired_seeds.py`.
