# Bodies that were confirmed during a rollback are not reported as lost (open)

- **Found by:** a model that tested the fixes of the store.
- **How it showed:** ddf3207 filled a gap in a raw log, which was deleted before the second upgrade. `local_error` omitted those
  bodies. `next_height` still returned to them.
- **Cause:** ddf3207 does not update `blobs/holding-details`, which lists them as never held. The fix in
  `verify_ignores_lost_files.md` introduced that list.
- **Fix:** none was tried.
- **Test:** `checks/regressions/rollback_hides_lost_log.py`, an expected failure.
