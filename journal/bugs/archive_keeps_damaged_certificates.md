# An archive node does not restore damaged certificates from its files

- **Found by:** a model that tested joins, on fbac5cc6.
- **How it showed:** after one flipped bit in a certificate file, its blocks got 503, also after a restart.
- **Cause:** only the import read certificates from the files, and it skips what is indexed.
- **Fix:** the [repair from the files](archive_keeps_damaged_headers.md).
- **Test:** `damaged_certificates_are_restored_from_the_archive` in `crates/node/tests/node/archive.rs`, and the script.
- **Overlapping files:** the index has one position for each height, so a certificate that only another copy had was not restored. If the indexed record has none, the
  repair now searches the later files, [as `import` does](derived_schedule_refuses_overlap.md). That costs one read of each later file's first record, and a scan of the
  prefixes in the overlap. Test: `certificate_that_only_an_overlapping_file_has_is_restored`.
