# `verify --drop-damaged` did not drop a body

- **Found by:** the models that tested the operator's tools, and the store and disks.
- **How it showed:** the next start held the damaged body again, and did not fetch it.
- **Cause:** that of `damage_forgotten.md`: the frame left only the index in memory.
- **Fix:** the same. The loss is recorded also for a saved epoch that is not pruned yet.
- **Cost:** `verify` exits 1 until the node has fetched the body.
- **Tests:** `damaged_body_stays_lost_after_a_restart_until_it_is_written_again`,
  `checks/regressions/drop_damaged_keeps_body.py`.
