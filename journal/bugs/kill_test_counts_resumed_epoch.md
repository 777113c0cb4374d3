# The test of 100 kills counted written bytes as lost

- **Found by:** a CI run.
- **How it showed:** `newcomer_that_is_killed_100_times_outputs_the_exact_chain` failed once with "kill 56 lost 17699334
  verified bytes". An earlier kill had torn the last record of an epoch. Tearing that record on purpose failed 2 of 2 runs.
- **Cause:** the restarted node decodes a partly written epoch whole. The test added those verified bytes to a file length
  that already contained them.
- **Fix:** the test counts from the exact offset of that epoch. Its bound, kills and seed are unchanged, and so is its
  result wherever the file ends at an epoch.
- **Rejected:** the offset modulo the size of epoch 0 (acc27e5). Epochs differ in their certificates, so the bound was up to
  1.4 KB looser, and a tear in an epoch's last bytes still counted twice.
- **Cost:** none.
- **Found later:** another failure of the test was a [bug of the product](kill_loses_slice_of_output_epoch.md).
- **Left:** by reading, the store may fetch later epochs while the output awaits a repair, and the output then fetches them
  again. A change that holds those epochs back was tried, and is not included, since it has no test yet.
- **Tests:** the same test.
