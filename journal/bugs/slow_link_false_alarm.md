# A slow link raised the coverage alarm

**Found by** a model that read the fix of [late_holders_hide_alarm](late_holders_hide_alarm.md). It showed only in the protocol's
test harness: on real processes it takes three audits of 15 minutes, and libfaketime does not accelerate the node's clock.

**Cause.** An audit that reached its timeout before it had asked 200 holders counted as a shortfall. With 7.3 GB epochs, an audit
takes that long below about 20 Mbit/s.

**Fix.** Such an audit is no shortfall.

**Cost.** That fix let late liars [hide the alarm](slow_link_hides_alarm.md) on such a link.

**Test.** `audits_that_a_slow_link_cannot_finish_raise_no_alarm`.
