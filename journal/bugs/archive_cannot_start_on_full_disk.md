# An archive node cannot start on a full disk (open)

- **Found by:** a model that tested the operator's tools, on fbac5cc6.
- **How it showed:** `node --archive` exits 1 at a restart, because it cannot write its index. Any other node starts and serves.
- **Cause,** from the code: the index is only a cache, but `archive/scan.rs` makes a failed save fatal. Loading drops its last run, so each start saves it again.
- **Fix:** none was tried yet.
- **Test:** `checks/regressions/archive_cannot_start_on_full_disk.py`, which is expected to fail.
