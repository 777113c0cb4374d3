# The directory of a new output file was never synced

- **Found by:** a model that tested the newest code, by reading it.
- **How it showed:** in a trace of system calls. No loss was observed.
- **Cause:** only the file was synced, which need not make its name durable.
- **Fix:** a start syncs the directory, unless the user may not read it or the file system cannot sync one.
- **Cost:** one `fsync` at each start.
- **Test:** `checks/regressions/output_directory_sync.py`.
