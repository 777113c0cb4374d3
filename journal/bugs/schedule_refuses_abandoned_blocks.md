# `certificate-schedule` refused streams with abandoned blocks

- **Found by:** models that checked a client record and followed leads, on fbac5cc6.
- **How it showed:** a stream ended with two uncertified blocks that the next one replaced. `import` accepted both, and `certificate-schedule` exited 1.
- **Cause:** the scan took every block for final.
- **Fix:** it keeps the cursor before each block since the last certificate, and rewinds when another block has one of those heights.
- **Cost:** at most 256 cursors in memory.
- **Tests:** `abandoned_blocks_do_not_change_the_schedule`, `checks/regressions/schedule_refuses_abandoned_blocks.py`.
