# Concurrent ranges all stopped for up to 30 s

- **Found by:** a model tester.
- **How it showed:** eight fast clients read ranges of 2 MB blocks from a volunteer with 256 MiB, and none disconnected. In 2 of 3 runs all paused for 23 to 29 s.
- **Cause:** not traced. The pause fits [closed_stream_stalls_reads](closed_stream_stalls_reads.md), with pieces of an epoch that lost its admission.
- **Fix and cost:** those of that bug.
- **Test:** the script of this name.
