# A node ignored the slice id that `import` had stored

- **Found by:** a model that tested the operator's tools.
- **How it showed:** After `import --slice-id 17` of less than an epoch, `node` drew another id.
- **Cause:** a stored id was provisional until the first slice, and nothing recorded that the operator had chosen it.
- **Fix:** `blobs/assigned-slice-id` records that.
- **Cost:** one small file, which earlier releases ignore.
- **Tests:** `assigned_slice_id_is_kept_before_the_first_slice`, `checks/regressions/stored_slice_id_ignored.py`.
