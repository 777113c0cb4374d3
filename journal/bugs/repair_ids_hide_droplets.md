# False repair ids hid the true ones

- **Found by:** a model that tested lying peers.
- **How it showed:** after one host had claimed 4,500 repair droplets and left, a rebuild that needed repair droplets never
  finished.
- **Cause:** an epoch's plan took the first 4,096 repair ids and never removed one.
- **Fix:** it takes every id, and after each 2,048 new ones it is built again from the verified symbols, the current offers
  and the attempts.
- **Cost:** the plan holds up to three ids for each connection, plus 2,048.
- **Tests:** `false_repair_ids_hide_no_later_droplet`,
  `repair_offers_are_bounded_by_a_compaction_that_keeps_the_verified_symbols`,
  `checks/regressions/repair_ids_hide_droplets.py`.
