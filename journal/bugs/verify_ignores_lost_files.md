# `verify` passed with files missing

- **Found by:** a model that tested the operator's tools.
- **How it showed:** it said "intact" without `headers/`, the tip, a raw log or a certificate file.
- **Cause:** it read only what the store listed as held.
- **Fix:** the report also has the lost tip, bodies and certificates that the status reports. `blobs/holding-details` lists the
  heights of each raw epoch that the node never held, and those do not count as lost with their log.
- **Failed attempt:** the first fix reported every missing body of a log that had been unreadable, and two tests in
  `media_errors.rs` were changed to accept that. They are now as in ddf3207 again.
- **Cost:** one more small write in each sync that finds other gaps than the last. After a crash, the heights since the last
  sync still count as lost with their log, since the node may have held them.
- **Tests:** `integrity_check_reports_each_file_that_is_lost`, `deleted_log_loses_only_the_bodies_that_it_held`,
  `transient_error_on_any_file_loses_nothing`, `permanent_read_error_on_any_file_is_repaired`,
  `checks/regressions/verify_ignores_lost_files.py`.
