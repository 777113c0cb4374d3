# A lying seed made joiners keep useless shards

- **Found by:** a model tester, on real processes. The fix of [adopted_shard_stops_rebuilds](adopted_shard_stops_rebuilds.md) had left it.
- **How it showed:** the nearest of three seeds claimed to have pruned the network's certificates, and sent valid shards of its own bundle over 64
  undialable connections. Each joiner kept one shard and fetched no raw certificate. After the old nodes were retired, 10 of 10 certificates were gone.
  Among 205 nodes, another split into bundles and a chosen 40% loss destroyed 42 saved ones.
- **Cause:** over 40% of the connected witnesses counted as proof that the bundle was saved, and that was one of one.
- **Fix:** those that have pruned it must also be 64, dialable and within the address caps. Otherwise the node stores the certificates raw, and
  prunes them by the usual rule.
- **Cost:** a node that decodes a bundle with the help of undialable peers holds it raw until a second survey has shown it saved.
- **Second fix:** 64 dialable subnets, whose addresses a lying seed supplies first, still sufficed. The holders must now also satisfy the
  rule for a prune. The peers that the last draw skipped count as holders if that draw passes the sequential test, so a joiner
  still downloads 96 shards. A first version counted every peer that was not asked yet. Honest peers that connected after the draw then
  completed the count of 65 liars.
- **Its cost:** a joiner stores a bundle raw if it decodes it before it has about 200 witnesses, and prunes it after a second survey. In a
  network that has shrunk below the rule, as after a 40% loss, it keeps all certificates raw, beyond the cap. It cannot tell such a
  network from 120 liars. `certificates_over_the_cap_are_coded_and_survive_a_40_percent_loss` had asserted a shard there.
- **Left:** a draw passes with 64 liars of 96, and the 32 others leave 200 holders only among 232 witnesses. About 140 lying subnets among those
  pass one draw in ten, against the 200 that a prune takes. Asking every peer would close that gap, and triple each joiner's download of shards.
  That was not built. A shard that 0.1.0 has kept in this way stays, until its certificates are posted again.
- **Tests:** `bundle_is_stored_raw_unless_its_dialable_holders_suffice_to_save_it`, `bundle_that_only_the_first_64_witnesses_have_pruned_is_stored_raw`,
  `asked_witnesses_without_a_shard_do_not_count_as_holders`, `witnesses_that_connect_after_the_liars_were_drawn_do_not_count_as_holders`, and
  `lying_seed_replaces_certificates.py` and `lying_seed_splits_shards.py` in `checks/regressions/`.
  `bundle_is_stored_raw_if_a_conclusive_sample_of_too_few_holders_has_pruned_it` is an expected failure.
- **Closed:** a joiner stores each bundle raw, and keeps only a shard after the proof for a prune. An audit replaces a shard that an earlier release took from liars (`shard_that_an_earlier_release_took_from_liars_is_replaced`). Design: [certificate-shards](../certificate-shards.md).
