# A slice and a manifest of another branch were served

- **Found by:** a model that tested the store and disks.
- **How it showed:** a node lost its tip, and restarted on another branch. An honest newcomer banned it.
- **Cause:** nothing tied a slice, a manifest or a mark to the blocks of its epoch.
- **Fix:** `blobs/epoch-ids-<page>` records the last block id of each epoch before any of them is written. If another
  block seals the epoch later, they are removed before that header is stored.
- **Rejected:** removing every slice beyond a lost tip, which would cost the whole slice after the loss of `headers/`.
  An id after the droplets would break programs that read a slice file to its end.
- **Cost:** 32 bytes an epoch, and one small write for each epoch that is sealed live. A slice of an earlier release is
  covered only once the scrub or a new slice has written its page.
- **Tests:** `surviving_slices_and_marks_are_kept_only_for_the_same_epochs`,
  `checks/regressions/stale_slice_after_fork.py`.
