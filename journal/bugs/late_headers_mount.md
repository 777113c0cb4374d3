# A late mount of `headers/` lost confirmed blocks without a report

- **Found by:** a model that tested the clients and the library.
- **How it showed:** the volume had an older tip. After a clean restart, 10 of 20 confirmed blocks got 404 from a ready node, and `verify`
  exited 0.
- **Cause:** nothing copied the hidden headers, and an open compared the header count of the last sync only with a missing or damaged tip.
- **Fix:** a running node copies them (`late_raw_new_epoch_lost.md`). Each open compares that count with the tip, so an older tip is
  reported as lost, also after a stop before the mount or a restore of `headers/`.
- **Cost:** a copy of a running node's directory that has a newer `blobs/` than `headers/` is not ready until it has those headers again.
- **Tests:** `intact_tip_that_is_older_than_the_last_sync_is_reported`, `files_of_a_hidden_subdirectory_are_copied_to_the_mounted_one`,
  `checks/regressions/late_headers_mount.py`.
