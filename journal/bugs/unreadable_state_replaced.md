# A `state` file that was unreadable once was overwritten

- **Found by:** a model that tested the store and disks.
- **How it showed:** After one start with `EIO`, the verified and saved marks were gone.
- **Cause:** the open treated an unreadable record like a damaged one.
- **Fix:** the file is renamed to `state.1`. The first open that can read it merges its marks and removes it. It takes
  only marks of epochs with a slice, and no saved mark of an epoch with a raw log, because a fork or a POST may have
  withdrawn those.
- **Cost:** the marks return at a start, not while the node runs.
- **Tests:** `unreadable_state_is_merged_once_when_it_is_readable_again`,
  `checks/regressions/unreadable_state_replaced.py`.
