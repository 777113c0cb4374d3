# A peer could undo a prune of certificates

- **Found by:** a model that read the code. A test of the response's verifier reproduced it; it was not run on processes.
- **How it showed:** a response with the valid certificate of a pruned height, which the request did not name, was stored raw.
- **Cause:** the verifier ignored the requested heights. A peer that claimed one further certificate could so put an interval over
  the storage cap again, and was credited for it.
- **Fix:** a pruned height is stored only if it was requested, as it is for a read whose shards are missing.
- **Cost:** none. An honest peer sends only requested heights.
- **Test:** `pruned_certificate_is_stored_again_only_on_request`.
