# Running `rebuild` commands count as holders (open)

- **Found by:** a model that checked a record of client requests.
- **How it showed:** 60 nodes kept an unsaved epoch raw. 185 dialable `rebuild` commands ran at once, and every process pruned.
  The commands exited 0, and the next `rebuild` found height 0 unavailable. With 100 commands nobody prunes.
- **Cause, from reading:** `rebuild` starts an ordinary node, and nothing tells its peers that it will exit. It announces its
  slices, and both its challenge responses and its droplets count toward a proof.
- **Fix:** none was tried yet. Such a peer should serve droplets, but count for no epoch, audit or certificate shard.
- **Test:** `checks/regressions/rebuilds_count_as_holders.py`, an expected failure.
