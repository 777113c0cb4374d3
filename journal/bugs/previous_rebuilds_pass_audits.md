# `rebuild` commands of 0.1.0 made an audit mark an epoch as saved

- **Found by:** a model that tested the fix of [previous_rebuilds_count_as_holders](previous_rebuilds_count_as_holders.md).
- **How it showed:** joiners of a network of 4 nodes audited an epoch beside 215 such commands, while its raw holder was down. They
  reported it as saved for good, and never fetched it raw once the holder had returned.
- **Cause:** that fix exempted audits, since they delete nothing. But their marks and estimates end the retention of an epoch.
- **Fix:** an audit marks and estimates only if the holders whose probation has ended suffice. Its counts and its alarm include the others.
- **Cost:** among peers of 0.1.0, `saved_height` waits for an audit that follows the probation. Until then a joiner repeats its early
  audit with the usual backoff, and keeps up to 8 epochs raw that a minority offers.
- **Tests:** `an_audit_counts_no_temporary_peer`, `an_audit_marks_an_epoch_saved_once_the_probation_has_ended`;
  `checks/regressions/previous_rebuilds_pass_audits.py`.
