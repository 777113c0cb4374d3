# Coverage stayed safe while most holders stalled

- **Found by:** a model that checked a record of clients' requests against the promises; it wrote none of the code.
- **How it showed:** after one good audit, the disks of 90 of 120 holders hung. No epoch could be read, and nine further audits failed.
  The verdict stayed `safe`, with the old count of slices and no alarm.
- **Cause:** an audit in which most holders did not answer was discarded whole, so that a crowd of joiners starts no repair.
  The result before it stayed the latest, and the next periodic audit was six hours away.
- **Fix:** such an audit is now the latest result, so the verdict becomes `not_checked`, and the next audit follows in an eighth of the
  interval. The schedule keeps two counts of consecutive shortfalls. The verdict and the alarm use the one of all audits. Repairs, and the
  fetching of unsaved epochs, still use the one of audits that most holders answered. An earlier alarm of a thin margin also kept the verdict `safe`, and no longer does.
- **Cost:** an overload that lasts through three audits, about 90 minutes by default, raises the alarm until an audit passes.
  Until then the node audits every 45 minutes. A background audit that loaded holders refuse still counts for nothing.
- **Tests:** `audits_that_most_holders_do_not_answer_end_the_safe_verdict_and_start_no_repair`, `answered_and_unanswered_audits_add_up_to_an_alarm`,
  `alarm_of_a_thin_margin_does_not_keep_the_verdict_safe`; `checks/regressions/stalled_holders_stay_safe.py`.
