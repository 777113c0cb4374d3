# A remount of `raw/` hid the bodies that were confirmed without it

- **Found by:** a model that tested the fixes of the store.
- **How it showed:** `raw/` was unmounted lazily, the node confirmed a new epoch, and the volume returned. Those bodies were reported as lost.
- **Cause:** the fix in `late_raw_new_epoch_lost.md` opened the subdirectories only at the start, and so never the mount point.
- **Fix:** each check of the directory, which precedes every POST, opens the subdirectories that are new.
- **Cost:** the node stops and reopens its directory when the volume returns.
- **Tests:** `bodies_that_are_stored_while_a_subdirectory_is_unmounted_are_copied_when_it_returns`,
  `checks/regressions/remounted_subdirectory.py`.
