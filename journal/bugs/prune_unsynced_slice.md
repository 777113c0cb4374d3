# A node pruned although its slice was not durable

- **Found by:** a model that tested the store and disks.
- **How it showed:** every `fsync` of `slices/` failed. After a restart, the node pruned the epoch.
- **Cause:** an open ignores a failed directory sync, so that it can start, and counted each listed slice as durable.
- **Fix:** a prune syncs the directories of the slice, the tip and `state`.
- **Cost:** three directory syncs for each prune.
- **Tests:** `prune_needs_a_sync_of_the_directories_that_an_earlier_process_wrote`,
  `checks/regressions/prune_unsynced_slice.py`.
- **The same mistake:** a repeated POST was confirmed by a tip whose rename no process had synced. After a failed sync of
  `headers/` at the open, the next sync writes the tip again (`sync_confirms_a_tip_whose_directory_an_earlier_process_failed_to_sync`).
