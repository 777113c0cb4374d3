# A node with fragmented slices sent an announcement that every peer refused

- **Found by:** a model that tested long histories.
- **How it showed:** a node that had lost every second of 1,000 slice files copied them again. While it tested a copy, its peers closed its connections as malformed.
- **Cause:** the set of epochs was cut to 256 ranges before the withheld epochs were removed. Removing one from the middle of a range made 257.
- **Fix:** all sets are limited in one place, after every other change (`sync/range_pages.rs`).
- **Cost:** none.
- **Tests:** `withheld_epoch_does_not_raise_the_range_count_above_the_limit`, `checks/regressions/announcement_exceeds_range_limit.py`.
- **The script's set-up** allowed 90 s for 1,000 proofs, from before a proof hashed copied slices. [A bug](archive_proof_rereads_bodies.md) made them take
  over 20 minutes at the measured rate, and they still take about 100 s. It now allows 560 s; the rounds and their verdict are unchanged.
