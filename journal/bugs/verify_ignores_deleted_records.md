# `verify` passes without `state`, `identity.key` or a manifest (open)

- **Found by:** a model tester.
- **How it showed:** `verify` exited 0 after one of these files was deleted, and 1 after one of its bits was flipped.
- **Cause:** `read_or_create` takes a missing record for that of a new directory, also in an established one. No record lists the manifests.
- **Test:** `checks/regressions/verify_ignores_deleted_records.py`, an expected failure.
