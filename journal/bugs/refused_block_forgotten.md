# `local_error` ended while a POST of one block was still refused

- **Found by:** a model that tested the fixes of the store.
- **How it showed:** the raw log had reached a limit on file size, or `raw/` was a full volume of its own.
- **Cause:** the probe of `size_limit_refusal_forgotten.md` was a new file in `blobs/`.
- **Fix:** each subdirectory gets a probe. That of `raw/` allocates the request's bytes at the length of the newest log.
- **Cost:** up to four small writes a second while the report lasts.
- **Tests:** `refused_write_is_reported_while_the_raw_log_cannot_grow`, `checks/regressions/refused_block_forgotten.py`.
