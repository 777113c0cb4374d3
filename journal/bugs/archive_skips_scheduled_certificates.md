# An archive node ignores a corrected schedule

- **Found by:** a model that tested joins, on fbac5cc6.
- **How it showed:** after a restart with a denser schedule, blocks got 503 although the files had their certificates.
- **Cause:** the import had kept only the certificates of the first schedule, and skips what is indexed.
- **Fix:** the [repair from the files](archive_keeps_damaged_headers.md).
- **Test:** `certificates_of_a_corrected_schedule_are_read_from_the_archive` in `crates/node/tests/node/archive.rs`, and the script.
