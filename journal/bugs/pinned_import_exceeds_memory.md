# `import` exceeded its memory limit below a pin

- **Found by:** a model tester (clients, leads, operator's tools and long histories).
- **How it showed:** 92 MiB under a limit of 64, with 7 million blocks below the pin.
- **Cause:** the records that were read ahead kept 8 bytes each in memory, and each handover a few hundred.
- **Fix:** they are spooled in chunks of 256 KiB. A location follows from the previous one and the prefix, so a chunk usually keeps one. The
  lookahead lists each checkpoint once.
- **Cost:** one byte of spool for each record.
- **Tests:** `adjacent_records_return_in_their_groups_and_keep_one_location_for_each_chunk`,
  `checks/regressions/pinned_import_exceeds_memory.py`.
