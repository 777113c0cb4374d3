# A drain took announcements for repair droplets and certificate shards

- **Found by:** the models that wrote and read the drain. Both parts were read in the code, and then shown in protocol tests.
- **How it showed:** a drain exited 0 although the successor refused or falsified its repair droplets or shards. A node that had all bodies, or whose slices were
  saved, needed no successor for its shards at all, even if no peer had any.
- **Cause:** the readback covered only what the node can compare with its own bytes, and shards were a condition on the successor of a slice, not a part of the custody.
- **Fix:**

  | Data | What the successor with the same slice id sends back | Checked against |
  | --- | --- | --- |
  | Repair droplets | Its list, and each droplet | Hashes that the node computes with the code that mints: a peel, or else a rebuild |
  | The same, if it has the epoch raw | The bodies | The headers |
  | Shards | A shard of the same bundle, or else the certificates | The root of the node's shard; the signatures |

- **Rejected:** fetching repair droplets without verifying them, which finds decay but no lie.
- **Cost:** a drain with needed repair droplets downloads what minting them did, and does not end while such an epoch cannot be rebuilt. One request for each interval
  of unsaved shards. A node with shards always needs an audit or a successor with its slice id.
- **What remains:** a successor with only a shard of another bundle never passes, unless the network has saved the certificates.
- **Tests:** `successor_must_send_back_true_repair_droplets`, `successor_must_send_back_the_bodies_that_replace_repair_droplets`,
  `successor_must_send_back_a_shard_or_the_certificates`, `shards_stay_in_the_custody_while_the_holders_of_saved_slices_announce_none`,
  `shards_stay_in_the_custody_of_a_node_with_all_bodies`, `only_an_intact_shard_of_the_same_bundle_matches`; `checks/regressions/drain_reads_back_repairs.py` and `drains_end_among_copies.py`.

## Shards on announcements

The first fix released shards once the audit found their epochs saved by holders that announce as many certificates. Newer raw certificates can hide missing intervals
in that count, and it names no bundle, so copies under a forged root had it too.

- **Fix:** each interval also needs a proof during the drain, by the rule of a prune. Shards under the node's own root need no decoding and no key: under a true root
  all are true, and under a false one the node's is of no use. Another bundle counts once it is decoded and verified, and raw holders after a sample. The audit remains, as the recent evidence.
  A `min_saved_slices` under 107 cannot leave 64 shards after a loss of 40%, so there the proof needs 64, or that minimum if it is lower.
- **Cost:** a shard from each of 200 to 400 holders is three to six times the certificates: 1 to 2% of a history of 2 MB blocks with 100 signatures. A named successor with the same id is asked
  first, for one shard an interval. A bundle that is not saved now blocks the drain.
- **Rejected:** the index of intervals, at 7 bytes each. Its weight covers the heights, and not the root.
- **The index of a successor's shard** could be any, and so repeat a third holder's. It must now be the node's own, or belong to their slice id.
- **Tests:** `announcements_release_no_shard_of_a_bundle_that_the_holders_lack`, `shard_is_released_by_holders_of_its_bundle_beside_a_third_of_liars`,
  `second_drain_proves_the_shards_again`, `only_an_intact_shard_of_the_same_bundle_matches`.

## A successor that has pruned

In a network that had shrunk, a drain never ended if the node had certificates raw of which the successor had only a shard. The node could not prune them, and a
shard has the weight of its certificates, so the successor never asked.

- **Fix:** a node asks a leaving peer for its index, and fetches its pruned certificates raw, if the known peers are too few to save their epoch. A liar thus undoes no
  prune that the node could repeat. Earlier releases do not fetch them.
- **Cost:** the peers of a leaving node in such a network keep those certificates raw, as they do its unsaved bodies.
- **Test:** `pruned_certificates_are_fetched_only_from_a_leaving_peer_and_among_too_few_holders`.
