# A full disk before an upgrade looks like a deleted certificate file (open)

- **Found by:** a model that tested the fix of [upgrade_hides_deleted_file](upgrade_hides_deleted_file.md), which introduced it.
- **How it showed:** a POST to a node of 9c8b573 failed on a full disk, and no file was lost. After the upgrade, streams aborted at height
  257 of 600, and `local_error` named a certificate that this release never stored.
- **Cause:** a failed write removes its temporary file in `headers/`, which `has_removed_entry` takes for a deletion. The open interval
  was wholly certified and the one before it had no file, so `list_deleted_intervals` counted all its heights as lost.
- **Test:** `checks/regressions/full_disk_fakes_deleted_file.py`, an expected failure.
