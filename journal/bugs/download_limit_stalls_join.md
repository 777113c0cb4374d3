# A very low download limit stalls a join (open)

- **Found by:** the model that fixed [`download_limit_exceeded`](download_limit_exceeded.md). It is the same before that fix.
- **How it showed:** among 150 holders, a joiner verified under 0.1 MB in 140 s at 64 or 128 kbit/s, 1.8 MB at 256 kbit/s and
  7.1 MB at 512 kbit/s. One run each, on loaded cores.
- **Cause:** the node spreads requests over all its connections, and their timeouts count the time in which its own limit delays
  reading. One turn of 2 KiB for each of 150 connections takes 38 s at 64 kbit/s, so they close before a response is whole.
- **Not chosen:** refusing such a limit, or lowering the number of connections with it. A node that only follows small blocks
  needs little bandwidth, but hundreds of holders to prove an epoch saved.
- **Fix:** none was tried. Bounding the requested bytes by the limit would leave one or two requests, which a silent liar could
  hold. The timeouts would have to exclude the time in which a connection waits for its turn.
- **Test:** `checks/regressions/download_limit_stalls_join.py`, an expected failure.
