# `rebuild` verifies no body after a slice join (open)

- **Found by:** a model tester.
- **How it showed:** a node copied its slices and was stopped. `rebuild` in its directory, without `--output`, logged `rebuilt through
  height 199` and exited 0 after 15 ms and 1 kB. No peer had the sealed bodies, and `history_verified` stayed false. In an empty
  directory the same command exits 3.
- **Cause:** `Monitor::has_reached_goal` waits only for readiness and `missing_slice_count`. A full rebuild also schedules the epochs
  that have a slice and no verified mark, but the status counts them in neither that field nor `remaining_bytes`.
- **Test:** `checks/regressions/rebuild_skips_copied_epochs.py`, an expected failure.
