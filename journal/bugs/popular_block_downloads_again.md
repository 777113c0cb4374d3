# Concurrent reads of one block downloaded it again despite the cache

- **Found by:** a model tester.
- **How it showed:** 60 clients read one archived 2 MB block from a node with a cache. That took 15 downloads and 20 s, and now takes one and 1.6 s.
- **Cause:** a read looked in the cache only before it waited for the budget of fetched blocks.
- **Fix:** it looks again after that wait. A read of the cache also waits for a record that is being written, whose file it would delete as damaged.
- **Rejected by argument:** one lock for each block. If the block is unavailable or the cache is full, each reader would then wait or download in turn.
- **Cost:** a cached read can wait for the write of another record to the page cache.
- **Tests:** `concurrent_reads_of_one_block_download_it_once_with_a_cache`, `checks/regressions/popular_block_downloads_again.py`.
