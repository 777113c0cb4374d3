# `import` did not sync on SIGTERM

- **Found by:** a model that tested the operator's tools.
- **How it showed:** None of 600 blocks that it had read from a pipe were stored.
- **Cause:** it had no handler.
- **Fix:** SIGINT and SIGTERM end the input, also while a pipe is idle. The certified blocks are synced, and the exit
  code is 130 or 143. A second signal exits at once.
- **Cost:** one `poll` for each read of a pipe. The interrupted epoch stays raw until it is saved.
- **Tests:** `stop_flag_ends_an_import_from_an_open_pipe_with_its_blocks_synced`,
  `checks/regressions/import_signal_no_sync.py`.
