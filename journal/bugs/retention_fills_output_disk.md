# Retention filled the disk that the output needed

**Found by** a model that tested the fix of [slice_join_drops_unsaved_epochs](slice_join_drops_unsaved_epochs.md). In a network of
135 nodes, `rebuild --output` stored all history raw and then exited 1 on a full disk, where the previous release completed. A
plain node kept 1.8 MB free of its reserve of 21 MB.

**Cause.** The reserve left no room for the output. It was also a flag, and many epochs started before it changed.

**Fix.** The inventory has the number of epochs that still fit. Retention subtracts those that the output has yet to write. If the
rest is too few for its selection, it fetches one epoch at a time, after the slices.

**Cost.** On such a disk, the epochs that the node keeps are downloaded twice. An output on another disk counts too, which
postpones retention until that output has caught up.

**Not fixed.** In a network with too few droplets for a rebuild, a joiner still stores history raw until the disk is full, as in
the previous release. It can get its slices in no other way, and deletes nothing without a proof. Stopping at the reserve is left to
try. It would stall every join that fits on the disk only without the reserve. `a_joiner_without_enough_droplets_keeps_its_disk_reserve` is an expected
failure.

**Tests.** `retention_leaves_the_disk_space_that_the_output_needs`,
`epochs_that_do_not_all_fit_on_the_disk_are_fetched_one_at_a_time`; `checks/regressions/retention_fills_output_disk.py`.
