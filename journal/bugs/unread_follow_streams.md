# Unread streams of small blocks kept their slots

- **Found by:** a model that tested the system; it wrote none of the code.
- **How it showed:** four clients followed a chain of 20 KB blocks and never read. After 40 s, a fifth stream still got 503.
- **Cause:** a stream counted as unread once a send had blocked for 10 s. On loopback, the client's receive window closed after
  140 KB, but a send blocked only at 4.0 MB.
- **Fix:** when a request needs a slot, each stream reads its socket's `TCP_INFO`. It is aborted if bytes are unsent and the
  kernel has sent no data for 10 s, also while it waits for the next block.
- **Left:** until its receive buffer is full, a hung client acknowledges every byte, and no server can tell it from a healthy one.
- **Cost:** none.
- **Tests:** `unread_streams_of_small_blocks_yield_to_a_new_stream_and_an_idle_reader_does_not`,
  `checks/regressions/unread_follow_streams.py`.
