# Cancelled reads of large blocks exceeded the memory limit

- **Found by:** a model tester. Release 0.3.1 has it too.
- **How it showed:** 40 clients that closed their reads of a 16 MB block after 50 ms took a node with a limit of 160 MiB to 238 to 298 MiB for a cached
  block, and to 161 to 192 for a stored one.
- **Cause:** a cancellation released the read's budget, although the thread that read the cache, wrote it or delivered the block went on with the whole body.
- **Fix:** each of those threads shares the reservation, which ends when the last holder drops it.
- **Cost:** the next read waits for the end of a cancelled one's disk read.
- **Tests:** `cancelled_reads_keep_their_budget_while_their_threads_read_the_cache`, and `checks/regressions/cancelled_reads_exceed_memory.py`, which also covers the delivery.
