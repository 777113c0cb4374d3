# `import` exited 0 for false bodies that it skipped

- **Found by:** a model that tested the operator's tools.
- **How it showed:** A flipped bit passed in an epoch whose slice was held, and in the overlap of two files.
- **Cause:** only the bodies that were stored or encoded were read.
- **Fix:** every copy of a certified block is verified.
- **Cost:** a repeated import reads and hashes its whole input again. Overlaps are verified on one thread.
- **Tests:** `false_body_is_refused_in_a_held_epoch_and_in_each_copy_of_a_block`,
  `checks/regressions/import_skips_bodies.py`.
