# Dripping holders stalled an audit

**Found by** a model that tested lying peers. An audit took 15 minutes, and then counted 38 of 120 slices.

**Cause.** A response held one of the audit's 8 slots for as long as bytes arrived.

**Fix.** It holds the slot for 10 s, or four times the median duration of the verified samples, and the end of the audit
waits six such timeouts. The request stays open and counts if it completes. No rate is required, and nobody is banned.

**Cost.** With 30 dripping holders the audit takes about two minutes.

**Tests.** `holders_that_never_answer_raise_the_alarm_in_the_third_audit` (its dripping case);
`checks/regressions/dripping_holders_audit.py`.
