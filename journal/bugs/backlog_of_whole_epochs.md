# Followers are slow to fetch a backlog of whole epochs (open)

- **Found by:** the model that fixed [backlog_collapses_relay](backlog_collapses_relay.md), in the simulator.
- **How it showed:** the ledger posts a backlog of two epochs to one node. Some followers have it after 25 s. The others gain part of it every 30 s, and their lag
  passes 200 blocks while the source's uplink is a third idle. It happened with three of five seeds.
- **Cause:** a follower that opens a decoder for such an epoch exchanges symbols with the others, so all announce `Serving`. Loaded peers explain a slow peel for 30 s
  (`is_queued` in `sync/needs.rs`), and in that time it requests no raw body, although the offered slices cannot suffice.
- **Not fixed:** the obvious rule, to fetch raw whenever too few droplets are offered, would also apply to a joiner that has few holders in a stampede.
  That joiner would then store saved history raw. It needs evidence that the epoch is new, and was not built.
- **Test:** `followers_catch_up_on_a_backlog_of_whole_epochs`, which is expected to fail.
