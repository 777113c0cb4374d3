# One damaged header kept an archive's node from starting

- **Found by:** a model tester. fbac5cc6 has it too.
- **How it showed:** the last file repeated blocks from inside a segment of headers, in which one bit had flipped. Each start exited 1.
- **Cause:** the resumed scan found the damage, but had skipped the records that could restore it. The next process had forgotten it.
- **Fix:** a scan that fails after it has found further damage is repeated, and then starts below the damage.
- **Rejected:** a scan from the first file after any failure, which would read 14 TB to report one invalid record.
- **Cost:** the archive is read again from the damage on.
- **Test:** `restart_restores_damaged_headers_of_which_the_last_file_repeats_some`, and the script of this name.
