# A repeated POST restarts the recovery after a fork (open)

- **Found by:** a model that attacked the fix of [distant_pin_blocks_fork_recovery](distant_pin_blocks_fork_recovery.md).
- **How it showed:** a client repeats one batch while it posts the kept branch. The new node forgets the earlier batches, and fetches nothing from the old nodes. Only
  `anchor_height` shows it, since each POST gets 409 either way.
- **Cause,** from the code: `DetachedChain::link_headers` starts a new chain unless a batch continues the last block.
- **Fix:** none was tried yet. By the code, a second pass without a repetition recovers.
- **Test:** `checks/regressions/repeated_post_resets_detached_chain.py`, which is expected to fail.
