# Continuing a range file fetched all earlier history

**Found by.** A model that tested the newest code on real processes.

**Symptom.** `rebuild --until-height` on a file that starts at height 1300 fetched every epoch from height 0, unless
`--from-height` was repeated.

**Cause.** Only the output resolved the default of `--from-height`. The range to fetch took 0.

**Fix.** The range takes the height that the output resolved.

**Tests.** `default_from_height_fetches_no_epoch_before_the_file`, and
`checks/regressions/default_from_height_fetches_history.py`.
