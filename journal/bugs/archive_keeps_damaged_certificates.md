# An archive node does not restore damaged certificates from its files

- **Found by:** a model that tested joins, on fbac5cc6.
- **How it showed:** after one flipped bit in a certificate file, its blocks got 503, also after a restart.
- **Cause:** only the import read certificates from the files, and it skips what is indexed.
- **Fix:** the [repair from the files](archive_keeps_damaged_headers.md).
- **Test:** `damaged_certificates_are_restored_from_the_archive` in `crates/node/tests/node/archive.rs`, and the script.
- **Still open:** of overlapping files, only the indexed copy of a record is read. A certificate that only another copy has must come from a peer.
  The index has one position for each height, so a fix needs a second index or a scan of all files for each repair.
  `certificate_that_only_an_overlapping_file_has_is_restored` is its expected failure.
