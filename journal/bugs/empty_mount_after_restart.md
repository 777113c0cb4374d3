# A restarted node left its confirmed blocks under an empty mount

- **Found by:** a model that tested the fixes of the store.
- **How it showed:** after a POST, a restart, an empty mount and a second restart, the blocks got 404 with no `local_error`.
- **Cause:** the fix in `late_mount_hides_blocks.md` moved a node to an empty volume only if its process had received a POST. A restart
  forgot that.
- **Fix:** the decision depends only on what the directory holds.
- **Cost:** a follower moves to an empty volume too.
- **Test:** `checks/regressions/empty_mount_after_restart.py`.
