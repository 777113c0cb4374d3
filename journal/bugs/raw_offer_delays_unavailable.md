# Offers under new keys suppressed the report of an unavailable block

- **Found by:** a model, which noted it in the journal.
- **How it showed:** three of nine peers offered every body, sent none and restarted under new keys. No height was reported
  in 180 s.
- **Cause:** an unused offer or a pending request for a body counted as progress. Conversely, a verified piece did not, so a
  body that gained one every 20 s was reported.
- **Fix:** offers and requests defer the report by 60 s plus the timeout of one request, counted from the last verified piece
  or body. New blocks do not count.
- **Cost:** a body with a flat hash that its only holder needs longer than that to send is reported unavailable until it
  arrives. The transfer continues.
- **Tests:** `raw_offers_under_new_keys_delay_the_report_for_a_bounded_time`,
  `body_that_gains_a_piece_every_20_s_is_not_unavailable`, `checks/regressions/raw_offer_delays_unavailable.py`.
