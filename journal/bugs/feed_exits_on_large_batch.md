# A 413 ended `feed`

- **Found by:** a model tester (clients and leads).
- **How it showed:** `feed` exited 1 beside a node with `--api-request-limit 12MiB` that was 8 blocks of 2 MB behind.
- **Cause:** a batch had at least 8 blocks or 16 MiB, and 413 was fatal.
- **Fix:** a 413 halves the number of blocks in a batch, which doubles again while batches have under a quarter of the refused size. Only a
  single refused block is fatal.
- **Cost:** a refused batch is read again.
- **Tests:** `feed_splits_a_batch_that_exceeds_the_request_limit`, `checks/regressions/feed_exits_on_large_batch.py`.
