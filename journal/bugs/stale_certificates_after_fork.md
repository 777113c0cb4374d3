# Certificates of another branch were returned

- **Found by:** a model that tested the store and disks.
- **How it showed:** as `stale_bodies_after_fork.md`, with late certificates. A newcomer banned the node.
- **Cause:** a certificate file is durable at once, and so outlived unsynced headers.
- **Fix:** before new headers are stored, the certificates held for their heights are verified. The first that fails is
  removed durably, with all later ones of its interval and their shards. A shard cannot be verified alone, so its
  headers are synced before it is adopted or kept.
- **Cost:** signature checks of the certificates that outlived their headers. Not covered: shards without raw
  certificates whose synced headers are damaged later, and stale certificates that an earlier release has already put
  under new headers.
- **Tests:** `surviving_certificates_are_kept_only_if_they_match_the_new_headers`,
  `shard_does_not_outlive_its_headers_after_a_kill`,
  `checks/regressions/stale_certificates_after_fork.py`.
