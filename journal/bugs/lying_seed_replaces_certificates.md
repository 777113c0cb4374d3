# A lying seed made joiners keep useless shards

- **Found by:** a model tester, on real processes. The fix of [adopted_shard_stops_rebuilds](adopted_shard_stops_rebuilds.md) had left it.
- **How it showed:** the nearest of three seeds claimed to have pruned the network's certificates, and sent valid shards of its own bundle over 64
  undialable connections. Each joiner kept one shard and fetched no raw certificate. After the old nodes were retired, 10 of 10 certificates were gone.
  Among 205 nodes, another split into bundles and a chosen 40% loss destroyed 42 saved ones.
- **Cause:** over 40% of the connected witnesses counted as proof that the bundle was saved, and that was one of one.
- **Fix:** those that have pruned it must also be 64, dialable and within the address caps. Otherwise the node stores the certificates raw, and
  prunes them by the usual rule.
- **Cost:** a node that decodes a bundle with the help of undialable peers holds it raw until a second survey has shown it saved.
- **Left:** liars with 64 dialable subnets, whose addresses a lying seed supplies first. Demanding the whole proof for a prune would raise that
  to 200, but triple each joiner's download of shards, and leave it with all certificates raw after a 40% loss. That was not built.
  A shard that 0.1.0 has kept in this way stays, until its certificates are posted again.
- **Tests:** `bundle_is_stored_raw_unless_64_dialable_subnets_have_pruned_it`, and `lying_seed_replaces_certificates.py` and
  `lying_seed_splits_shards.py` in `checks/regressions/`. `bundle_that_only_the_first_64_witnesses_have_pruned_is_stored_raw` is an expected failure.
