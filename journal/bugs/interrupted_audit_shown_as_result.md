# `coverage --audit` showed an earlier audit

- **Found by:** a model that tested the system; it wrote none of the code.
- **How it showed:** 159 of 265 holders remained. A client streamed one epoch while `cistern coverage --audit` waited, and the command
  exited 0 with 260 slices and no alarm.
- **Cause:** a fetch of history ends a running audit. That dropped the request, and postponed the periodic audit by a whole interval.
  The command waited only until no audit ran.
- **Fix:** an interrupted request waits and runs again, and the periodic audit follows after about an eighth of the interval. The command
  exits 1 if the audit ends with no result, as it does when most holders are busy.
- **Cost:** a node whose audits keep being interrupted starts up to 8 times as many.
- **Tests:** `a_requested_audit_that_a_stream_interrupts_is_repeated`; `checks/regressions/interrupted_audit_shown_as_result.py`.
