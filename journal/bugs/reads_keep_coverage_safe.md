# Retried reads kept coverage safe

- **Found by:** a model that tested the fix of [stalled_holders_stay_safe](stalled_holders_stay_safe.md); it wrote none of the code.
- **How it showed:** 90 of 120 holders were killed, and a client retried a read of old blocks. After 16 further audits the verdict was still `safe`, with no alarm.
- **Cause:** a rebuild that stalls interrupts the audit, and rebuilds stall exactly when holders are lost. An interrupted audit left the
  earlier result in force, and no result expired.
- **Fix:** `safe` becomes `not_checked` when an audit is interrupted, or is a whole interval overdue. The audit after an interrupted one runs
  to its end beside reads and streams. A fetch of the node's own slices still interrupts it.
- **Cost:** such a read shares the link with that audit, and replaces no peer until it ends. After a harmless interruption the verdict is `not_checked` for about 45 minutes.
  An audit still does not start while a fetch is urgent, so reads with no gap between them give `not_checked` and no alarm.
- **Tests:** `retries_of_a_stalled_stream_neither_keep_the_verdict_safe_nor_prevent_the_alarm`; `checks/regressions/reads_keep_coverage_safe.py`.
