# Late holders hid the alarm

**Found by** the project's own journal, and reproduced by a model. 80 slow liars hid the alarm at 170 live slices through 15
audits.

**Cause.** A holder that did not answer always counted as a claim, because a stampede looks the same in one audit.

**Fix.** Three consecutive audits that verify fewer than 240 slices, while most holders answer, raise the alarm and
start repair. Background audits do not count. The confirming audits run an eighth of the interval apart.

The first fix used 200, since a sample of 400 holders with a third withholding verifies about 235 slices in a network of any size.
Late liars then still hid the alarm between 200 and 240. An audit that ends under 240 with its connections in use now disconnects the
holders that gave no sample and dials others, up to twice.

**Cost.** Two earlier audits after a shortfall. Each replacement adds up to a minute and as many dials as holders were dropped.

**Tests.** `holders_that_never_answer_raise_the_alarm_in_the_third_audit`,
`late_holders_do_not_hide_the_alarm_of_an_epoch_that_is_still_saved`, `an_audit_replaces_late_holders_that_take_its_connections`;
`checks/regressions/late_holders_hide_alarm.py`.

**A failed attempt.** Three audits alone raised the alarm in `saturated_uplinks_cause_no_alarm`, where audits every 20 s
saturate slow uplinks. Only time tells such holders from liars, so the audits must also span 3 minutes. That value lies between
the length of that test and of the script; at the default interval they span at least 45 minutes. Honest holders that stay too
slow for that long do raise the alarm.
