# `verify` reported a damaged `blobs/assigned-slice-id` forever

- **Found by:** a model that tested the fix of `stored_slice_id_ignored`, which caused it. No release has it.
- **How it showed:** After damage to that file, `verify` exited 1, also after `--drop-damaged` and another `import`.
- **Cause:** Once a slice was stored, nothing read or wrote the file.
- **Fix:** A node or an import replaces it at its start if its bytes are proven wrong.
- **Cost:** one small read at each start.
- **Test:** `damaged_record_of_the_assigned_slice_id_is_replaced`.
