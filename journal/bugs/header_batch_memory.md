# One header response exceeded the memory limit

- **Found by:** a model that tested lying peers.
- **How it showed:** a batch with two million empty certificates took a node from 15 to 99 MiB, under a limit of 64.
- **Cause:** the batch was decoded before any check, and a certificate takes far more memory than its 2 bytes on the wire.
- **Fix:** the counts are read first. More than 4,096 headers, or more certificates than headers, are a proven lie.
- **Cost:** none. No release sends such a batch.
- **Tests:** `header_batch_with_excess_counts_is_a_lie_before_its_items_are_decoded`,
  `checks/regressions/header_batch_memory.py`.
