# A full disk refused every POST without a `local_error`

- **Found by:** a model that tested the operator's tools.
- **How it showed:** Every POST got a 503, with no log line and no alert.
- **Cause:** the API returned the error only to its client.
- **Fix:** a failure to buffer a request, to store blocks or to store signatures is reported as a local fault.
- **Cost:** like other failed jobs, the report lasts 5 s after the last failure.
- **Tests:** `post_that_the_disk_refuses_is_reported_as_a_local_error`,
  `checks/regressions/full_disk_no_local_error.py`.
