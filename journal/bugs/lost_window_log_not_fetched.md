# A lost log of the raw window was not fetched

- **Found by:** a model that tested the raw window.
- **How it showed:** `local_error` stayed after the loss of the newest sealed log, although three peers had it in their windows.
- **Cause, fix and cost:** those of [a copy during a prune](copy_during_prune_stays_damaged.md).
- **Tests:** `lost_log_is_fetched_from_a_peer_that_has_it_raw`, `checks/regressions/lost_window_log_not_fetched.py`.
