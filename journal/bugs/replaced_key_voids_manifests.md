# Replacing one of three keys voids every old manifest

- **Found by:** a model that tested joins, on fbac5cc6.
- **How it showed:** with keys set up by the manual, a replacement removed every manifest of the archive, with no alarm. Each join then downloaded all
  history.
- **Cause:** the manual gave the archive only a threshold of keys, and replaced a key in one step.
- **Fix:** the archive gets every key, and a replacement adds the new key before it removes the old one. `unspared_manifest_count` shows beforehand
  how many manifests a removal can void. `manifest_key_alarm` counts those that a removal has voided, until they are signed again or the key returns.
- **Test:** `status_shows_the_manifests_that_a_removed_key_voids_before_and_after_its_removal` in `crates/node/tests/node/manifest_keys.rs`.
- **Rejected:** letting the other keys countersign attested manifests, which would spread a threshold's forgery to them. Letting them verify all
  history by default, which downloads 14 TB for each.
