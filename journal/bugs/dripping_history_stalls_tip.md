# One host that dripped old bodies blocked all new ones

- **Found by:** a model that tested lying peers.
- **How it showed:** one host offered a sealed epoch raw on 32 connections, and dripped each response. The node fetched no new body from its honest peers.
- **Cause:** all requested bodies shared one budget of memory. No other peer offered the old ones, so no hedge ended their requests.
- **Fix:** the budget has three classes: the tail, the sealed bodies that the node needs to be ready, and those that it only keeps for others. Each leaves a
  quarter to the one before it. A class keeps its quarter beside one body that exceeds the budget, as a flat hash or a partial body can.
- **Rejected:** a reserve for the newest 20 blocks only, which a backlog exceeds. Cancelling slow requests, which starves a slow sole holder.
- **First attempts that failed the test:** hedges between the host's own connections took the reserve, so each request now counts once. The budget also grows
  while a joiner fetches its tail; the host filled that, and was over the limit once it shrank. The reserve is therefore tested against the budget's peak.
- **Cost:** sealed bodies have 75% or 50% of the former 2 to 32 MiB in flight. Two oversized bodies may be in flight instead of one, for which the memory limit has room.
  A lone joiner with 64 MiB and a round trip of 150 ms takes 29 to 41% longer for sealed raw epochs: 11.5 and 13.2 s against 8.9 and 9.4.
- **Suspected:** with a flat hash, two dripped bodies that each exceed the budget may still take the reserve.
- **Tests:** `dripping_history_leaves_memory_for_new_bodies`, `dripping_body_that_exceeds_the_budget_leaves_memory_for_new_bodies`,
  `checks/regressions/dripping_history_stalls_tip.py`.
