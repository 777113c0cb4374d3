# `verify --archive` accepted random certificate shards

- **Found by:** a model that tested joins; it wrote none of the code.
- **How it showed:** the thief of the manifest key signed the root of random shards, and 205 honest volunteers copied them. The command
  exited 0, and after the archive's deletion the blocks of that interval got 503.
- **Cause:** the check counted the holders of a root and took the heights that the shards claimed. Only a prune decoded the bundle.
- **Fix:** a group of shards counts only once this check has decoded it, and the headers have verified all of its certificates. The job names
  the valid roots, since a false bundle that the keys have signed has no liar, and an empty result proves nothing.
- **The last interval.** A live network's bundle of the interval in which the archive ends has later certificates too. Checking only the
  archive's own would not do: a reader rejects a bundle with any false certificate. So if that interval stays unproven, the command syncs the
  later headers from the peers, and checks it again.
- **Cost:** one decoding for each coded interval, of shards that were downloaded before too. A certificate that equals the archive's is not
  verified again. The last interval can add one `--timeout-s`, and a second on a chain that has halted.
- **Tests:** `archived_certificate_is_saved_only_in_a_bundle_that_has_been_verified`; `checks/regressions/verify_accepts_false_shards.py`.
