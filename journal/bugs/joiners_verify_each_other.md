# Joiners reported verified history once their seeds were down

- **Found by:** a model that tested the core on real processes. It is a gap in the fix of [ready_before_certificates](ready_before_certificates.md).
- **How it showed:** two joiners had about 220 of 2,091 certificates when their three seeds stopped. 25 s later one reported
  `history_verified`, which tells an operator that the old nodes may be retired.
- **Cause:** only connected peers voted, so the other joiner was the majority. And once a node had ceased to be behind, only a supply of raw
  certificates made it so again, which a majority with coded ones never sends.
- **Fix:** while a node is behind, the witnesses that it dialed keep their vote after they leave, with their last weight. Deniers do too,
  so the share of liars does not grow as connections rotate, and an honest claim ends once the node has that weight. A majority's claim of
  over 20 certificates also counts while the node is adopting shards.
- **Rejected:** remembering inbound peers, which choose when to come and go. One visit from many subnets would outvote a node's peers for good.
- **Cost:** if most witnesses leave for good with certificates that nobody else has, the node stays `incomplete` until further peers
  outvote them or it restarts. No claim is stored, so after a restart unreached seeds count for 25 s only.
- **Tests:** `claimants_that_leave_count_until_they_are_outvoted_or_met`,
  `history_is_incomplete_again_once_most_witnesses_hold_a_further_bundle`, `checks/regressions/joiners_verify_each_other.py`.
