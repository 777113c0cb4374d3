# A fifth bundle hid an interval's first certificates

**Found by** a model that tested the clients and one that tested durability.

**Symptom.** After four late batches of certificates for one interval, its first batch was unreadable on every node. Reads
gave 503, and no newcomer got past it.

**Cause.** Each batch over the cap becomes a bundle. A node stored any number of shards, newest first, but a reader used
only the first four of a response, and a joiner adopted at most four.

**Fix.**

- Readers and joiners use every shard. Directories that have five or more bundles therefore need no migration.
- If more than four bundles are saved and most witnesses still hold one of them raw, a node does not prune. It decodes the
  others, stores them raw and encodes one merged bundle. The old shards stay until that is saved.
- A response lists the shards of pruned heights first, so the four that an earlier release uses cover them.
- A response never exceeds the payload limit, for which a client closes the connection. If the shards do not fit, it has a
  random selection.

**Cost.** During a merge, a node holds all certificates of the interval raw. Where most nodes run an earlier release, or
have pruned a fifth bundle already, nothing is merged until the next batch, and only upgraded nodes read every bundle.

**Tests.** `every_bundle_of_an_interval_is_served_and_reported`,
`first_four_shards_cover_every_pruned_height_before_during_and_after_a_merge`,
`fifth_bundle_of_an_interval_is_merged_with_the_others_before_it_is_pruned`,
`shards_of_any_number_of_bundles_stay_until_a_merged_one_is_saved` and `checks/regressions/fifth_certificate_bundle.py`.
