# `import` restored no damaged header or body

- **Found by:** a model that tested the store and disks.
- **How it showed:** A repeated import exited 1 at a damaged segment, and left a damaged body as it was.
- **Cause:** it compared its records with the stored headers, and trusted the index of the bodies.
- **Fix:** it reads back what it repeats. Headers replace damaged ones once they link to an intact header or the current
  validators have certified them; until then their records wait.
- **Cost:** a repeated import reads the stored headers and raw bodies.
- **Tests:** `repeated_import_restores_damaged_headers_bodies_and_slices`, `fork_does_not_replace_damaged_headers`,
  `checks/regressions/import_cannot_restore.py`.
