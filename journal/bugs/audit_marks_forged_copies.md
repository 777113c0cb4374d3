# An audit raised `saved_height` over forged copies

- **Found by:** a model that read [each verdict that permits a deletion](../deletion-verdicts.md). It was shown in a protocol test only.
- **How it showed:** an importer marked an epoch as saved, although six of its ten holders had copies whose hashes were false.
- **Cause:** an audit verifies one sparse droplet of each holder. A stolen manifest key can forge only the others, and a ledger deletes blocks by `saved_height`.
- **Fix:** an audit marks its epoch only if the holders that encoded their slices suffice. Otherwise it records in memory that the epoch needs no
  further early audit. Estimates and the coverage verdict still count copies.
- **Rejected:** hashing the copies, which needs the whole epoch and so four times an audit's download.
- **Cost:** where most holders are copiers, `saved_height` stays null on a node that never had the bodies. It did so before for a history of over 16 epochs.
  Such a node repeats its early audits after each start, and after a restart begins to repair only once it has an estimate or meets a peer's repair droplets.
- **Test:** `an_audit_marks_no_epoch_that_only_copies_save_and_is_not_repeated`.
