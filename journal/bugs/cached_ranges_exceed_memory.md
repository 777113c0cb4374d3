# Cached ranges of large blocks exceeded `--memory-limit`

- **Found by:** a model tester, as a regression of the fix for [cached_range_reads_serially](cached_range_reads_serially.md).
- **How it showed:** 140 clients read ranges of 4 MiB blocks at 1 MB/s from a volunteer with `--cache-limit`. It took 90 to 95 MiB under a limit of 72.
- **Cause:** each cached stream assembled its records in a growing buffer of its own, outside every budget. Further ranges filled the budget of
  single reads meanwhile.
- **Fix:** a stream appends each piece to the record's file, and buffers only what precedes a body. An unfinished file is deleted.
  That alone took 69 MiB under 72, and 81 under 64. So bodies over 1/64 of the limit are read one at a time again: 45 MiB under both limits.
  At that threshold, it took 57 MiB under 64 and 64 under 128. Each figure is of one run.
- **Rejected:** a reservation for the buffer in the budget of reads. A slow client would hold it while others wait.
- **Cost:** below 256 MiB, more cold ranges are serial, such as those of 2 MB blocks under 64 MiB. Each stream has one open file.
  A read of a block that a stream is still writing is a miss.
- **Test:** `stream_writer_puts_each_piece_on_disk_and_keeps_only_whole_records`, and the script of this name. Only the script covers the threshold.
