# CometBFT's RPC took lost headers for the end of the chain

- **Found by:** a model tester (clients and connectors).
- **How it showed:** after one bit of `headers/tip` flipped, a confirmed block was "above the current blockchain height", and calls without
  a height returned block 257 of 300.
- **Cause:** the RPC took the number of stored headers for the tip.
- **Fix:** a call for the latest height or a higher one fails with the cause while the tip is lost or a pin is not reached.
- **Cost:** none.
- **Tests:** `rpc_does_not_take_lost_headers_for_the_end_of_the_chain`, `checks/regressions/rpc_denies_damaged_blocks.py`.
