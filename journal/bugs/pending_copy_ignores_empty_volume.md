# A copy of hidden blocks ignored a volume without a data directory

- **Found by:** a model that tested the [repeated copy](late_mount_hides_blocks.md). Both cases are older than that fix.
- **How it showed:** a node with `--output` waited for a full volume. An empty volume with space was mounted instead, the node kept
  waiting, and 100 confirmed blocks stayed hidden. Separately, a node that was stopped under a full or read-only empty volume exited 0.
- **Cause:** only a running node created a data directory on a volume, and a failure of that left no pending copy.
- **Fix:** each attempt at a copy creates the directory, with the slice id of the hidden one, if a mount covers that. A stop that
  cannot create it leaves a pending copy, and so exits 1.
- **Cost:** none.
- **Tests:** `checks/regressions/pending_copy_ignores_empty_volume.py` and `empty_mount_stop_exits_zero.py`. Both fail without the fix.
  They need real mounts, so CI runs them instead of a Rust test.
