# Unread streams of small blocks keep their slots (open)

- **Found by:** a model that tested the system; it wrote none of the code.
- **How it showed:** four clients followed a chain of 20 KB blocks and never read. After 40 s, a fifth stream still got 503.
  With blocks of 2 MB it replaces one of them.
- **Cause:** a stream counts as unread once a write has blocked for 10 s, and these blocks still fit in the socket buffers.
- **Fix:** none was tried yet. A reviewing model argued that none is safe: a server sees a closed TCP window, not a read, so
  until then it cannot tell such a client from a healthy follower.
- **Test:** `checks/regressions/unread_follow_streams.py`, an expected failure.
