# A prune raised the alarm of an earlier audit

- **Found by:** a model that tested the system; it wrote none of the code.
- **How it showed:** a node audited a raw epoch beside 150 holders. The network grew to 270, and the node pruned the epoch. It then
  reported `coverage_alarm` and a margin of -50 until its next periodic audit.
- **Cause:** the audit's counts were kept for all epochs, and the status left out only the epochs that were raw at the time of the query.
- **Fix:** the alarm and the margin also leave out the epochs that were raw at the audit. Those are pruned only on a newer proof.
- **Cost:** `coverage_margin` is null for such an epoch until the next audit.
- **Tests:** `an_audit_of_a_raw_epoch_raises_no_alarm_once_that_epoch_is_pruned`; `checks/regressions/prune_raises_stale_alarm.py`.
