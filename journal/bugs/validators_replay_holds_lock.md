# The first `validators` call blocked all others

- **Found by:** a model that read the code, and estimated 14 minutes for 20 million headers.
- **Cause:** the proposer priorities were computed from the first block on, in one blocking task under one lock.
- **Fix:** the replay takes the lock for 4,096 headers at a time. Calls for lower heights pass between the steps, and concurrent ones share them.
- **Left:** the first call for a late height takes as long as before. No hash covers the priorities, so only a replay or stored snapshots give them.
- **Test:** `step_ends_at_the_next_snapshot_or_at_the_requested_height` checks the bound. No test has a chain long enough to show the wait.
