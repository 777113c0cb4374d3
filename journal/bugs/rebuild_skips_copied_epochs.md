# `rebuild` verifies no body after a slice join

- **Found by:** a model tester.
- **How it showed:** a node copied its slices and was stopped. `rebuild` in its directory, without `--output`, logged `rebuilt through
  height 199` and exited 0 after 15 ms and 1 kB. No peer had the sealed bodies, and `history_verified` stayed false. In an empty
  directory the same command exits 3.
- **Cause:** `Monitor::has_reached_goal` waits only for readiness and `missing_slice_count`. A full rebuild also schedules the epochs
  that have a slice and no verified mark, but the status counts them in neither that field nor `remaining_bytes`.
- **Fix:** one function lists those epochs, both for the fetch and for the status. `rebuild` waits for them, and `remaining_bytes`
  includes them. With `--until-height` it lists only the epochs of the requested heights.
- **Cost:** such a `rebuild` downloads all history that the directory has not verified, also with `--from-height`.
- **Tests:** `rebuild_waits_for_the_bodies_of_copied_epochs`, `a_full_rebuild_reports_the_copied_epochs_that_it_has_yet_to_verify`,
  and `checks/regressions/rebuild_skips_copied_epochs.py`.
