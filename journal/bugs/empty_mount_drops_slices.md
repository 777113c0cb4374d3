# A node left its slices under an empty mount

- **Found by:** a model that tested the fixes of the store.
- **How it showed:** after one POST and a mount, `slice_epoch_count` fell from 3 to 0 with no `local_error`.
- **Cause:** the fix in `late_mount_hides_blocks.md` moved a node to an empty volume, and copied no slices.
- **Fix:** a node with pruned or imported epochs moves only if it can copy them too (`empty_mount_hides_pruned_node.md`). Otherwise it
  keeps serving them, and reports `local_error`.
- **Failed attempt:** such a node never moved, which hid its confirmed blocks from its next start.
- **Tests:** `store_with_pruned_epochs_keeps_its_slices_under_a_volume_that_is_too_small`,
  `checks/regressions/empty_mount_drops_slices.py`.
