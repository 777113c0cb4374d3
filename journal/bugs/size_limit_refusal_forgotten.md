# A quota ended the report of a refused POST

- **Found by:** the authors, as a limit of the fix in `full_disk_no_local_error.md`.
- **How it showed:** under a limit on file size, a POST got 503, and `local_error` was empty again 5 s later.
- **Cause:** the report ended once the disk had free space and took 4 KiB. Neither shows a quota or such a limit.
- **Fix:** the probe also allocates twice the request with `fallocate`, and frees it.
- **Cost:** one allocation a second while it fails, which can briefly take the rest of a quota. A file system without `fallocate` is probed as before.
- **Tests:** `refused_write_is_reported_while_a_quota_admits_only_small_files`,
  `checks/regressions/size_limit_refusal_forgotten.py`.
