# With the stock `rmem_max`, a follower of a distant seed fell behind

- **Found by:** a model that tested the fix of [`peer_socket_buffers`](peer_socket_buffers.md), which caused it.
- **How it showed:** on a chain of 4 MB/s at a round trip of 200 ms, a follower was 67 blocks behind after 40 s, and not ready.
- **Cause:** `net.core.rmem_max`, often 208 KiB, caps `SO_RCVBUF`. It does not cap the automatic growth that the fix had ended.
- **Fix:** if a buffer stays too small, the node unlocks it, grows it with `SO_RCVLOWAT`, and locks it again. `tcp_set_rcvlowat` is
  bounded by `net.ipv4.tcp_rmem` instead. The follower is 2 blocks behind.
- **Cost:** up to nine system calls for each resize on such a host.
- **Left:** a kernel without `SO_BUF_LOCK` keeps the cap. The script emulates the cap, since a namespace cannot set it.
- **Tests:** `capped_buffer_grows_to_the_requested_size`, `checks/regressions/stock_rmem_max_follower_lags.py`.
