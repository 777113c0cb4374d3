# A restart of an archive node accepts missing files

- **Found by:** a model that tested joins, on fbac5cc6.
- **How it showed:** with the middle one of three files gone, the node started with no error, and volunteers waited for its epochs.
- **Cause:** only the header chain detected a gap, and the first start had stored all headers.
- **Fix:** `local_error` names the first epoch that the files lack or have out of order, if it lies between their first and last block, or if the node
  signs and the epoch is attested as archived. It ends once that epoch is saved or raw.
- **Test:** `restart_reports_missing_and_reordered_files` in `crates/node/tests/node/archive.rs`, and the script.
- **Rejected:** exit 1. An operator who has lost a file could then not serve the others, and files of saved epochs may be deleted.
