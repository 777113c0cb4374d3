# Socket buffers exceeded the memory limit (partly fixed)

- **Found by:** a model that compared the documents. Another one measured it.
- **How it showed:** 100 API clients on loopback requested a 2 MB block each, and never read. The node's sockets held 181 MiB
  under a limit of 64.
- **Cause:** the kernel took up to 4 MB for each API connection. Only peer sockets had `TCP_NOTSENT_LOWAT`.
- **Fix:** API sockets take no more while 32 KiB are unsent. They hold 1 MiB in that case.
- **Cost:** the kernel no longer takes a whole block from a client that pauses, so its record is
  [loaded again or spooled](slow_reads_download_again.md).
- **Left:** the receive buffers of peer sockets have no cap, since `SO_RCVBUF` [would slow long paths](../memory-limit.md).
  A cap that keeps a limit of 64 MiB would be 16 KB for each of 650 connections. Responses are bounded by the node's requests, but 200
  peers that flooded it with control frames filled 238 MiB. Disconnecting them would come after the kernel has taken the bytes.
- **Tests:** `checks/regressions/socket_buffers_uncapped.py`. `checks/regressions/peer_socket_buffers.py` is an expected failure.
