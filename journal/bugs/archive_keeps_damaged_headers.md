# An archive node does not restore damaged headers from its files

- **Found by:** a model that tested the operator's tools, on fbac5cc6.
- **How it showed:** after one flipped bit in the header pack, the node answered 503 and no volunteer joined, also after restarts.
- **Cause:** `archive/scan.rs` keeps its index unless damage is known at the open, and only later reads reveal it.
- **Fix:** `executor/archive_repair.rs` runs beside the scrub. It reads the records of damaged headers and of missing or lost certificates from the
  files, and verifies them like a peer's. While the same data stays missing, its delay doubles up to 10 minutes.
- **Test:** `damaged_headers_are_restored_from_the_archive_while_the_node_runs` in `crates/node/tests/node/archive.rs`, and the script.
- **Rejected:** checking the store at each start. That reads 44 GB of certificates for 14 TB, and repairs nothing while the node runs.
