# A shard of a checkpoint's certificate made blocks unavailable

- **Found by:** a model tester, on real processes.
- **How it showed:** a [lying seed](lying_seed_replaces_certificates.md) gave 10 of 16 nodes a shard of the certificate of height 0, and left.
  `rebuild` then exited 3 at height 1, and a read of that block gave 503.
- **Cause:** those nodes claimed that height. Its certificate is part of the header chain, so no other node's weight ever met the claim.
- **Fix:** a node keeps no shard of a bundle with a checkpoint or a handover, and stores its other certificates raw.
- **Cost:** each adoption reads the interval's headers once more.
- **Left:** a directory in which 0.1.0 has stored such a shard keeps claiming it.
- **Tests:** `bundle_with_a_checkpoint_or_a_handover_is_adopted_raw`, `checks/regressions/checkpoint_shard_blocks_newcomers.py`.
  `stored_shard_of_a_checkpoint_is_not_claimed` is an expected failure.

Closed by the [certificate schedule](../certificate-schedule.md): no claim delays a block that needs no certificate.
- **Closed:** no summary lists a checkpoint as coded, and no block waits for a claim. Design: [certificate-shards](../certificate-shards.md).
