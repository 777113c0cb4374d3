# Shards for a height above the tip set a local error

**Found by** a model that tested liars.

**Symptom.** A well-formed bundle with a height that did not exist yet set `local_error`. No waiting time is charged during
a local error, so the false claim stopped the output.

**Cause.** The store's error for an unknown height was classified as a local fault.

**Fix.** A survey does not decode such a bundle, and the executor ignores one. Its senders are not banned, since they may be
ahead of the node.

**Cost.** None.

**Tests.** `bundle_with_a_height_above_the_tip_is_neither_a_lie_nor_a_local_error` and
`checks/regressions/shard_beyond_tip.py`.
