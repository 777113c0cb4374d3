# Reads of pruned history hung beside a paused output

- **Found by:** a model that checked a record of client requests. The last release has it too.
- **How it showed:** with 124 slices and memory for under two epochs, 7 or 8 of 8 reads got no response in 90 s while nobody read
  `--output -`.
- **Cause:** their partial reads failed, so they needed a whole epoch's memory, which the output keeps. A wait for memory is
  local, so they were never reported unavailable either.
- **Fix:** one such epoch at a time is decoded on disk (`Job::OpenDiskDecoder`). Only its pending droplets are in memory, up to the
  size of the read budget.
- **Not chosen:** the output's blocked write holds its symbols, so closing its decoder would free nothing.
- **Cost:** a scratch file of one epoch. Such a read also shares the link with an output that is not paused.
- **Tests:** `failed_read_beside_a_paused_output_is_decoded_on_disk_or_reported_unavailable`,
  `checks/regressions/read_beside_paused_output.py`.
