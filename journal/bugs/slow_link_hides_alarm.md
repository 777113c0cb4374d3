# Late liars hid the alarm on a slow link

- **Found by:** a model that read the fix of [slow_link_false_alarm](slow_link_false_alarm.md). It showed only in the protocol's test
  harness, since it takes hours on processes.
- **How it showed:** 95 honest holders and 45 late ones raised no alarm at a threshold of 120, on a link that needs an hour for an audit.
- **Cause:** every audit reached its timeout of 15 minutes, and such an audit shows no shortfall.
- **Fix:** the timeout doubles after each audit that reaches it with too few slices, up to 4 hours. An audit downloads 0.4 epochs, so a
  link that follows the chain finishes one within that time if an epoch takes under 10 hours to fill.
- **Cost:** a slow link now downloads whole audits, as a fast one does. After a restart, its first audits are short again.
- **Test:** `late_holders_raise_the_alarm_on_a_link_that_cannot_finish_an_audit`. As an expected failure it required the alarm by the
  fourth audit, each within 920 s. It now requires it by the sixth, with no limit on time, since the timeout doubles.
  `audits_that_a_slow_link_cannot_finish_raise_no_alarm` therefore has one unfinished audit instead of three. Both have a block
  interval of an hour, so that no stale tip replaces their peers.
