# The status page gave false figures

- **Found by:** a model that used the page in a browser.
- **How it showed:** "Time left" was 90 times too long in a slice join, "none" while the tail was fetched, and frozen for a
  raw epoch. Rates were negative after an unseen restart. The page printed "margin null", was a green "Ready" over a fault or
  an alarm, and cut off figures at 375 px.
- **Cause:** it divided body bytes by the rate of droplets, and `remaining_bytes` omits the tail and counts whole raw epochs.
  Only one of three counters was checked for a restart.
- **Fix:** a slice join and the tail extrapolate their own decline. The page says "unknown" where one epoch is over half of
  the estimate. Any counter that falls starts new samples. The headline names a fault or an alarm, and values wrap.
- **Cost:** a join of one or two epochs shows no time.
- **Left:** the estimate of the tail assumes blocks of similar size.
- **Tests:** `browser_shows_true_figures_during_joins_and_faults`, in Chromium with scripted statuses.
  `browser_renders_the_state_of_the_node` expected the plain "Ready" over a tail alarm, and now expects the alarm.
- **Checked on real joins,** once each, in Chromium at 375 px: a tail-only join of 40 s showed its time left within 1 s, a raw
  join of 44 s within a factor of two, and a slice join of 46 s "unknown" throughout. No figure was cut off, and a node without
  an alarm showed the plain "Ready".
