# History stayed unverified after an import had verified it

- **Found by:** a model tester.
- **How it showed:** after damage to `state`, a repeated `import` verified every body, and `history_verification` stayed `incomplete`.
- **Cause:** the import marked an epoch only when it stored its slice, and skipped each epoch that had one.
- **Fix:** it encodes each whole epoch that lacks the mark. Only marking it would vouch for a slice that was never compared with the bodies.
- **Cost:** such an epoch, also one whose slice was copied, is encoded and written once more.
- **Tests:** `repeated_import_restores_the_verified_marks_of_whole_epochs`, `checks/regressions/import_omits_verified_marks.py`.
