# A join of tiny blocks exceeded the memory limit

- **Found by:** a model that tested the fix of [`small_block_memory`](small_block_memory.md).
- **How it showed:** a joiner that fetched a raw epoch of a million blocks of 256 bytes took 129 to 136 MiB under a limit of 128.
- **Cause:** `smaps` showed one vector that doubled to 40 MiB. A log keeps a second index entry for each unsynced frame, a joiner
  did not sync while it fetched, and a sync kept the vector's capacity.
- **Fix:** a raw log is synced at 20,000 unsynced frames, and a sync frees the list. The peak is 76 MiB.
- **Cost:** one sync for each 20,000 bodies of an epoch.
- **Tests:** `log_of_many_small_bodies_keeps_a_bounded_number_unsynced`, `checks/regressions/small_block_join_memory.py`.
