# A lost tip on a full disk hid every block

- **Found by:** a model that tested the fix of [`stream_crosses_fork`](stream_crosses_fork.md), which caused it.
- **How it showed:** a node started with a damaged `headers/tip` on a full disk. Every read got 503, also for the 513
  blocks up to the last checkpoint.
- **Cause:** a delivery needs a durable header, and only a tip file counted as evidence of one.
- **Fix:** the headers that an open replays from the synced part of the packs count too, since the next open replays them
  again. So do those of an intact tip whose `headers/epochs` is damaged.
- **Cost:** none.
- **Tests:** `packed_headers_need_no_sync_for_a_delivery_after_the_tip_is_lost`,
  `packed_headers_that_no_process_has_synced_need_a_sync_for_a_delivery`,
  `checks/regressions/lost_tip_hides_packed_blocks.py`.
