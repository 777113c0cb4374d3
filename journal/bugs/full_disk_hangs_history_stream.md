# A full disk hangs a stream of coded history (open)

- **Found by:** a model that tested disk faults. The last release has it too.
- **How it showed:** among 105 nodes, a stream got 200, and then neither a record nor an abort in 90 s, in 2 of 2 runs. A read
  beside a paused output hangs likewise with under one epoch of free space.
- **Cause:** by reading, the decoder retries its scratch file without end.
- **Fix:** none was tried.
- **Test:** `checks/regressions/full_disk_hangs_history_stream.py`, an expected failure.
