# `rebuild` exited 0 after its data directory had failed to sync

- **Found by:** a model that tested the operator's tools, as a lead.
- **How it showed:** every `fdatasync` of a raw log failed, and `rebuild` exited 0. Its output file was not affected.
- **Cause:** the last sync only reported a local fault, as a periodic one does, and nothing reads that report at the stop.
- **Fix:** a temporary node syncs its headers and bodies once more after its threads have ended, and returns the error. A stopped `node` still exits 0: it has
  synced what it confirmed.
- **Failed attempt:** the whole `Store::sync`. A model that tested it found that a complete directory of 0.1.0 on a full disk then failed,
  since the new record of holdings did not fit.
- **Cost:** `rebuild` exits 1 after such a failure although its output is complete.
- **Tests:** `checks/regressions/rebuild_final_sync.py`, which CI runs, and `upgraded_full_disk_fails_rebuild.py`.
