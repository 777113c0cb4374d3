# With a cache, a cold range took a second for each block

- **Found by:** a model tester.
- **How it showed:** with `--cache-limit`, 32 blocks of an unsaved epoch took 33 s, against 1 s without the cache.
- **Cause:** only single reads used the cache, so the range was 32 of them in turn. Each searched 1 s for droplets before it took the raw body.
- **Fix:** one stream fetches each run of uncached blocks, and its records are added to the cache as they pass.
- **Rejected:** concurrent single reads. Later ones could take the memory budget that the first waits for.
- **Cost:** bodies over 4 MiB or 1/64 of the memory limit, and ranges beyond the limit on streams, are still read one at a time.
- **Test:** `cold_range_searches_for_its_blocks_only_once_with_a_cache`.
