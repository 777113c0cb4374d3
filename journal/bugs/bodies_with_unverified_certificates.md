# `history_verification` reads `bodies` with unchecked certificates

- **Found by:** a model that tested joins, on fbac5cc6.
- **How it showed:** after `--join rebuild` on a copied directory, the status read `bodies` with 1,020 copied certificates.
- **Cause:** `protocol/report.rs` looked only at copied slices.
- **Fix:** it reads `manifests` while any certificate shard is an unverified copy. Such a shard is verified once peers hold enough others to decode
  its bundle.
- **Test:** `history_is_not_reported_as_verified_while_a_certificate_shard_is_a_copy` in `crates/node/tests/node/archive.rs`, and the script.
