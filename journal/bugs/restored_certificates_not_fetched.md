# Restored certificates did not reach the holders of undecodable shards

- **Found by:** a model tester, on real processes.
- **How it showed:** 130 nodes pruned their certificates, and 6 remained. The ledger posted the history to one again. The others fetched none of
  its certificates, and answered 503 for those blocks once it had stopped.
- **Cause:** a weight counts a coded height like a raw one, so that node claimed nothing new.
- **Fix:** a node with pruned certificates that has dialed fewer than 64 peers, and knows fewer than 64 addresses without a failed dial, asks 8 drawn
  peers for an index every 20 s. It fetches what they hold raw (`restoration.rs`), and prunes that by the usual rule.
- **Rejected:** a higher weight for raw heights. It changes the protocol, and one peer could undo every prune.
- **Cost:** up to 8 indexes of 1,024 intervals in 20 s in such a network, and the disk space of the raw certificates.
- **Limit:** addresses count until a dial fails. A node with enough peers may dial none before its next audit, and 64 addresses of liars prevent the fetch.
  `pruned_certificates_are_fetched_raw_beside_many_nodes_without_a_shard` is an expected failure.
- **Tests:** `pruned_certificates_are_fetched_raw_only_if_too_few_nodes_remain`, `checks/regressions/restored_certificates_not_fetched.py`.

The first of those tests had failed with 64 holders, and was given 100. That was no fault of the fix: at its start the node drops 5% of its
peers in search of a newer tip, the harness fails every dial, and so 61 remained. The test now has both sides of the limit, 63 and 64 connected peers.
- **Closed:** an audit counts the holders of the node's own root, and no longer addresses. Design: [certificate-shards](../certificate-shards.md).
