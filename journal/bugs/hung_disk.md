# Nothing named a disk that hangs

- **Found by:** a model that tested an earlier release.
- **How it showed:** Writes never returned, and the node fell behind with no `local_error`.
- **Cause:** only a call that failed was reported.
- **Fix:** the store records each of its file system calls while it is pending. The node adds those for request bodies, proofs,
  scratch files and an output file. `local_error` names one that has taken 30 s. The
  device probe reads every 10 s, so an idle node notices too.
- **Cost:** two lock operations for each such call. A disk that is only slow is named too, if one call or one batch of the output
  takes 30 s.
- **Tests:** `sync_that_does_not_return_is_reported_until_it_does`, `open_rename_and_removal_that_do_not_return_are_reported`,
  `access_that_does_not_return_is_reported`, `checks/regressions/hung_disk.py`, `checks/regressions/hung_output_disk.py`,
  `checks/regressions/hung_temporary_file.py`.
