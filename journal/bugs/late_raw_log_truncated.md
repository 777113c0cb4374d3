# A raw log that appeared late was truncated

- **Found by:** a model that tested the store and disks.
- **How it showed:** `raw/` was mounted 8 s after the start. The next POST destroyed 100 of 100 bodies.
- **Cause:** the cached index said that the log had no file, and the file was created with `O_TRUNC`.
- **Fix:** logs are created with `O_EXCL`. If the file exists, the log continues in the next generation and the recovery
  indexes the file. While bodies are lost, the recovery also lists `raw/` again.
- **Cost:** one listing of `raw/` every 10 s while bodies are lost.
- **Tests:** `raw_log_that_appears_after_the_start_is_used_and_not_truncated`,
  `checks/regressions/late_raw_log_truncated.py`.
- **The same mistake:** after a late mount of `headers/`, a shorter tip replaced the mounted one. That is now kept as
  `tip.1`, and replayed by the next start (`longer_tip_that_appears_after_the_start_is_not_destroyed`).
