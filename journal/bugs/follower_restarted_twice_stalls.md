# A follower that restarted twice waited for its retired seeds

- **Found by:** a model that tested the first fix of [follower_waits_for_retired_seeds](follower_waits_for_retired_seeds.md).
  No release has it.
- **How it showed:** three of five seeds were gone. After a second restart within 25 s, the output stayed at 100 of 200 blocks.
- **Cause:** that fix counted unreached seeds as silent witnesses until the output was near the tip that was stored at the start.
  The first restart had advanced that tip.
- **Fix:** the rule does not depend on heights. It does not apply to a `node` without `--full-rebuild` that starts with stored headers.
- **Cost:** such a node waits only 25 s for those seeds.
- **Tests:** `follower_that_restarts_far_below_its_stored_tip_outlives_most_of_its_seeds`,
  `checks/regressions/follower_restarted_twice_stalls.py`.
