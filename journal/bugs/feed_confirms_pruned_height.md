# `feed` confirmed a height that it had skipped

- **Found by:** a model tester (clients and connectors).
- **How it showed:** the source pruned beyond `--until-height` during a repair, and `feed` exited 0 while the node lacked that block.
- **Cause:** skipping pruned blocks raised the height that ended the loop.
- **Fix:** [only a 200 for that block](feed_confirms_staged_blocks.md) ends it.
- **Cost:** none.
- **Tests:** `feed_does_not_confirm_a_height_that_the_source_prunes_meanwhile`, `checks/regressions/feed_confirms_pruned_height.py`.
