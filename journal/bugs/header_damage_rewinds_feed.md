# One damaged header made `feed` post all later history again

- **Found by:** a model tester (clients and connectors).
- **How it showed:** 256 headers were lost, and `feed` posted all 2,110 blocks before the next new one. The node grew from 13 to 495 MB.
- **Cause:** a reply skips no pruned epoch after the posted blocks, and `feed` obeyed each one.
- **Fix:** while it is behind the source, `feed` continues above `held_height` if that is further. The reply to that batch names any block
  that is still lost.
- **Cost:** one status request for each batch of a backlog.
- **Tests:** `feed_returns_to_the_tip_after_a_repair`, `checks/regressions/header_damage_rewinds_feed.py`.
