# Proofs forgot holders that had answered

- **Found by:** a model that wrote `checks/regressions/prunes_end_among_liars.py`. After 240 s, 9 of 140 nodes had not pruned their certificates, and 3 an epoch.
- **How it was traced:** by logging each proof's counts every 10 s, on three overloaded cores. Proofs of shards had answers from 120 to 135 holders and counted 11 to 37 of them.
  Challenges had samples from 118 holders and droplets from 102, and stayed at that for minutes.

| Cause | Fix | Test |
| --- | --- | --- |
| A shard counted only while its connection was open, or if the tour had closed it. | Every asked witness whose outbound connection closes stays in the proof, whatever it has answered. | `witnesses_without_a_shard_stay_in_the_total_when_all_connections_are_short` checks that this admits no minority. |
| A second visit replaced the first. Its response was over the cap of the subnet, which the first had used, and was discarded when it closed. | The visit with a shard stands for its key, unless the peer has since changed its slice or become temporary. A response that no witness stands for passes its place in the cap on to the same key. | `shard_of_a_witness_still_counts_after_a_second_visit`, `witness_that_has_answered_on_a_closed_inbound_connection_counts_after_a_visit` |
| The first success ended the standing connections, so each further interval first failed by visits. | They stay until no interval needs a proof. | `connections_of_a_first_proof_of_certificate_shards_stay_for_the_other_intervals` |
| A tour asks each holder once, and the retries of dead addresses extended its challenge to 10 minutes. [Proofs of shards](dead_addresses_prolong_shard_proof.md) had had the same bug. | Retries extend no challenge. The next one keeps the deliveries. | `dead_addresses_do_not_delay_the_next_visit_to_holders_whose_droplets_were_late`: 237 s before, and under 80 now |

- **Cost:** a node that has opened standing connections keeps them until its last interval is proven. A challenge expires 30 s after its last new address, so a holder whose first dial failed may have to wait for the next.
- **Result:** the script passed in its one run, in 287 s on three loaded cores, where it had failed before. With only the first two fixes, 46 of 140 nodes had pruned all certificates in time, against 12.
