# The uncertified blocks of a failed import got 503

- **Found by:** models that checked a client record and followed leads, on fbac5cc6.
- **How it showed:** without a schedule, an `import` of a truncated stream stored its blocks and exited 1. A second one continued after them, and the node
  then refused the first one's uncertified blocks for good.
- **Cause:** the first-hand heights were recorded only at the end of a successful import. A signal or a kill lost them too.
- **Fix:** they are recorded before each run's bodies are written, as far as the store has taken their certificates.
  [A POST](interrupted_post_forgets_first_hand.md) had the same mistake.
- **Cost:** one sync for each epoch, only for a sparse ledger without a schedule.
- **Tests:** `stored_blocks_of_a_failed_import_are_first_hand`, `checks/regressions/failed_import_forgets_first_hand.py`.
