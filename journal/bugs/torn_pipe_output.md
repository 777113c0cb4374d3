# `rebuild --output -` exited 0 within a record

- **Found by:** a model that tested clients.
- **How it showed:** a consumer paused for 20 s near the tip. The command exited 0, and the pipe ended with part of a record.
- **Cause:** the exit was decided from a status. The shutdown then waited 2 s for the writing thread, and left it behind. A
  new block could start such a write after any status.
- **Fix:** `rebuild` calls `NodeHandle::close_output` before it stops the node. That ends the deliveries and waits for the
  current batch. It fails if the last write failed or a file awaits a repair, and it syncs a block device. A signal ends the
  wait with exit code 1, and `--timeout-s` with 3.
- **Rejected:** waiting until `is_output_blocked` is false, since a delivery can start after that status.
- **Cost:** `rebuild` waits for a consumer that never reads, unless it has `--timeout-s`.
- **Tests:** `closed_output_is_confirmed_only_after_its_consumer_took_a_whole_record`,
  `output_whose_last_write_failed_is_not_confirmed`, `checks/regressions/torn_pipe_output.py`.
