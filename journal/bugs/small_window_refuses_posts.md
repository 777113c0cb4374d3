# Fast uploads were refused as slow

- **Found by:** a model that tested the fix of [`upload_socket_buffers`](upload_socket_buffers.md), which caused it.
- **How it showed:** four clients posted 16 MB each at a round trip of 10 ms, under a limit of 128 MiB. Two got 503.
- **Cause:** the node's own receive buffer limited each to 1.4 MB/s, and that time counted as the client's.
- **Fix:** that of [`distant_ledger_falls_behind`](distant_ledger_falls_behind.md). All four get 200 within 0.8 s.
- **Second cause,** found by a model that ran six copies of the script on one core, where 12 of 12 failed: a client counted as slow
  after 2 s in total, however many bytes it had sent. So did one at 3 MB/s, and the time included the node's own wait for a core.
- **Second fix:** each byte takes 1 µs off that time, so a client is slow once it is 2 s behind a rate of 1 MB/s. It cannot build up
  credit, so a stall still counts after 2 s. 18 of 18 such runs pass.
- **Cost:** while the space is full, a body can wait 1 s for each of its MB, instead of 2 s.
- **Left:** bytes do not count while all 64 files are in use, since the wait for a file would have no bound.
- **Tests:** `client_lags_only_below_the_minimum_rate_or_while_all_files_are_in_use`, `checks/regressions/small_window_refuses_posts.py`.
