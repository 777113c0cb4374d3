# An old mark let a joiner discard its provisional slices

- **Found by:** a model that read [each verdict that permits a deletion](../deletion-verdicts.md). It was shown in a protocol test only.
- **How it showed:** a joiner whose id had lost all holders deleted its copies, although only 4 of the 6 required slices were left.
- **Cause:** any stored mark or earlier estimate counted, and neither expires. Holders fail most often when a network shrinks.
- **Fix:** the discard needs the estimate of the latest audit, which must have ended within 10 minutes.
- **Cost:** a joiner that has marks now runs one audit, a third of an epoch, before it draws another id. Most had none, and did so before.
- **Tests:** `provisional_slices_are_discarded_only_if_a_recent_audit_finds_their_epochs_saved`, which replaces the half of an earlier test that
  expected a discard on a stored mark; `provisional_slices_are_not_discarded_without_an_audit`.
