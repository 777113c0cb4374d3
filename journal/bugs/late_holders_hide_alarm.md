# Late holders hid the alarm

**Found by** the project's own journal, and reproduced by a model. 80 slow liars hid the alarm at 170 live slices through 15
audits.

**Cause.** A holder that did not answer always counted as a claim, because a stampede looks the same in one audit.

**Fix.** Three consecutive audits that verify fewer than `min_saved_slices`, while most holders answer, raise the alarm and
start repair. Background audits do not count. The confirming audits run an eighth of the interval apart.

**Cost.** Two earlier audits after a shortfall. Late liars can still hide the alarm between 200 and 240 verified slices,
because a sample of 400 holders with a third withholding verifies about 235.

**Tests.** `holders_that_never_answer_raise_the_alarm_in_the_third_audit`; `checks/regressions/late_holders_hide_alarm.py`.

**A failed attempt.** Three audits alone raised the alarm in `saturated_uplinks_cause_no_alarm`, where audits every 20 s
saturate slow uplinks. Only time tells such holders from liars, so the audits must also span 3 minutes. That value lies between
the length of that test and of the script; at the default interval they span at least 45 minutes. Honest holders that stay too
slow for that long do raise the alarm.
