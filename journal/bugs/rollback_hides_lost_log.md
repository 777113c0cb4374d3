# Bodies that were confirmed during a rollback were not reported as lost

- **Found by:** a model that tested the fixes of the store.
- **How it showed:** ddf3207 filled a gap in a raw log, which was deleted before the second upgrade. `local_error` omitted those
  bodies. `next_height` still returned to them.
- **Cause:** ddf3207 does not update `blobs/holding-details`, which listed them as never held. The fix in
  `verify_ignores_lost_files.md` introduced that list. Its list of verified certificate files went out of date in the same way.
- **Fix:** a sync creates the empty `blobs/no-rollback.tmp` after it has saved the details. ddf3207 durably removes that file at each
  writable open, as a temporary one. Without it, an open ignores each detail that could hide a loss.
- **Rejected:** raising the directory version, which forbids every rollback. A further field in `blobs/holdings` makes ddf3207
  ignore that record.
- **Cost:** a log that is lost before the first sync after a rollback loses all heights of its epoch, as in ddf3207. Certificates are
  verified once more.
- **Tests:** `bodies_that_were_stored_during_a_rollback_are_lost_with_their_log`,
  `certificates_that_were_kept_from_another_branch_during_a_rollback_are_not_returned`,
  `checks/regressions/rollback_hides_lost_log.py`.

No earlier release opens a directory of version 3, so the script and the tests of such a rollback are deleted. See [the superblock](../superblock.md).
