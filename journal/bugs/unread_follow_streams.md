# Unread streams of small blocks keep their slots (open; a safe fix is left to build)

- **Found by:** a model that tested the system; it wrote none of the code.
- **How it showed:** four clients followed a chain of 20 KB blocks and never read. After 40 s, a fifth stream still got 503.
  With blocks of 2 MB it replaces one of them.
- **Cause:** `stream_blocks` in `api/read.rs` counts a stream as unread once a send has blocked for 10 s. That takes a full receive
  buffer at the client, and then a full send buffer and HTTP buffer at the node.
- **Test:** `checks/regressions/unread_follow_streams.py`, an expected failure.

## What a server can see

Until the client's receive buffer is full, its kernel acknowledges every byte, and it looks like a healthy follower. No safe fix
covers that phase. The rest is the node's own buffering. On loopback, with writes of 20 KB to a socket that nobody read, the kernel
reported unsent bytes from 140 KB on, but a write blocked only at 4.0 MB. The script sends about 360 KB to each client, 200 KB of it
at once, so the node could have known.

## The fix that is left to build

1. Let the connection's task in `api/connections.rs` read the socket's unsent bytes (`SIOCOUTQNSD`) each second, and record since
   when some have waited while the kernel sent none.
2. When `stream_contention` fires, abort a stream whose connection has been in that state for `STREAM_STALL_TIME`, also while it
   waits for the next block.

A client that keeps its window open is never aborted, and nothing is aborted unless another request needs the slot. An aborted
response lacks its last chunk, so it cannot look complete. It was not tried. `TCP_NOTSENT_LOWAT`, which peer sockets use, is simpler,
but a send would still block only once that limit and the HTTP buffer are full.
