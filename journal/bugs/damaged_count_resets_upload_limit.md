# A flipped bit reset the monthly upload count

- **Found by:** a model that tested the monthly limit.
- **How it showed:** after damage to `blobs/uploads`, the node uploaded 37 MB against a limit of 20.
- **Cause:** the copy was written only while it was missing or the disk was full, so it had the count of the first start.
- **Fix:** each save writes both.
- **Cost:** one more small write for each save.
- **Tests:** `damaged_blob_loses_no_upload`, `checks/regressions/damaged_count_resets_upload_limit.py`.
