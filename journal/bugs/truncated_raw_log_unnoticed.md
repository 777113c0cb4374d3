# The truncated log of a sealed epoch was not noticed at the start

- **Found by:** a model that checked the promises on processes.
- **How it showed:** a lone node with three raw epochs restarted with one log truncated. It was ready, had no `local_error`, and its
  `next_height` skipped the lost bodies until a read or the scrub reached them.
- **Cause:** an open trusted the marker of a complete log, so that its cost does not grow with the raw epochs.
- **Fix:** the marker counts only if the file is exactly as long as one frame for each body. The listing already has that length, so an intact
  directory costs no further read. A log with superseded frames or a second generation is scanned at each start.
- **Rejected:** comparing with the synced length in the file's header, which opens every log.
- **Test:** `open_reports_the_truncated_log_of_a_sealed_epoch_and_scans_no_whole_one`.
