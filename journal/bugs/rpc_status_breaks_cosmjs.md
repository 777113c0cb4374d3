# CosmJS could not connect

- **Found by:** a model tester (clients and leads).
- **How it showed:** it calls `status` first, and throws if `node_info.listen_addr` is empty.
- **Cause:** the node has no CometBFT listener, and left the field empty.
- **Fix:** the field is `tcp://0.0.0.0:0`.
- **Cost:** none.
- **Tests:** `batch_of_large_blocks_is_answered_in_little_memory_beside_a_paused_client`, `checks/regressions/rpc_status_breaks_cosmjs.py`.
- **No bug:** CosmJS also refuses the `status` of a node with no header. CometBFT's `rpc/core/status.go` returns the same empty hashes then
  (`status_without_a_block_is_that_of_an_empty_cometbft_node`).
