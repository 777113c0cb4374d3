# A failed signer command omits the `archived` statement

- **Found by:** a model that tested joins, on fbac5cc6.
- **How it showed:** after one failed call of `--signer-command`, every volunteer stored all history.
- **Cause:** the signer recorded the epochs as declared when only the identified keys had signed. Retractions had the same mistake, and also skipped a
  key once another had retracted.
- **Fix:** declarations and retractions count as done only once every key is identified, and each key retracts by itself. The node also [waits for the
  declaration](slow_signer_fills_volunteers.md).
- **Test:** `node_starts_only_once_a_failed_signer_command_has_declared_the_archive` in `crates/node/tests/node/archive.rs`, and the script.
