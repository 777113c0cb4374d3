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
- **Seeds that drop packets:** these look like seeds that are switched off, beside which a node must become ready. With two of three
  behind a partition, it was ready 126 blocks behind. The two cases differ in one respect: behind a partition the chain stops growing.
  A seed whose dial has timed out therefore counts as a later clock until two tips have each followed their predecessor in real time
  (`chain_growth.rs`). That costs a start beside a majority of such seeds up to two more certified tips, 10 s at Dunmere's rate. On a
  halted chain such a node is not ready, which no node is after 15 intervals. One liar cannot delay it, since any peer's blocks count.
- **Regression:** a model tester found that such a node was never ready if the ledger posted bursts of over six blocks. Each tip is now
  compared with the last one of the previous burst.
- **Failed attempt:** the same rule for seeds that refuse connections was built, and passed `slow_clock_beside_refusing_seeds.py`. Four
  scripts then failed, which require readiness on a chain that does not grow: `dual_stack_seeds_stop_rebuild`, `follower_waits_for_retired_seeds`,
  `follower_restarted_twice_stalls` and `output_takeover_waits_for_retired_seeds`. It was undone.
- **Left:** slow clocks are still falsely ready if the other seeds refuse connections or have no route, or if old blocks arrive at the
  chain's own pace, as from a liar that replays them, or from three stale neighbors whose tips rise in the order of their starts. Ignoring
  the tip that a peer had when it connected would not help, since the earlier neighbors relay it, and one liar that reconnects at each block
  would then prevent readiness. In the second case the node reads the same clock and gets the same packets as
  one with a correct clock did 10 minutes earlier, so only a trusted clock tells them apart.
- **Other sources of time:** none separates the two runs. A stored clock offset, the monotonic clock and file times all derive from the
  same clock if it was slow from the start. A certified timestamp is only a lower bound, and the node uses it already. The kernel's NTP
  flag is unset on a correct host without an NTP daemon, which would then never be ready in the first run, and set on one whose time
  server is slow, which is the likeliest reason for a node and its peers to share an error.
- **Tests:** `one_clock_does_not_outvote_two_silent_seeds`, `only_new_blocks_outvote_unreachable_seeds`,
  `bursts_of_new_blocks_outvote_unreachable_seeds`,
  `checks/regressions/slow_clock_false_ready.py`, `block_bursts_stop_readiness.py` and `slow_clock_behind_partition.py`. The expected failures are
  `slow_clock_beside_refusing_seeds.py`, `staggered_stale_peers_confirm_growth.py`, and
  `one_clock_does_not_outvote_two_seeds_behind_a_partition`, whose blocks arrive one interval apart.
- **Closed** by the [quorum of clocks](../clock-quorum.md), which deleted the chain-growth inference and the classes of silent seeds.
