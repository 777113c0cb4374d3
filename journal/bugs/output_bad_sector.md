# A bad sector in the output ended each start without an offset

- **Found by:** a model that tested the store and disks.
- **How it showed:** every start exited 1 with "Input/output error".
- **Cause:** the reader passed the error on without its position.
- **Fix:** the error names the offset and the length of the read. The file is unchanged.
- **Rejected:** reading the sector as zeros, which could truncate valid records, and rewriting it, since a write of part of a
  page reads that page first.
- **Cost:** none.
- **Tests:** `checks/regressions/output_bad_sector.py`.
