# The alarm stayed for hours after the network had grown

**Found by** a model in an earlier round. Nodes that had counted 215 slices kept the alarm at 270.

**Cause.** Only the next periodic audit, six hours later, could end it.

**Fix.** A node with an alarm audits in the background once its known peers claim enough distinct slices. The delay grows
fourfold with each such audit.

**Cost.** False claims can cause a few more audits.

**Tests.** `the_alarm_ends_soon_after_the_network_has_grown`; `checks/regressions/stale_alarm.py`.

**A second cause.** On 4 to 6 cores the script failed in 8 of 9 runs of release builds, two of them before the fix of
[inconclusive_audit_ends_alarm](inconclusive_audit_ends_alarm.md). The nodes with an alarm knew all 269 addresses, so slow peer exchange was
not the cause. They did not count a holder whose last dial had failed. Dials time out under load, and an idle node does not repeat them.
A holder now counts until two dials in a row have failed, and the script passed 4 of 4 runs on 5 cores.

- **Cost.** After a real loss, a node can run one more background audit. Its dials are the second failure.
- **Test.** `holders_with_one_failed_dial_count_toward_the_growth_that_ends_an_alarm`.

**A third cause.** A rotation can dial such a holder again within a minute, under the same load, and that second failure removed it from
the count. The count now includes the hosts that an audit takes to be congested: they accept a connection, and their handshakes have
timed out for under 10 minutes. Giving the test above one more record had hidden this, and was undone.
