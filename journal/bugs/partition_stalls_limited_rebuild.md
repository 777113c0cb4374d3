# After an outage, a rebuild with few connections nearly stopped

- **Found by:** a model that tested the core.
- **How it showed:** with `--max-connections 64` and 150 honest holders, a rebuild had no block 120 s after a link outage of 60 s. It takes 35 s without one.
- **Cause:** a stalled rebuild replaced a peer only while an address was untried or being dialed, and the outage had tried them all. The 36 connected
  holders cannot finish a peel. The same stalled [a drain](connection_limit_stalls_drain.md) that had visited every holder.
- **Fix:** any unconnected record is a substitute for a stalled rebuild, or for a check that lacks holders. Where the limit on connections is below the demand,
  the addresses that were tried within 20 s are dialed last.
- **What failed:** the first change alone reached 121 of 149 holders in 45 s, against 44 before. Those that had answered since the outage ranked before the
  others, and filled the dials once their redial delay had ended.
- **Cost:** while an epoch stays unavailable, a node whose connections are full keeps replacing peers, at up to a quarter of its target each second.
  Under a low limit, dead addresses get a dial before the next visit to a recent holder.
- **Tests:** `stalled_rebuild_visits_every_holder_again_after_its_link_was_down`, `checks/regressions/partition_stalls_limited_rebuild.py`.
