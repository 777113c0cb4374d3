# `unspared_manifest_count` takes a false digest for a spare signature

- **Found by:** a model that tested the fix of [replaced_key_voids_manifests](replaced_key_voids_manifests.md), which added the field.
- **How it showed:** a stolen third key signed zeros, the count fell to 0, and the removal of an honest key then voided the manifests.
- **Cause:** the count used the indices that each key had signed, whatever their digests.
- **Fix:** the index counts the signers of the attested digest whenever it recounts a page.
- **Test:** `only_the_attested_digest_counts_as_a_spare_signature` in `crates/code`, and the script.
- **Cost:** none.
