# `verify` passed without `state`, `identity.key` or a manifest

- **Found by:** a model tester.
- **How it showed:** `verify` exited 0 after one of these files was deleted, and 1 after one of its bits was flipped.
- **Cause:** `read_or_create` took a missing record for that of a new directory, also in an established one. No record listed the manifests.
- **Fix:** `verify` reports a missing `state` or `identity.key` in an established directory, and each manifest that `blobs/manifest-epochs` lists.
  A sync writes that record. As with damage to these files, the next start or `--drop-damaged` ends the report.
- **Cost:** a small read in each sync, and a small write after each new manifest. A manifest is covered from the next sync of this release on.
- **Tests:** `integrity_check_reports_a_deleted_record_until_a_writable_store_has_synced`, `checks/regressions/verify_ignores_deleted_records.py`.
