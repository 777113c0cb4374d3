# A full disk before an upgrade looked like a deleted certificate file

- **Found by:** a model that tested the fix of [upgrade_hides_deleted_file](upgrade_hides_deleted_file.md), which introduced it.
- **How it showed:** a POST to a node of 9c8b573 failed on a full disk, and no file was lost. After the upgrade, streams aborted at height
  257 of 600, and `local_error` named a certificate that this release never stored.
- **Cause:** a failed write removes its temporary file in `headers/`, which `has_removed_entry` took for a deletion. The open interval
  was wholly certified and the one before it had no file, so `list_deleted_intervals` counted all its heights as lost.
- **Fix:** that inference was undone. Withholding the blocks of an intact directory is worse than the bug that it fixed.
- **Test:** `checks/regressions/full_disk_fakes_deleted_file.py`.
