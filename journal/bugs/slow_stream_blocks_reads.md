# A read of one block waited for another client's stream

- **Found by:** a model that tested the [read buffer](read_stores_archived_epoch.md), which caused it. No release has the bug.
- **How it showed:** on a volunteer with a limit of 256 MiB, one client read 45 archived blocks at 2 MB/s. Another's read of one block of the next epoch got no response
  for over 30 s, against 1.1 s alone.
- **Cause:** with too few droplets, each stream claims its whole epoch, and was charged the memory of a decoder. A buffered epoch has no decoder, and lasts as long as its
  consumer takes. So the older claim kept the only admission, also from the store.
- **Fix:** the admission asks whether a stream's next epoch will be fetched only raw and buffered, and then charges only the buffers of its streams. One function makes
  that choice for both the admission and the fetch, so such an epoch gets no decoder. One such epoch may run beside a decoder that takes the whole budget.
- **Cost:** the choice is computed twice for the next epoch of each stream that can be buffered.
- **Tests:** `buffered_streams_do_not_wait_for_the_memory_of_an_epoch`, `checks/regressions/slow_stream_blocks_reads.py`.
