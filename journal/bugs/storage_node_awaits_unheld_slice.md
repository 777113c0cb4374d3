# A storage node waited for a copy that nobody would make

- **Found by:** a model that followed the manual ([its run](../manual-details.md#what-the-run-found)).
- **How it showed:** a joiner whose id nobody held rebuilt two epochs, was ready, and still lacked the newest after 6 minutes.
- **Cause:** a storage node waits up to 10 minutes for a copy of its newest slice. The wait began when the node learned of the epoch, and ignored that
  the older slices had no holder either.
- **Fix:** the wait counts from the seal, which the number of later blocks dates. It ends once the node rebuilds an epoch older than the two newest.
- **Rejected:** ending it after any failed search. Just after a seal, the other storage nodes of the id are waiting too, and all would download the epoch.
- **Cost:** such a joiner may download one epoch that it could have copied. At later seals it waits as before, since a holder may have joined.
- **Tests:** `storage_node_whose_id_nobody_holds_does_not_wait_for_a_copy_of_the_newest_slice`, `storage_node_waits_for_a_copy_only_from_the_seal_on`.
