# Fast uploads were refused as slow

- **Found by:** a model that tested the fix of [`upload_socket_buffers`](upload_socket_buffers.md), which caused it.
- **How it showed:** four clients posted 16 MB each at a round trip of 10 ms, under a limit of 128 MiB. Two got 503.
- **Cause:** the node's own receive buffer limited each to 1.4 MB/s, and that time counted as the client's.
- **Fix:** that of [`distant_ledger_falls_behind`](distant_ledger_falls_behind.md). All four get 200 within 0.8 s.
- **Cost:** none.
- **Left:** many distant uploads at once still divide one budget, and can then count as slow.
- **Test:** `checks/regressions/small_window_refuses_posts.py`.
  It failed once on one core of a loaded machine, before the fix of [keep_alive_posts_stall](keep_alive_posts_stall.md), with three 503
  in 23 s. The cause is unknown; 29 later runs passed.
