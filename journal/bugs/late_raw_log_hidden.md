# Blocks got a 200 into a log that a mount had hidden

- **Found by:** a model that tested the store and disks.
- **How it showed:** after a late mount of `raw/`, later blocks were gone at the next start.
- **Cause:** the check before a sync compared only the length of the file at the path with the index.
- **Fix:** it compares device and inode too. The frames that only the replaced file has are copied to the mounted log.
- **Cost:** the POST that finds the mount gets one 503. `late_raw_new_epoch_lost.md` covers a log with no counterpart.
- **Tests:** `bodies_of_a_log_that_a_mount_hides_are_copied_to_the_mounted_one`,
  `checks/regressions/late_raw_log_hidden.py`.
