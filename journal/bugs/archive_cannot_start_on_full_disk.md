# An archive node cannot start on a full disk

- **Found by:** a model that tested the operator's tools, on fbac5cc6.
- **How it showed:** `node --archive` exited 1 at a restart, because it could not write its index.
- **Cause:** the index is only a cache, but `archive/scan.rs` made a failed save fatal.
- **Fix:** a failed save is a warning. A failed write of imported data is still fatal.
- **Test:** `node_starts_although_it_cannot_save_the_index` in `crates/node/tests/node/archive.rs`, and the script.
