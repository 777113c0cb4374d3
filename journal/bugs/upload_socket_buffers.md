# Waiting uploads filled the receive buffers beyond the memory limit

- **Found by:** a model that looked for the mistake of [`peer_socket_buffers`](peer_socket_buffers.md) elsewhere.
- **How it showed:** 120 clients posted 16 MB each at once. The API's sockets held 69 MiB under a limit of 64.
- **Cause:** the kernel grew each receive buffer, and the node does not read an upload that waits for space.
- **Fix:** the API's listener has a fixed `SO_RCVBUF`, so that all connections together have 1/16 of the limit. They hold 2 MiB
  in that case.
- **Cost:** one connection posts at most one buffer in each round trip: 200 KiB under a limit of 1 GiB, or 4 MB/s at 50 ms. On
  loopback, posting 200 MB took 1.2 s before and 1.4 s after.
- **Test:** `checks/regressions/upload_socket_buffers.py`.
