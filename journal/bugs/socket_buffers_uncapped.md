# The API's send buffers exceeded the memory limit

- **Found by:** a model that compared the documents. Another one measured it.
- **How it showed:** 100 API clients on loopback requested a 2 MB block each, and never read. The node's sockets held 181 MiB
  under a limit of 64.
- **Cause:** the kernel took up to 4 MB for each API connection. Only peer sockets had `TCP_NOTSENT_LOWAT`.
- **Fix:** API sockets take no more while 32 KiB are unsent. They hold 1 MiB in that case.
- **Cost:** the kernel no longer takes a whole block from a client that pauses, so its record is
  [loaded again or spooled](slow_reads_download_again.md).
- **Related:** [peers' receive buffers](peer_socket_buffers.md), [their send buffers](peer_send_buffers.md) and
  [uploads](upload_socket_buffers.md).
- **Test:** `checks/regressions/socket_buffers_uncapped.py`.
