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

  Shards are in the custody until the drain's audit finds their epoch saved by holders that announce at least as many certificates as the node has shards of.
- **Rejected:** fetching repair droplets without verifying them, which finds decay but no lie. A proof for each interval of shards, which downloads four times all certificates.
- **Cost:** a drain with needed repair droplets downloads what minting them did, and does not end while such an epoch cannot be rebuilt. One request for each interval
  of unsaved shards. A node with shards always needs an audit or a successor with its slice id.
- **What remains:** the audit takes the holders' count of certificates on their word, and newer raw certificates can hide a few missing intervals in that count.
  A successor with only a shard of another bundle never passes. Nor does one that has only a shard of certificates which the node has raw, once the network is too
  small for the node to prune them. That stall is in the older readback of raw certificates, and lasted the 4 minutes of one run with 105 nodes.
- **Tests:** `successor_must_send_back_true_repair_droplets`, `successor_must_send_back_the_bodies_that_replace_repair_droplets`,
  `successor_must_send_back_a_shard_or_the_certificates`, `shards_stay_in_the_custody_while_the_holders_of_saved_slices_announce_none`,
  `shards_stay_in_the_custody_of_a_node_with_all_bodies`, `only_an_intact_shard_of_the_same_bundle_matches`; `checks/regressions/drain_reads_back_repairs.py` and `drains_end_among_copies.py`.
