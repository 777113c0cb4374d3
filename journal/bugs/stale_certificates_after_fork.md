# Certificates of another branch were returned

- **Found by:** a model that tested the store and disks.
- **How it showed:** as `stale_bodies_after_fork.md`, with late certificates. A newcomer banned the node.
- **Cause:** a certificate file is durable at once, and so outlived unsynced headers.
- **Fix:**
  - Before new headers are stored, the certificates held for their heights are verified. The first that fails is
    removed durably, with all later ones of its interval and their shards.
  - A shard cannot be verified alone. Before it is adopted or kept, its headers are synced and `blobs/bundle-ids-<page>`
    records its last block id. It is removed if another block gets that height.
  - A file that an earlier release wrote, or that was unreadable, is verified before its first use. `blobs/holding-details`
    lists the verified intervals, and `verify` reports a file that fails.
- **Cost:** after the upgrade a node verifies each raw certificate once, one interval at a time, which slows the first
  read of that interval. Each adopted or pruned bundle takes one more small write and 36 bytes. A shard of an earlier release has no
  recorded id; see `stale_slice_after_fork.md`.
- **Tests:** `surviving_certificates_are_kept_only_if_they_match_the_new_headers`,
  `shard_does_not_outlive_its_headers_after_a_kill`, `shards_beyond_a_lost_tip_are_kept_only_for_the_same_blocks`,
  `certificates_that_an_earlier_release_kept_from_another_branch_are_not_returned`,
  `checks/regressions/stale_certificates_after_fork.py`.
