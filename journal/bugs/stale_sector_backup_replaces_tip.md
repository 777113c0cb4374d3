# A stale sector backup overwrote an intact tip

- **Found by:** a model that attacked the [fix for destroyed sectors](torn_sector_loses_confirmed_blocks.md), before its release.
- **How it showed:** a backup of the directory was copied over that of a killed node. The start "restored" the tip, and heights 1 to 99 were lost.
- **Cause:** a copy was applied if it made the tip higher, and a copy of the first sector can be a whole later tip. In a log with one invalid
  frame, a stale copy could likewise replace the valid frames before it.
- **Fix:** one rule for both: a copy may change no byte of the file's valid prefix, and must be valid to its end.
- **Cost:** none.
- **Tests:** `stale_backup_replaces_no_valid_tip`, `stale_backup_replaces_no_valid_frame`, `checks/regressions/stale_sector_backup_replaces_tip.py`.
