# One read makes a storage node download a whole epoch (open)

- **Found by:** a model that tested the core, on fbac5cc6.
- **How it showed:** after one read of an unsealed block of 0.26 MB, the node downloaded 34 to 42 MB at the seal, against 0.47 MB without the read.
- **Cause,** from the code: the read stores the body raw, and `find_copyable_epochs` leaves out each epoch that has a raw body, so the node rebuilds it instead of copying its slice.
- **Fix:** none was tried yet.
- **Test:** `checks/regressions/storage_read_downloads_epoch.py`, which is expected to fail.
