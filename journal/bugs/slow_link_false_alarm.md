# A slow link raised the coverage alarm

**Found by** a model that read the fix of [late_holders_hide_alarm](late_holders_hide_alarm.md). It showed only in the protocol's
test harness: on real processes it takes three audits of 15 minutes, and libfaketime does not accelerate the node's clock.

**Cause.** An audit that reached its timeout before it had asked 200 holders counted as a shortfall. With 7.3 GB epochs, an audit
takes that long below about 20 Mbit/s.

**Fix.** Such an audit is no shortfall.

**Cost.** On such a link, late liars hide the alarm, as in the previous release. That is open.

**Tests.** `audits_that_a_slow_link_cannot_finish_raise_no_alarm`;
`late_holders_raise_the_alarm_on_a_link_that_cannot_finish_an_audit`, an expected failure.
