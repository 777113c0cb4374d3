# A large POST delayed reads of older blocks

- **Found by:** a model that tested the fix of [backlog_lying_neighbor](backlog_lying_neighbor.md), which caused it. No release has it.
- **How it showed:** after a large batch of new blocks, reads of older blocks of the same interval took 25 s, in 2 of 2 runs.
- **Cause:** one query covers an interval, and the wait for the batch's certificates suspended all of its denial.
- **Fix:** a suspended denial stands for the heights below the batch. It has passed the same test of the witnesses as any other.
- **Cost:** none.
- **Tests:** `new_batch_delays_no_older_block_of_its_first_interval`, `checks/regressions/new_batch_delays_old_reads.py`.
