# A storage node did not fetch lost unsealed bodies

- **Found by:** a model that tested the operator's tools, on fbac5cc6.
- **How it showed:** a full node with a damaged tail restarted with `--role storage`. `local_error` stayed, although all peers had the blocks.
- **Cause:** the superblock still required those bodies, but that role fetched no unsealed ones.
- **Fix:** every role fetches the [lost heights](copy_during_prune_stays_damaged.md). Releasing them was rejected: the node may have confirmed them to a ledger.
- **Cost:** the node completes that one epoch at its seal, instead of copying the slice.
- **Tests:** `every_role_fetches_lost_unsealed_bodies`, `checks/regressions/storage_node_keeps_lost_tail.py`.
