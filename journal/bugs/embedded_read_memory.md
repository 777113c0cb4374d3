# Paused reads through the library exceed the memory limit (open)

- **Found by:** a model that tested the clients.
- **How it showed:** an embedder opened 100 streams of one 2 MB block each, and paused. The process took 210 MiB under a
  limit of 64.
- **Cause:** only the HTTP layer has a budget of bytes for single reads.
- **Considered, not built:** refusing reads beyond a budget breaks programs that read concurrently, and waiting for one
  lets a paused consumer block the others for good. The HTTP layer drops a stalled record and loads it again, but needs
  tokio's timers, which a `NodeHandle` must not require. A fix has to do that in the stream's thread.
