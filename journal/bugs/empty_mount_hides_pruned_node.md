# An empty mount hid the confirmed blocks of a node with pruned epochs

- **Found by:** the authors, as a limit of the fix in `empty_mount_drops_slices.md`.
- **How it showed:** the node reported the mount. After a restart it had no slice, answered 404 for posted blocks, and set no `local_error`.
- **Cause:** it did not move to the volume, because slices and shards were not copied.
- **Fix:** if the volume has room for the whole directory, the node creates one with its own slice id. After the raw blocks it copies its
  slices, repair droplets and marks, and the shards with their certificates. Each epoch counts as lost until its slice is copied, so a
  failed or killed copy stays reported.
- **Cost:** the node is down during the copy: about half an hour for 164 GB at 100 MB/s. It gets a new identity.
- **Tests:** `store_with_pruned_epochs_moves_to_an_empty_volume_with_its_slices_and_shards`,
  `hidden_slice_whose_copy_fails_is_reported_as_lost`, `checks/regressions/empty_mount_hides_pruned_node.py`.
