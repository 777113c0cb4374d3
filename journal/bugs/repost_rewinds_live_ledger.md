# One repeated block sends a live ledger back through saved history

- **Found by:** model testers, in the record of a pruned network under load.
- **How it showed:** in a saved network of 215 nodes, a client posted block 100 again. The next POST at the tip, height 899,
  got `next_height` 0. A ledger that obeyed it posted all 800 sealed blocks again, and the directory grew from 3.8 to 30 MB.
  Without the repeat it posted none. Commit ddf3207 behaves the same. Nothing is lost or false, but repeats are not harmless:
  the ledger posts no new block meanwhile, and the node stores history raw until it prunes it again.
- **Cause:** the repeat makes its pruned epoch partly raw. `find_needed_height` excuses such an epoch only if connected peers
  offer `min_saved_slices` (200) slices, and the node had about 60 peers. Once the ledger has gone back, no epoch ahead of it
  is skipped.
- **Fix:** none was tried.
- **Test:** `checks/regressions/repost_rewinds_live_ledger.py`, expected to fail.

Closed: offers no longer decide `next_height`. See [the superblock](../superblock.md).
