# A distant ledger could not post at its block rate

- **Found by:** a model that tested the fix of [`upload_socket_buffers`](upload_socket_buffers.md), which caused it.
- **How it showed:** under a limit of 64 MiB, a block of 2 MB took 14.2 s at a round trip of 100 ms, against 1.0 s before.
- **Cause:** each API connection had a fixed receive buffer of 25 KB.
- **Fix:** the uploads in progress divide another 1/16 of the limit, at most a quarter of that each (`api/upload_buffer.rs`). The
  block takes 1.3 s.
- **Cost:** TCP segments of the API have at most 2 KiB, since a buffer shrinks again after its upload.
- **Left:** by reading, four stalled uploads keep that budget until their timeout, or for as long as they trickle. Another upload
  then has only the idle buffer.
- **Test:** `checks/regressions/distant_ledger_falls_behind.py`.
