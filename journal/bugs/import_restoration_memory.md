# An import that restored headers exceeded its memory limit (partly open)

- **Found by:** a model that tested the operator's tools.
- **How it showed:** after one flipped bit in a pack of a rotating ledger, the restoring `import` took 168 MiB under a limit of 96.
- **Cause:** the certificates of retired validators prove nothing, so their records waited in memory until they linked to the first
  intact header. A pack has 262,144 headers.
- **Fix:** once records wait, the import scans the headers of its remaining files up to the end of the damage, and keeps only the id of
  each checkpoint that links to a known id. Records then wait only until their checkpoint. The last id of an epoch confirms records
  too, as in a POST, and only those after the restored ones keep waiting.
- **Cost:** the record prefixes of the damaged range are read twice.
- **Left:** a pipe cannot be read ahead, so its records wait until the end of their epoch. So do those of standard input, and of files
  whose abandoned end a later one replaces. That can exceed a low limit with large certificates or tiny blocks.
- **Tests:** `records_of_a_file_do_not_wait_for_the_end_of_the_damaged_headers`,
  `headers_of_retired_validators_are_restored_at_the_end_of_each_epoch`, `checks/regressions/import_restoration_memory.py`, and the
  expected failure `checks/regressions/piped_restoration_memory.py`.
