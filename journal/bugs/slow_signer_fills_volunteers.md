# A slow signer command makes volunteers store all history

- **Found by:** a model that tested joins, on fbac5cc6.
- **How it showed:** with 4 s for a signature, volunteers that were already dialing the archive stored every epoch raw.
- **Cause:** the node offered its epochs while its signer thread had yet to sign them as archived.
- **Fix:** `signer/archived.rs` signs the declaration before the node listens, and retries with a warning. It skips the wait if the epochs are
  attested or saved, or as many keys as the node has have signed them, so a restart works with an offline key.
- **Test:** `node_starts_only_once_a_failed_signer_command_has_declared_the_archive` in `crates/node/tests/node/archive.rs`, and the script.
- **Cost:** the first start, and one with further epochs, has no listener, and its API answers 503, until the command works. 14 TB take about 320 signatures of each
  key.
- **Rejected:** listening, and withholding the offers until the statement is signed. A connected volunteer would learn of both at once, and could
  store a body before it has fetched the statement. Released volunteers would need a fix too.
