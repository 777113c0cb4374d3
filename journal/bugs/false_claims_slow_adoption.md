# False claims slowed the adoption of shards

- **Found by:** a model that read the code. A test of the state machine reproduced it; it was not run on processes.
- **How it showed:** one of three peers claimed coded certificates in all of 1,000 intervals, of which 19 had some. After 180 s the
  node had surveyed none of the last 18, so its `history_verification` would have stayed `incomplete` for hours.
- **Cause:** while most witnesses claim more, the node surveyed the union of all claims in order, and a false one takes 10 s to fail.
- **Fix:** it follows the claims of one drawn subnet until a survey fails, and then draws again (`offers.rs`). A subnet's claims
  [take turns](repeated_offers_starve_adoption.md). The union remains as the fallback, so no claim is dropped.
- **Rejected:** dropping the claims that only a minority makes. The node fetches one whole index a second, so a true claim
  often has one known claimant.
- **Cost:** up to 64 ranges of memory for each connected subnet. Each draw of a liar still takes 10 s.
- **Test:** `false_claims_between_coded_intervals_do_not_delay_their_adoption`.
