# Streams that were read steadily were aborted as unread

- **Found by:** a model that checked a record of client requests. The last release has it too.
- **How it showed:** four clients read 64 KiB/s each. A fifth asked for a stream at the limit, and all four were aborted.
- **Cause:** a stream counted as unread once one send had taken 10 s. That time depends on the sizes of the piece and of the
  socket's buffer, and not only on the client.
- **Fix:** the kernel's time since it last sent data decides, as for [`unread_follow_streams`](unread_follow_streams.md). The time
  of the send counts only if the kernel reports no unsent bytes.
- **Cost:** a client that reopens its receive window every 10 s keeps its slot, and the new request gets the documented 503.
- **Test:** `checks/regressions/steady_stream_aborted.py`.
