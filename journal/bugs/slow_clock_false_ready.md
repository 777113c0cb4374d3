# A slow clock was ready while most seeds were paused

- **Found by:** the authors, who listed it as a limit in `readiness.md`.
- **How it showed:** a node whose clock was 10 minutes slow had one seed with the same clock and an old tip, and two paused
  ones. After 3 s it was ready, 120 blocks behind.
- **Cause:** the median counted only the clocks that had arrived, and the wait for the others ended after 3 s.
- **Fix:** a seed that has reported no clock counts as a later one while it is connected, is dialed for the first time, or
  times out in its handshake. The node is not ready while those and the later clocks are a strict majority, unless a
  conclusive draw confirms its clock.
- **Rejected:** a longer wait, which only moves the limit. Counting every unheard seed, since a small network whose seeds
  have left would never be ready. Blocking on a tie, which would let one seed of two veto.
- **Cost:** a node with more silent seeds than other peers is not ready, also with a correct clock. If most seeds drop
  packets, a small network waits for one connect timeout at each start.
- **Left:** a seed behind a partition that drops packets looks like one that has left. Once its dial has timed out, a slow
  clock and only slow peers can still be falsely ready.
- **Why no fix exists:** compare two runs. In the first, the time is T, the node and its one peer have correct clocks and the tip, and
  two seeds are switched off. In the second, the time is T plus 10 minutes, both clocks are 10 minutes slow, and a partition drops
  the two seeds' packets. The node reads the same clock and gets the same packets in both. It must be ready in the first, or
  one reachable seed would not suffice and a small network would never be ready after its seeds have left. Giving that up would not
  suffice either: with the slow peer as the only seed, the two runs are equal without any silent one. Only a trusted clock tells them apart.
- **Other sources of time:** none separates the two runs. A stored clock offset, the monotonic clock and file times all derive from the
  same clock if it was slow from the start. A certified timestamp is only a lower bound, and the node uses it already. The kernel's NTP
  flag is unset on a correct host without an NTP daemon, which would then never be ready in the first run, and set on one whose time
  server is slow, which is the likeliest reason for a node and its peers to share an error.
- **Tests:** the expected failure `one_clock_does_not_outvote_two_seeds_behind_a_partition`,
  `one_clock_does_not_outvote_two_silent_seeds`, `checks/regressions/slow_clock_false_ready.py`.
