# Peers with fewer but other coded certificates counted as deniers

- **Found by:** a model that tested the newest code on real processes. 0.1.0 has it too.
- **How it showed:** all 205 nodes kept 42 certificates of an interval as shards. A node imported 150 other ones of that interval. Its
  `rebuild` exited 0 without the 42, and its API returned those blocks without them, until the peers had fetched the 150.
- **Cause:** a claim of shards counted only if it outweighed what the node held. A decoded bundle of other heights removed it in the same way.
- **Fix:** such a claim counts unless its weight equals the node's. It starts the search for shards of a stream, and ends once the peer's
  response lists only heights that the node has.
- **Cost:** while peers that have pruned an interval lack later certificates of it, a read of a block without one downloads a shard from each.
  A rebuild with 15 further certificates and an uplink of 1 Mbit/s took 21 and 34 s, against 2 and 3 s before; that was not traced to this change.
- **Left:** a peer whose announced sum is lower is not awaited before its index has arrived, if the denials of the others pass the
  sequential test. So a small minority with fewer but other certificates, raw or coded, can be missed until it has fetched those of the rest.
  Waiting for those indexes was rejected: every peer that is catching up or a block behind a joiner has such a sum, so they would use up the 10 s
  that a minority with real claims needs. `small_minority_with_fewer_but_other_certificates_is_awaited` is an expected failure.
- **Tests:** `peers_with_fewer_but_other_coded_certificates_deny_nothing`, `larger_bundle_of_other_heights_does_not_meet_a_claim_of_shards`,
  `shards_of_heights_that_the_node_has_are_a_denial_without_a_decoding`, `checks/regressions/lower_coded_claim_is_denial.py`.
