# At the thread limit, one unread stream blocks POSTs and reads (open)

- **Found by:** a model that tested the fix of [read_ends_last_worker_thread](read_ends_last_worker_thread.md).
- **How it showed:** once no thread could start, a client requested 300 blocks and read none. A POST then got no response in 40 s, nor a read in 10 s.
  The POST succeeded after that client had closed its connection.
- **Probable cause** (not traced): the stream's worker keeps the only thread that can move between workers while it waits for its client.
- **Fix:** none was tried, since the code was frozen.
- **Test:** the expected failure `checks/regressions/unread_stream_blocks_last_thread.py`.
