# A restart restored a `saved_height` that a recount had lowered

- **Found by:** a model that tested the fix of [saved_height_outlives_holders](saved_height_outlives_holders.md).
- **How it showed:** 10 of 14 holders left, and the height fell. After a restart it was back for 3 to 8 minutes, although no holder had returned.
- **Cause:** the result of a recount was only in memory.
- **Fix:** it is stored beside the alarm, and a start that finds it schedules a recount.
- **Cost:** after a restart, the height returns only with that recount or an audit.
- **Left:** a node that restarts every few minutes never completes its first recount.
- **Tests:** `lowered_saved_height_outlasts_a_restart_until_the_holders_answer`, `checks/regressions/restart_restores_saved_height.py`.
