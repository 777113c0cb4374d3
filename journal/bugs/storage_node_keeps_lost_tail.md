# A storage node does not fetch lost unsealed bodies (open)

- **Found by:** a model that tested the operator's tools, on fbac5cc6.
- **How it showed:** a full node with a damaged tail restarts with `--role storage`. `local_error` stays until the epoch is saved or the block is read, although all peers have it.
- **Cause,** from the code: the superblock still requires those bodies, but `get_unsealed_sync_heights` is empty for that role.
- **Fix:** none was tried yet.
- **Test:** `checks/regressions/storage_node_keeps_lost_tail.py`, which is expected to fail.
