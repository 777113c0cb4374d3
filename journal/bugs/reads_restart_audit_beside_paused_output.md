# Reads beside a paused output restart every audit (open)

- **Found by:** a model that tested the fix of [audits_beside_stuck_stream](audits_beside_stuck_stream.md).
- **How it showed:** with a paused `--output` and one read of a pruned block every 2 s, 19 audits started within a minute. None ended,
  no alarm was raised, and they downloaded 850 MB.
- **Cause, in part:** the output's epoch counts as idle only if every stream is slow (`history/admission.rs`). Each read makes it urgent,
  which ends an audit.
- **Failed attempts,** both undone:
  1. Ignoring there each stream that rebuilds no whole epoch: 9 audits, and no result.
  2. Also treating a read's claim on a complete epoch of the output's lookahead as idle: the alarm was raised, but there were still 10
     audits and 705 MB. What else restarts them was not traced.
- **Test:** `checks/regressions/reads_restart_audit_beside_paused_output.py` fails as expected.
