# Storage nodes kept a default drain from ending

- **Found by:** a model that tested the operator's tools, durability, leads and field reports.
- **How it showed:** with 10 of 20 peers in the `storage` role, a drain waited for the next seal, and did not say so.
- **Cause:** most of all known peers had to fetch the tail, which that role never does.
- **Fix:** over 40% of all known peers must pass, so that one is honest, and most of those without that role. The status names the storage nodes.
- **Cost:** in a network that is too large for the node to reach all of it, about half of storage nodes still delay a default drain until the seal.
- **Tests:** `storage_nodes_count_toward_the_liars_share_and_not_toward_the_majority`, and the expected failure
  `default_drain_ends_if_most_nodes_have_the_storage_role`. Among its 240 peers, a drain ends beside 50% of storage nodes, and not beside 70%.
  No quorum of the others excludes 40% of liars then.
