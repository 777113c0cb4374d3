# Concurrent reads of one block downloaded it again despite the cache

- **Found by:** a model tester.
- **How it showed:** 60 clients read one archived 2 MB block from a node with a cache. That took 15 downloads and 20 s, and now takes one and 1.6 s.
- **Cause:** a read looked in the cache only before it waited for the budget of fetched blocks.
- **Fix:** it looks again after that wait. A read of the cache also waits for a record that is being written, whose file it would delete as damaged.
- **Rejected by argument:** one lock for each block. If the block is unavailable or the cache is full, each reader would then wait or download in turn.
- **Cost:** a cached read can wait for the write of another record to the page cache.
- **Left:** a first test, which demanded one download for 120 reads, saw two in 1 of 30 runs on overloaded cores. Probably a read had started between the
  block's delivery and its write to the cache.
- **Tests:** `reads_that_have_waited_for_their_budget_use_the_cache`, `checks/regressions/popular_block_downloads_again.py`.
