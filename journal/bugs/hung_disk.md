# Nothing named a disk that hangs

- **Found by:** a model that tested an earlier release.
- **How it showed:** Writes never returned, and the node fell behind with no `local_error`.
- **Cause:** only a call that failed was reported.
- **Fix:** the store records its reads, writes and syncs in progress. `local_error` names one that has taken 30 s. The
  device probe reads every 10 s, so an idle node notices too.
- **Cost:** two lock operations for each such call. Opens, renames and removals are not recorded.
- **Tests:** `sync_that_does_not_return_is_reported_until_it_does`, `checks/regressions/hung_disk.py`.
