# A node left its slices under an empty mount

- **Found by:** a model that tested the fixes of the store.
- **How it showed:** after one POST and a mount, `slice_epoch_count` fell from 3 to 0 with no `local_error`. After a restart between
  the two, the node instead left its confirmed blocks hidden.
- **Cause:** the fix in `late_mount_hides_blocks.md` moved a node to an empty volume if its process had received a POST.
- **Fix:** a node moves exactly if it holds raw all that its slices and shards encode.
- **Cost:** any other node reports `local_error`, and its blocks stay hidden if it restarts under the mount.
- **Tests:** `checks/regressions/empty_mount_drops_slices.py`, `checks/regressions/empty_mount_after_restart.py`.
