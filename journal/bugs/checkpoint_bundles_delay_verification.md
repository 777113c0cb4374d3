# Bundles of checkpoints kept a joiner's verification incomplete

- **Found by:** a model tester, on real processes.
- **How it showed:** one inbound host answered the survey of each interval after 8 s with a valid bundle of its checkpoint.
  `history_verification` was still `incomplete` after 162 s, against 103 s beside bare claims.
- **Cause:** no summary lists a checkpoint, so each bundle looked new, and its decoding counted as progress.
- **Fix:** a bundle counts as recovered only if the node's summary then lists all of its heights.
- **Cost:** none.
- **Tests:** `bundle_with_a_checkpoint_does_not_count_as_recovered`, `checks/regressions/checkpoint_bundles_delay_verification.py`.
