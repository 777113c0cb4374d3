# Slow reads of pruned blocks downloaded them many times

- **Found by:** a model that tested the fix of [`socket_buffers_uncapped`](socket_buffers_uncapped.md), which caused it.
- **How it showed:** 32 clients read one pruned 2 MB block each at 200 KB/s. The node downloaded 74 times those bytes, against 4
  times before that fix.
- **Cause:** the kernel no longer took a whole block, so each record left memory after every window, and was fetched again.
- **Fix:** the unsent rest of a fetched body waits in one shared unnamed file of up to 256 MiB (`read_spool.rs`). Each piece has a
  checksum in memory. If the file is full, unwritable or damaged, the record is loaded again as before.
- **Cost:** that disk space while such clients read. Under contention, a slow client's stored block is still read from the store
  several times: 13 in the tester's run.
- **Tests:** `checks/regressions/slow_reads_download_again.py`, `space_is_reused_and_damage_is_detected`.
