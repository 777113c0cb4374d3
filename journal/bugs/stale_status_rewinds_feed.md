# One stale `/status` made `feed` post all history again

- **Found by:** a model tester (clients and leads).
- **How it showed:** a source answered once with height 5. `feed` then posted 276 blocks to a node that had them, or exited if the source
  had pruned height 5.
- **Cause:** to get a confirmation, it repeated the newest block of the source. The node skips no pruned epoch after a posted block, so it
  asked for all of them.
- **Fix:** it repeats only the newest block of the node, or that of `--until-height`. While the source lacks that block, it waits, and reads
  the status of the node every 5 s.
- **Cost:** none.
- **Tests:** `feed_requests_no_old_block_after_a_stale_status`, `checks/regressions/stale_status_rewinds_feed.py`.
