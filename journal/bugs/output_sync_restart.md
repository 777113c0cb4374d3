# A repeated `rebuild` verified the page cache

- **Found by:** a model that tested the store and disks.
- **How it showed:** after a failed sync the repeated command exited 0. After a remount the file was corrupt.
- **Cause:** Linux marks pages clean after a failed writeback, and keeps them cached. The scan read those pages.
- **Fix:** a start syncs the file and drops its cached pages before it reads any.
- **Rejected:** `O_DIRECT`, which needs aligned reads and is missing on some file systems.
- **Cost:** a start reads the disk even if the file was cached.
- **Left:** the kernel keeps a page that another process has mapped.
- **Tests:** `checks/regressions/output_sync_restart.py`. It needs a real writeback error, so no Rust test shows it.
