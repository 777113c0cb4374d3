# Waiting uploads filled the receive buffers beyond the memory limit

- **Found by:** a model that looked for the mistake of [`peer_socket_buffers`](peer_socket_buffers.md) elsewhere.
- **How it showed:** 120 clients posted 16 MB each at once. The API's sockets held 69 MiB under a limit of 64.
- **Cause:** the kernel grew each receive buffer, and the node does not read an upload that waits for space.
- **Fix:** the idle receive buffers of all API connections have 1/16 of the limit, and uploads divide another 1/16. The sockets hold
  6 MiB in that case.
- **Failed attempt:** one fixed size for all connections [slowed a distant ledger](distant_ledger_falls_behind.md).
- **Cost:** one upload has at most 1/64 of the limit in transit.
- **Test:** `checks/regressions/upload_socket_buffers.py`.
