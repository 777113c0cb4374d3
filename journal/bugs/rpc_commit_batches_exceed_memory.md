# Batches of `commit` calls exceeded the memory limit

- **Found by:** a model tester. Release 0.3.1 has it too.
- **How it showed:** 150 unread batches of 10 `commit` calls, with 150 validators, took a node to 80 to 87 MiB under a limit of 72.
- **Cause:** a response without a block was collected whole, outside every budget. The RPC also had as many connections as the API, whose share of
  the limit was sized for one listener.
- **Fix:** every batch is streamed, which gave 62 MiB, but 84 beside 160 unread reads of the API. So the RPC also has the connections of a quarter of the
  limit, which gave 39 and 56 MiB. Each figure is one run.
- **Cost:** batches have no `Content-Length`. Under a limit of 500 MiB the RPC has fewer than 320 connections: 46 at 72 MiB. Further clients wait to be accepted.
- **Tests:** `batch_of_commits_is_not_collected_in_memory`, `checks/regressions/rpc_commit_batches_exceed_memory.py`.
