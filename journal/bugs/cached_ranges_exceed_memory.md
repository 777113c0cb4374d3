# Cached ranges of large blocks exceeded `--memory-limit`

- **Found by:** a model tester, as a regression of the fix for [cached_range_reads_serially](cached_range_reads_serially.md).
- **How it showed:** 140 clients read ranges of 4 MiB blocks at 1 MB/s from a volunteer with `--cache-limit`. It took 90 to 95 MiB under a limit of 72.
- **Cause:** each cached stream assembled its records in a growing buffer of its own, outside every budget.
- **Fix:** a stream appends each piece to the record's file, and buffers only what precedes a body. An unfinished file is deleted.
- **Rejected:** a reservation for the buffer in the budget of reads. A slow client would hold it while others wait.
- **Cost:** one open file for each such stream. A read of a block that a stream is still writing is a miss.
- **Test:** `stream_writer_puts_each_piece_on_disk_and_keeps_only_whole_records`, and the script of this name.
