# A drain omitted the bodies that it could not read

- **Found by:** a model that tested the operator's tools, durability, leads and field reports.
- **How it showed:** during a transient EIO, a drain exited 0 with 0 of 40 bodies. An unmounted `raw/` and a pending copy after a late mount did the
  same.
- **Cause:** the custody was the set of readable bodies.
- **Fix:** it is the set of required ones, and includes lost slices. Lost certificates and a pending copy prevent exit 0 too. The node rebuilds a
  sealed epoch with lost bodies, and then proves or restores it. See [the custody](../drain.md#the-custody).
- **Cost:** a node with a damaged block that nobody else has is never drained. A lost epoch costs its download.
- **Tests:** `lost_bodies_block_a_drain_until_their_epoch_is_rebuilt_and_proven`, `lost_slice_blocks_a_drain_until_an_audit_finds_its_epoch_saved`,
  `hidden_raw_log_blocks_a_drain_until_it_returns`, `pending_copy_keeps_an_empty_store_from_being_drained` and the script `drain_hidden_by_mount`.
