# Retention filled the disk that the output needed

**Found by** a model that tested the fix of [slice_join_drops_unsaved_epochs](slice_join_drops_unsaved_epochs.md). In a network of
135 nodes, `rebuild --output` stored all history raw and then exited 1 on a full disk, where the previous release completed. A
plain node kept 1.8 MB free of its reserve of 21 MB.

**Cause.** The reserve left no room for the output. It was also a flag, and many epochs started before it changed.

**Fix.** The inventory has the number of epochs that still fit. Retention subtracts those that the output has yet to write. If the
rest is too few for its selection, it fetches one epoch at a time, after the slices.

**Cost.** On such a disk, the epochs that the node keeps are downloaded twice. An output on another disk counts too, which
postpones retention until that output has caught up.

**Too few droplets.** Such a joiner gets its slices only from raw epochs, and stored them until the disk was full. It now stops at the
reserve, unready and with `tail_alarm`, and continues once there is space. Stopping always would stall a join that fits only without the
reserve. So the reserve is still used if at most 4 epochs then remain, or if a consumer waits for the epoch, which would else get neither
its blocks nor the error of a full disk. A joiner that stops keeps up to 4 raw epochs fewer than before.

**A bug in that fix,** found by a model that tested it: the stopped join reported an offered block as unavailable, and `rebuild` exited 3.
The stop is now a local wait that `local_error` names, and `rebuild` exits 1 (`checks/regressions/disk_reserve_reported_as_unavailable.py`).

**Two further bugs in it.** The stop was [not exact](short_join_fills_disk.md), and [a liar could provoke its report](false_offer_hides_unavailable.md).

**Tests.** `retention_leaves_the_disk_space_that_the_output_needs`,
`epochs_that_do_not_all_fit_on_the_disk_are_fetched_one_at_a_time`, `a_joiner_without_enough_droplets_keeps_its_disk_reserve`,
`a_joiner_without_enough_droplets_uses_its_disk_reserve_if_that_ends_the_join`; `checks/regressions/retention_fills_output_disk.py`,
`checks/regressions/joiner_keeps_disk_reserve.py`. The peer of the third test no longer has a slice, from which the test's decoder could
complete an epoch.
