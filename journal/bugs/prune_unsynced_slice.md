# A node pruned although its slice was not durable

- **Found by:** a model that tested the store and disks.
- **How it showed:** every `fsync` of `slices/` failed. After a restart, the node pruned the epoch.
- **Cause:** an open ignores a failed directory sync, so that it can start, and counted each listed slice as durable.
- **Fix:** a prune syncs the directories of the slice, the tip and `state`.
- **Cost:** three directory syncs for each prune.
- **Tests:** `prune_needs_a_sync_of_the_directories_that_an_earlier_process_wrote`,
  `checks/regressions/prune_unsynced_slice.py`.
