# A local read got 503 beside 128 waiting ones

- **Found by:** the models that tested the clients and checked the record of requests.
- **How it showed:** 128 reads waited for peers, and a read of a stored block was refused.
- **Cause:** each of the API's two budgets admitted 128 reads, and the node 128 in all.
- **Fix:** the budgets divide the limit: 32 reads of stored blocks, and 96 of fetched ones.
- **Cost:** fewer reads of each kind run at once.
- **Tests:** `stored_block_is_read_while_the_most_reads_wait_for_peers`, `checks/regressions/read_limit_refusal.py`.
