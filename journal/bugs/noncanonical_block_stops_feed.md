# A block with extra bytes stops `feed` (open)

- **Found by:** a model that reviewed the [CometBFT ledger](../cometbft.md), and reproduced it.
- **How it showed:** a proposer adds an unknown protobuf field of two bytes to its block. The part-set root in the block's id covers those bytes. `feed` exits 1
  with "does not encode to its own hash and part-set root", at every attempt.
- **Cause:** the JSON RPC returns the decoded block, without unknown fields, and `feed` encodes it again.
- **Why `feed` cannot be fixed:** the true bytes are a preimage of that root, and the proposer may choose any number of them. A search of short suffixes
  only moves the limit.
- **Rejected by argument:** storing the canonical encoding under the header's own hashes. No hash would then commit to the body's length or its parts, so a node could
  verify no symbol before a whole block, and the released ledger format would change.
- **What would work:** reading block parts from CometBFT's block store or its peer protocol, which is a new connector.
- **Test:** none can pass or fail on the RPC alone, since its responses for such a block equal those of a faulty source.
  `another_block_format_and_another_ledger_are_refused` shows the refusal.
