# CometBFT's RPC buffered whole responses under one fixed budget

- **Found by:** a model tester (clients and leads).
- **How it showed:** a batch of ten 2 MB blocks took 20 s, and two of them failed. One client that read nothing failed all others
  (`rpc_paused_client_blocks_reads.py`), and so did nine calls that waited for peers (`rpc_fetch_blocks_stored_reads.py`). A node with a
  limit of 72 MiB took 116 (`rpc_exceeds_memory_limit.py`).
- **Cause:** each block held a share of 16 MiB from before its fetch until the whole batch had been read, and took four times its size
  outside the memory limit.
- **Fix:** the transactions are converted from protobuf to base64 as the client reads them, in pieces of 24 KiB. The record comes from the
  reads that the HTTP API uses, which have their budgets within the limit, separate ones for stored and fetched blocks, and release the
  record of a stalled client. The RPC's own budget is gone.
- **Cost:** responses with a block have no `Content-Length`, and `data` is the first field of a block. A response is aborted if its client
  reads nothing for 30 s, or if a block that was released cannot be loaded again.
- **Tests:** `batch_of_large_blocks_is_answered_in_little_memory_beside_a_paused_client`,
  `stored_block_is_returned_while_other_calls_wait_for_peers`, `checks/regressions/rpc_batch_waits_for_itself.py` and those three scripts.
