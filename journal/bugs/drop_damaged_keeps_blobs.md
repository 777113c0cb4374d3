# `verify --drop-damaged` left damaged blobs

- **Found by:** a model that tested the fixes of `import`, by damaging random files.
- **How it showed:** a damaged `blobs/epoch-ids-0` remained after `verify --drop-damaged`, and after another `import`.
- **Cause:** the check only read each blob, and a blob was replaced only by its next write.
- **Fix:** the check of a writable store removes a blob whose bytes are proven wrong. Every reader already treats a damaged
  blob like a missing one. An unreadable blob stays. Each open also writes a damaged page of epoch ids again.
- **Cost:** none.
- **Test:** `integrity_check_of_a_writable_store_removes_damaged_blobs_and_keeps_unreadable_ones`.
