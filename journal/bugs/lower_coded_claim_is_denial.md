# Peers with fewer but other coded certificates counted as deniers

- **Found by:** a model that tested the newest code on real processes. 0.1.0 has it too.
- **How it showed:** all 205 nodes kept 42 certificates of an interval as shards. A node imported 150 other ones of that interval. Its
  `rebuild` exited 0 without the 42, and its API returned those blocks without them, until the peers had fetched the 150.
- **Cause:** a claim of shards counted only if it outweighed what the node held. A decoded bundle of other heights removed it in the same way.
- **Fix:** such a claim counts unless its weight equals the node's. It starts the search for shards of a stream, and ends once the peer's
  response lists only heights that the node has.
- **Cost:** while peers that have pruned an interval lack later certificates of it, a read of a block without one downloads a shard from each.
  A rebuild with 15 further certificates and an uplink of 1 Mbit/s took 21 and 34 s, against 2 and 3 s before; that was not traced to this change.
- **Second fix:** if the other denials passed the sequential test, a peer with a lower announced sum was not awaited until its index
  had arrived. A read thus lacked a certificate that one of 31 peers held. Such peers now share 10 s of their own. They are common, so on the
  claimants' budget they would have left none for a real claim.
- **Its cost:** a few round trips for each interval beside such a peer, and up to 10 s in ten minutes beside a silent one.
- **Tests:** `peers_with_fewer_but_other_coded_certificates_deny_nothing`, `larger_bundle_of_other_heights_does_not_meet_a_claim_of_shards`,
  `shards_of_heights_that_the_node_has_are_a_denial_without_a_decoding`, `checks/regressions/lower_coded_claim_is_denial.py`. For the second fix:
  `small_minority_with_fewer_but_other_certificates_is_awaited`, `outvoted_peer_with_fewer_but_other_raw_certificates_is_asked`, and
  `checks/regressions/lower_minority_omitted.py`, which failed in 2 of 5 runs without it.
- **Third fix:** the script's `rebuild` later exceeded its 90 s in some runs. A trace showed that it had the 42 after 22 s, and then waited at height 43,
  which has no certificate. The 205 peers were fetching its 150 certificates over 1 Mbit/s. Each gain voided that peer's denial, so the
  deniers swung between 5 and 192, and the budgets were spent only while they were a majority. A witness that has denied a query now keeps its vote
  in it while its announced weight is below the node's. It is still asked again, and awaited as a dissenter.
- **Its cost:** a certificate that most peers gain during a wait, after they have denied it, is awaited only as long as a minority's.
- **Its test:** `peers_that_keep_fetching_the_certificates_of_the_node_do_not_withdraw_their_denial`.
