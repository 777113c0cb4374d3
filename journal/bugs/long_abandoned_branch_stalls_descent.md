# A new directory fetched nothing from a long abandoned branch

- **Found by:** a model tester (attacks on the late fixes).
- **How it showed:** with 900 abandoned blocks, the anchor stopped just above the checkpoint below the fork, and no header arrived.
- **Cause:** a packed interval ends every batch at its checkpoint, on the abandoned branch. After one such batch the peer was asked only for
  headers below the earlier checkpoint, which the anchor had not reached. A second stall showed in a test: if the anchor fell while a probe
  was under way, its response was never verified.
- **Fix:** a peer whose batch lowers the anchor stays a source of the descent, and a lower anchor replaces the probe.
- **A second fix:** no batch of such a peer ends between that checkpoint and the fork, so those headers had no certificate. The node now keeps the
  posted headers from the fork through the next checkpoint, and joins them to the common part of the peer's batch. The result is verified like any batch.
- **Cost:** a few more header requests, and up to 512 headers with their certificates in memory.
- **Tests:** `new_directory_gets_the_history_below_the_packed_interval_of_the_fork`, `probe_of_a_cleared_branch_follows_the_anchor`,
  `checks/regressions/long_abandoned_branch_stalls_descent.py`.
