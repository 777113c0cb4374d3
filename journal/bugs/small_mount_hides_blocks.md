# A node left its confirmed blocks under a volume without room for its slices

- **Found by:** a model that tested the fixes of the store.
- **How it showed:** an empty volume had 90% of the needed space. After a clean restart, confirmed blocks got 404, with no `local_error`.
- **Cause:** the fix in `empty_mount_hides_pruned_node.md` refused such a volume, also at a stop, when it serves no slice anyway.
- **Fix:** a stopping node moves to any empty volume. It copies the raw blocks first, and what does not fit counts as lost.
- **Cost:** the stop lasts until the volume is full.
- **Tests:** `stopping_store_with_pruned_epochs_moves_to_a_volume_that_is_too_small`, `checks/regressions/small_mount_hides_blocks.py`.
