# The fetch of lost logs filled the disk

- **Found by:** a model tester of [that fetch](copy_during_prune_stays_damaged.md), which caused it. No release has the bug.
- **How it showed:** a follower lost 14 unsaved logs and had room for 8. It wrote until the disk was full, and stored no new block.
- **Cause:** every lost epoch counted as partly raw, and the completion of such an epoch ignores the disk reserve.
- **Fix:** an epoch without any stored body counts as partly raw only while it fits outside the reserve, beside the other incomplete ones.
- **Cost:** without room for one epoch, a lost log is neither fetched nor proven, so `local_error` stays until space is freed.
- **Tests:** `lost_logs_are_fetched_only_outside_the_disk_reserve`, `checks/regressions/lost_logs_fill_disk_reserve.py`.
