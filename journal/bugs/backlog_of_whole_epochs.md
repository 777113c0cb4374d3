# Followers were slow to fetch a backlog of whole epochs

- **Found by:** the model that fixed [backlog_collapses_relay](backlog_collapses_relay.md), in the simulator.
- **How it showed:** the ledger posts a backlog of two epochs to one node. Some followers had it after 25 s. The others gained part of it every 30 s, and their lag
  passed 200 blocks while the source's uplink was a third idle. It happened with three of five seeds.
- **Cause:** a follower opens a decoder before any peer offers the epoch, and an open decoder got bodies only during a stall. Followers that exchange symbols
  never count as stalled, although the offered slices cannot suffice.
- **Wrong guess:** `is_queued` in `sync/needs.rs` was blamed first. A trace of a slow follower showed it false throughout.
- **Fix:** an epoch that the node retains as unsaved changes to bodies while its decoder has downloaded little, and gets bodies at once while the offered
  droplets are too few. It would be stored raw anyway, so a joiner in a stampede stores no more saved history.
- **Result:** the median lag is 5 to 8 blocks on eight seeds. [Fetching a former tail raw](../seal-during-join.md) alone passed the test's four seeds, but left 16 and 26 on two of eight others.
- **Regression:** at first an epoch could change any number of times. Each new decoder restarted the wait for an unavailable block, so `raw_offer_delays_unavailable.py`
  failed. An epoch now changes once.
- **Cost:** up to a 16th of an epoch in discarded droplets. That script reports after 112 s, against 76, in one run each.
- **Test:** `followers_catch_up_on_a_backlog_of_whole_epochs`, to which the worst of those seeds was added.
