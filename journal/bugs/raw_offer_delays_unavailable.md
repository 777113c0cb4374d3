# Offers under new keys suppressed the report of an unavailable block

- **Found by:** a model, which noted it in the journal.
- **How it showed:** three of nine peers offered every body, sent none and restarted under new keys. No height was reported
  in 180 s.
- **Cause:** an unused offer or a pending request for a body counted as progress. Conversely, a verified piece did not, so a
  body that gained one every 20 s was reported.
- **Fix:** offers and requests defer the report by 60 s plus the timeout of one request, counted from the last verified piece
  or body. New blocks do not count.
- **Found later:** a body with a flat hash that its only holder needed longer to send was reported too. A started transfer now
  defers the report by its expected duration, if that is at most 250 s for each MB. The time still counts from the last verified
  data, so new transfers add nothing. No request is cut for its rate.
- **Cost:** a liar that drips a missing 2 MB body steadily delays the report by up to 9 minutes. Below 32 kbit/s a body is reported
  while it arrives: it cannot be verified before its end, so without a bound one liar would suppress the report.
- **Tests:** `whole_body_that_arrives_at_64_kbit_s_is_not_unavailable`,
  `unfinished_whole_bodies_delay_the_report_for_a_bounded_time`, `raw_offers_under_new_keys_delay_the_report_for_a_bounded_time`,
  `body_that_gains_a_piece_every_20_s_is_not_unavailable`, `checks/regressions/raw_offer_delays_unavailable.py`.
