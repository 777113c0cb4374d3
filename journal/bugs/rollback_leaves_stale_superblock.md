# A second upgrade trusted the superblock of the first

- **Found by:** a model that tested backup, restore and upgrade.
- **How it showed:** a backup of 0.2.0 was copied over an upgraded directory, and 0.2.0 ran on it. After the next upgrade the node reported
  pruned epochs as lost, and answered 503 for uncertified blocks that 0.2.0 had confirmed.
- **Cause:** any valid superblock was taken as current, and the newer `state` and `holdings` were deleted unread.
- **Fix:** a superblock beside `state` and a `format` of an earlier version is renamed to a preserved set before the version rises. The migration
  runs again and merges it, so its pin, halt and leaving mark still apply.
- **Cost:** one more read of `format` at each open. The rename must succeed for that one start.
- **Tests:** `superblock_that_a_rollback_has_left_does_not_replace_the_newer_records`, `checks/regressions/rollback_leaves_stale_superblock.py`.
