# The first `import` after an upgrade marks no copied epoch as verified

- **Found by:** a model tester.
- **How it showed:** ddf3207 made a slice join. After the upgrade, `import` of the archive logged `2 epochs encoded` and exited 0, and
  `history_verification` stayed `manifests`. A second `import` made it `bodies`.
- **Cause:** each slice of an earlier release is unchecked. `store_slice` returns once `Store::confirm_slice` finds it equal to the new
  encoding, which is before it calls `mark_epochs_verified`.
- **Fix:** it also marks a confirmed slice. A slice that has the mark already still needs no write, and so no disk space.
- **Tests:** `import_marks_the_equal_slices_of_an_earlier_release_as_verified`, and
  `checks/regressions/upgraded_import_omits_verified_marks.py`.
