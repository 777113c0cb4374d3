# `rebuild` exited 0 over a decayed block

- **Found by:** the authors, who listed it as a limit in `output-resume.md`.
- **How it showed:** a bit flipped without a change of the file times, in a file that takes over 3 s to verify. `rebuild`
  exited 0.
- **Cause:** a start verified an unchanged file for only 3 s.
- **Fix:** `rebuild` sets `NodeConfig::verifies_whole_output`, and scans from the first record. The scan reports its
  progress, so a long one does not reach the stall timeout. `node` calls no file complete, and keeps the 3 s and the scrub.
- **Rejected:** tying it to `--full-rebuild`, since such a follower would append nothing for hours after each restart.
- **Cost:** each `rebuild` on an existing file reads all of it: about 4 h for 14 TB at 1 GB/s. Small certified blocks are
  bound by their signatures instead.
- **Tests:** `whole_scan_verifies_the_records_before_the_checkpoint`, `checks/regressions/decayed_output_exit_zero.py`.
