# A failed copy after a late mount went unreported

- **Found by:** a model that tested the operator's tools.
- **How it showed:** the headers were copied and the bodies failed with `EIO`. 90 confirmed blocks stayed hidden, with no `local_error`.
- **Cause:** the fix in `late_mount_hides_blocks.md` recorded only a header count, so the fault ended with the headers.
- **Fix:** before the copy, the bodies and certificates that only the hidden directory has are durably recorded as lost.
- **Cost:** one more sync. `late_mount_hides_blocks.md` describes how the copy is repeated.
- **Tests:** `hidden_blocks_whose_copy_fails_are_reported_as_lost`, `checks/regressions/hidden_copy_failure_unreported.py`.
