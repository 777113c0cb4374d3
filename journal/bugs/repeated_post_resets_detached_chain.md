# A repeated POST restarted the recovery after a fork

- **Found by:** a model that attacked the fix of [distant_pin_blocks_fork_recovery](distant_pin_blocks_fork_recovery.md).
- **How it showed:** a client repeats one batch while it posts the kept branch. The new node forgets the earlier batches, and fetches nothing from the old nodes. Only
  `anchor_height` shows it, since each POST gets 409 either way.
- **Cause:** `DetachedChain::link_headers` starts a new chain unless a batch continues the last block.
- **Fix:** headers that lie within the chain, and contradict none of its blocks, are skipped. That covers a repeated batch, an older one and an overlapping one.
  A batch of another branch still starts a new chain.
- **Cost:** a batch of another branch that contains none of the chain's kept blocks is skipped too. A second pass then recovers.
- **Tests:** `repeated_and_overlapping_batches_keep_the_blocks_above_a_gap`, `checks/regressions/repeated_post_resets_detached_chain.py`.
