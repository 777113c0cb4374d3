# `verify` passed with files missing

- **Found by:** a model that tested the operator's tools.
- **How it showed:** it said "intact" without `headers/`, the tip, a raw log or a certificate file.
- **Cause:** it read only what the store listed as held.
- **Fix:** the report also has the lost tip, bodies and certificates that the status reports.
- **Cost:** `verify` shares the presumptions of the status: every missing body of a log that was unreadable counts as
  lost, until it is fetched.
- **Tests:** `integrity_check_reports_each_file_that_is_lost`, `checks/regressions/verify_ignores_lost_files.py`.
