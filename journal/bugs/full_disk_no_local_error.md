# A full disk refused every POST without a `local_error`

- **Found by:** a model that tested the operator's tools.
- **How it showed:** Every POST got a 503, with no log line and no alert.
- **Cause:** the API returned the error only to its client.
- **Fix:** a failure to buffer a request, to store blocks or to store signatures is reported as a local fault. The report lasts
  until a POST of blocks succeeds, or the disk has room for twice the request and takes a small file.
- **Failed attempt:** the first fix kept it for 5 s, like a failed job, so the alert's 5 minutes never passed between retries.
- **Cost:** one small write each second while that write fails. `size_limit_refusal_forgotten.md` covers quotas.
- **Tests:** `post_that_the_disk_refuses_is_reported_as_a_local_error`,
  `checks/regressions/full_disk_no_local_error.py`, `refused_write_is_reported_until_the_disk_could_take_it`,
  `checks/regressions/refused_post_forgotten.py`.
