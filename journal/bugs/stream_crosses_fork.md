# A resumed stream continued on another branch

- **Found by:** a model that tested the store and disks.
- **How it showed:** a follower delivered blocks, was killed, and restarted beside a peer on the other branch. It did
  not halt, and the next record did not follow the last one.
- **Cause:** headers were synced every 60 s, so the node forgot what it had delivered.
- **Fix:** a delivery syncs its last header first. If that fails, the store has a fault, and reads of those heights get
  503 until a sync succeeds.
- **Cost:** a follower with a consumer writes the tip once for each block: two `fsync` calls before the delivery. On a
  full disk it delivers no new block, and is not ready.
- **Tests:** `header_of_a_delivered_block_survives_a_kill`,
  `header_that_cannot_be_synced_for_a_delivery_is_a_fault_until_it_is`, `checks/regressions/stream_crosses_fork.py`.
