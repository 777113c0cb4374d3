# Undecodable intervals could starve the adoption of later ones

- **Found by:** a model that read the fix of [false_claims_slow_adoption](false_claims_slow_adoption.md), which caused it. No release has it.
- **How it showed:** in a test of the state machine with 60 peers in one subnet and five undecodable intervals, none of the 15 later ones
  was surveyed in 180 s.
- **Cause:** the node took a subnet's lowest claim, and each index added the failed ones again.
- **Fix:** each subnet's claims take turns, and a failure advances every subnet that had that interval next.
- **Cost:** none.
- **Tests:** `undecodable_intervals_that_every_index_repeats_hold_back_no_other`,
  `failed_survey_counts_for_every_subnet_that_offers_its_interval_next`.
