# `import` kept a damaged slice

- **Found by:** a model that tested the operator's tools.
- **How it showed:** A repeated import exited 0, and `verify` then exited 1.
- **Cause:** a slice counted as held if the listing had its file.
- **Fix:** the slice is read back, and encoded again if it is damaged.
- **Cost:** a repeated import reads each slice.
- **Tests:** `repeated_import_restores_damaged_headers_bodies_and_slices`,
  `checks/regressions/import_skips_damaged_slice.py`.
