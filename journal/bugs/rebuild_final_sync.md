# `rebuild` exited 0 after its data directory had failed to sync

- **Found by:** a model that tested the operator's tools, as a lead.
- **How it showed:** every `fdatasync` of a raw log failed, and `rebuild` exited 0. Its output file was not affected.
- **Cause:** the last sync only reported a local fault, as a periodic one does, and nothing reads that report at the stop.
- **Fix:** a temporary node syncs once more after its threads have ended, and returns the error. A stopped `node` still exits 0: it has
  synced what it confirmed.
- **Cost:** `rebuild` exits 1 on such a disk although its output is complete. A clean store has nothing left to write.
- **Test:** `checks/regressions/rebuild_final_sync.py`, which CI runs.
