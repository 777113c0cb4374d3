# One host made a node refuse a block on its own disk

- **Found by:** a model that tested the newest code on real processes. No release has it.
- **How it showed:** one host sent the 64 shards of a valid certificate that the network was never given, and left. The node then
  answered 503 for that block, also after a restart, and `local_error` was null.
- **Cause:** the node kept one shard of the decoded bundle, and a read awaits a coded height whatever the witnesses deny.
  [adopted_shard_stops_rebuilds](adopted_shard_stops_rebuilds.md) has the same cause.
- **Fix:** a node stores the certificates raw unless over 40% of the asked witnesses have pruned the bundle.
- **Cost:** it holds such a bundle raw until it is saved.
- **Tests:** `bundle_that_only_liars_have_pruned_is_stored_raw`, `checks/regressions/adopted_shard_blocks_read.py`.
