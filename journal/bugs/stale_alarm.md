# The alarm stayed for hours after the network had grown

**Found by** a model in an earlier round. Nodes that had counted 215 slices kept the alarm at 270.

**Cause.** Only the next periodic audit, six hours later, could end it.

**Fix.** A node with an alarm audits in the background once its known peers claim enough distinct slices. The delay grows
fourfold with each such audit.

**Cost.** False claims can cause a few more audits.

**Tests.** `the_alarm_ends_soon_after_the_network_has_grown`; `checks/regressions/stale_alarm.py`.

**Suspected.** The script failed 3 of 3 runs of a development build on 4 to 6 cores, with 9 to 45 alarms left. That build had the fix of
[inconclusive_audit_ends_alarm](inconclusive_audit_ends_alarm.md), and none without it was run. In the one run that was examined, none of
the 45 nodes had audited a second time, so that fix was not involved. Their dials may have timed out, which lowers the known claims.
