# A record over 64 MiB could be written but not read

- **Found by:** a model that tested the clients.
- **How it showed:** With 4,200 validators, a restart lost 250 blocks that had got a 200.
- **Cause:** a read of a record file stopped at 64 MiB, and `headers/tip` holds every certificate since the last
  checkpoint.
- **Fix:** the bound applies only if no intact frame header confirms the length. A record over 4 GiB, which a frame
  cannot hold, is refused when it is written.
- **Cost:** such a record is read into memory whole.
- **Tests:** `record_beyond_the_allocation_bound_is_read_whole`, `checks/regressions/large_certificates_lost.py`.
