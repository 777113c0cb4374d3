# A full disk could not be pruned

- **Found by:** a model that tested the store and disks.
- **How it showed:** The node kept saved epochs raw, and logged `state.tmp: No space left on device`.
- **Cause:** a prune first makes the saved mark durable, which needs a new file.
- **Fix:** a node keeps `state.reserve`. On a full disk, a prune overwrites that file and renames it to `state`; if the
  overwrite fails, it frees the file and writes `state` as usual. No other write may use the reserve.
- **Cost:** 4 KiB. A directory that was full before its first start with this release has no reserve, and an epoch whose
  slice is not stored still needs space for it.
- **Tests:** `reserve_makes_the_marks_of_a_prune_durable_on_a_full_disk`, `raw_epochs_are_pruned_on_a_full_disk`,
  `checks/regressions/prune_full_disk.py`.
