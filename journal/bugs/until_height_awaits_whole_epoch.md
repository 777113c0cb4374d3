# A rebuild with `--until-height` failed for a later block

- **Found by:** a model tester, on real processes.
- **How it showed:** `rebuild --until-height 699` had written all its blocks, and exited 3 for the missing height 700. The only source had the headers
  that sealed that epoch, but not its last bodies.
- **Cause:** the goal included the slice of that epoch, which needs all of its blocks.
- **Fix:** after 10 s without progress, or at the timeout, the goal allows one missing slice, if later blocks are missing and there is no local fault.
- **Cost:** the directory then lacks that slice, which its next start fetches.
- **Tests:** `until_height_waits_a_bounded_time_for_a_slice_that_needs_later_blocks`, `checks/regressions/until_height_awaits_whole_epoch.py`.
