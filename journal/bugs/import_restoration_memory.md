# An import that restored headers exceeded its memory limit

- **Found by:** a model that tested the operator's tools.
- **How it showed:** after one flipped bit in a pack of a rotating ledger, the restoring `import` took 168 MiB under a limit of 96.
- **Cause:** the certificates of retired validators prove nothing, so their records waited in memory until they linked to the first
  intact header. A pack has 262,144 headers.
- **Fix:** once a checkpoint waits, the import reads ahead to the next id that the store knows: that of the end of an epoch or of the
  damage. The records go to the spool, which keeps them on disk beyond the memory limit, and only the ids of their checkpoints stay in
  memory. Each record then waits only for its checkpoint. If the inputs end first, a certificate of the current validators confirms
  the checkpoints before it, unless [stored data conflicts](fork_replaces_damaged_segment.md). Without one, the import fails at once.
- **Earlier fix:** scanning the remaining files a second time did not cover pipes, standard input, or a file whose abandoned end a
  later one replaces.
- **Cost:** the headers and certificates of up to one epoch can take disk space meanwhile, also for files.
- **Tests:** `records_of_a_file_do_not_wait_for_the_end_of_the_damaged_headers`, `records_of_pipes_wait_only_for_their_checkpoint`,
  `headers_of_retired_validators_are_restored_at_the_end_of_each_epoch`, `replacements_that_were_read_ahead_are_stored_only_once_confirmed`,
  `current_certificate_confirms_earlier_checkpoints_unless_stored_data_conflicts`, and `checks/regressions/import_restoration_memory.py` and
  `piped_restoration_memory.py`, which peak at 35 to 40 MiB.
