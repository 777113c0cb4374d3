# A reader reported the bodies that it had deleted as lost

- **Found by:** a model that tested the core under load, with power losses.
- **How it showed:** after a kill within 60 s of a periodic sync, 5 of 6 readers had a permanent `local_error`, and `verify` named lost bodies.
- **Cause:** a sync collects the required heights, syncs the files, and then writes its snapshot to the superblock. A discard in between was
  overwritten. Two more paths gave the same false loss:
  - A prune left its heights required until the next sync, and relied on the saved mark to excuse them. A repeated POST removes that mark.
  - The removals of a log and of its `.complete` marker were not ordered, and a marker without a log reports a loss.
- **Fix:** a prune ends in a discard. A discard excludes syncs, releases the heights in the superblock, removes the marker durably, and then
  removes the log. A crash in between leaves a log that is held again.
- **Cost:** four more `fsync` calls for each pruned epoch, and the prune waits for a running sync.
- **Tests:** `epoch_that_is_removed_during_a_sync_is_not_required_after_a_kill`, `removed_epoch_is_not_lost_after_a_power_loss`,
  `checks/regressions/reader_reports_discarded_bodies.py`.
