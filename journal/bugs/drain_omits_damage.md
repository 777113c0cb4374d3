# A drain that damage blocked advised adding nodes

- **Found by:** a model that tested the operator's tools, durability, leads and field reports.
- **How it showed:** with three damaged bodies, the timeout named only slices that were not saved.
- **Cause:** a damaged body left the custody, and its epoch then counted as one with only a slice.
- **Fix:** it stays in the custody, and the status names it first.
- **Cost:** none.
- **Tests:** `lost_bodies_block_a_drain_until_their_epoch_is_rebuilt_and_proven`.
