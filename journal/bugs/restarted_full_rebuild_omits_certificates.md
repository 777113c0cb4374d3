# A restarted full rebuild omitted certificates

- **Found by:** a model that tested the first fix of [follower_waits_for_retired_seeds](follower_waits_for_retired_seeds.md),
  which caused it. No release has it.
- **How it showed:** `node --full-rebuild --output` restarted with 10 of 600 blocks while the three of five seeds that held the
  certificates were down for 40 s. Its output lacked 587 certificates, and it was ready and `history_verified`.
- **Cause:** the exemption of a restarted follower from waiting for unreached seeds ignored `--full-rebuild`.
- **Fix:** it applies only to a `node` without that flag.
- **Cost:** with the flag, a node waits for as long as most of its seeds are gone.
- **Tests:** `restarted_follower_outlives_most_of_its_seeds_unlike_a_rebuild`,
  `checks/regressions/restarted_full_rebuild_omits_certificates.py`.
