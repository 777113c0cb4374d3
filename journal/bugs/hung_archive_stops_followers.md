# A hung archive disk stops new blocks

- **Found by:** a model that tested joins, on fbac5cc6.
- **How it showed:** reads of the archive never returned. Followers got no further block, and `local_error` was empty.
- **Cause:** all four `serve` threads blocked in reads of the archive. The maintenance thread and the body permit could block there too, and those
  reads were not among the monitored calls.
- **Fix:** `archive/timeout.rs` runs such reads on other threads, and the caller waits 2 s at most. While a read of a file is overdue, or four of any
  files are, further ones fail at once, and peers get `Busy`. Passes and the signer have their own threads, and wait without a limit. Every read is
  monitored, so `local_error` follows after 30 s.
- **Test:** `hung_archive_is_reported_and_does_not_stop_new_blocks` in `crates/node/tests/node/archive.rs`, and the script.
- **Cost:** a thread switch for each raw body from an archive. The 2 s made [a slow archive unreadable](slow_archive_is_unreadable.md), so most callers now wait 30 s.
- **Rejected:** a separate worker for requests of archived heights. Its hung responses would keep their upload slots and the body permit.
