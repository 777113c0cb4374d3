# A failed first sync of the output was swallowed

- **Found by:** a model that tested the store and disks.
- **How it showed:** the volume ran out of space during the first sync. `rebuild` exited 0, and after a remount the file
  started with zeros.
- **Cause:** the sync after the first batch returned its error like a failed write, which is retried. The records counted as
  written, and the kernel reports a writeback error only once.
- **Fix:** every sync of the file goes through one function. A failure stops the node, and no later checkpoint is saved.
- **Cost:** none.
- **Tests:** `checks/regressions/output_first_sync.py`. It needs a real writeback error, so no Rust test shows it.
