# A stream hung on a full disk

- **Found by:** a model that tested the fix of [`stream_crosses_fork`](stream_crosses_fork.md), which caused it.
- **How it showed:** a follower's disk filled while its last 100 headers were unsynced. A stream from height 0 got a
  200, and then neither a record nor an abort in 40 s.
- **Cause:** a delivery synced the last of up to 1,024 headers before it wrote the first block. The stream's next height
  was readable, so the fault did not abort it either.
- **Fix:** a delivery writes the blocks with durable headers before it syncs. The stream is aborted at the first other one.
- **Cost:** none.
- **Tests:** `blocks_with_durable_headers_are_delivered_if_later_headers_cannot_be_synced`,
  `checks/regressions/full_disk_hangs_stream.py`.
