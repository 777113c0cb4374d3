# A stream kept the certificates of 8 intervals, whatever their size

- **Found by:** a model that read the code.
- **How it showed:** on the state machine, a stream kept 24 MiB of recovered certificates with 3 MiB an interval.
- **Cause:** the read-ahead was a number of intervals.
- **Fix:** it covers as many as fit in the budget for reads, or in 4 MiB, by the largest interval recovered so far, and at least
  one. The scan of an output file still gets 8, since it reads them at once.
- **Cost:** streams over large coded certificates overlap fewer surveys.
- **Test:** `stream_keeps_fewer_intervals_of_large_certificates`.
