# Liars that prolonged one audit in three hid the alarm

- **Found by:** a model that tested the system; it wrote none of the code.
- **How it showed:** beside 170 honest holders, 24 of 80 liars announced their slices 39 s apart and dripped the responses. The third
  audit took 15 minutes on loopback, and the fourth raised no alarm.
- **Cause:** an audit that reached its timeout reset the count of consecutive shortfalls.
- **Fix:** such an audit leaves the count as it is. It [doubles the timeout](slow_link_hides_alarm.md), and the next audit follows after
  about an eighth of the interval. Liars that prolong every audit run out of candidates as the timeout grows.
- **Rejected:** admitting no late candidate. On a slow link honest holders connect late too.
- **Cost:** liars can still delay the alarm by up to four inconclusive audits.
- **Tests:** `liars_that_prolong_an_audit_to_its_timeout_do_not_reset_the_shortfall`; `checks/regressions/staggered_liars_hide_alarm.py`,
  which takes 17 minutes.
