# The status claimed manifests in a network without any

- **Found by:** a model that tested the store and disks.
- **How it showed:** After damage to `state`, `history_verification` was `manifests`.
- **Cause:** every slice without a verified mark counted as copied.
- **Fix:** an epoch counts as copied only while its manifest is held. Otherwise the value is `incomplete`.
- **Cost:** none.
- **Tests:** `slices_without_marks_or_manifests_do_not_count_as_copied`,
  `checks/regressions/lost_state_claims_manifests.py`.
