# A kill made a joiner download epochs again that its output already had

- **Found by:** `newcomer_that_is_killed_100_times_outputs_the_exact_chain`, in 1 of 10 runs on a loaded machine. The last release
  has the same code.
- **How it showed:** "lost 19.4 MB of verified bytes", against a bound of two epochs, 16.8 MB.
- **Cause:** the output passed an epoch while its slice still waited for the disk. A kill then lost the slice, and the next start
  downloaded the whole epoch again for it, beside the output's next epochs.
- **Evidence:** the test printed its figure for each kill. With each sync of the joiner delayed by 100 ms, up to 15 epochs of the
  output had no slice, and the figure reached 2.62 epochs. At 329 kills with no missing slice it never exceeded the decode
  budget, 1.49 epochs.
- **Fix:** the output takes a decoded epoch only once its slice is written. While writes of slices fail, it does not wait. With the
  same delay, no slice is then lost.
- **Rejected:** subtracting the epochs without a slice in the test (66724c7). They accumulate over the kills, so that its bound grew
  without limit, and its assertion of at most 16 could fail too. The test has its old bound again, and requires every slice.
- **Cost:** each epoch of an output stays in memory for the syncs of its slice. That can slow a fast join on a disk
  with slow syncs, and was not measured. A node without an output is unchanged.
- **Tests:** the same test, `output_does_not_pass_an_epoch_whose_slice_a_crash_would_lose` and
  `output_continues_while_the_writes_of_slices_fail`. The three older tests of the backlog now run without an output, with the same
  assertions.
