# Another `--validator-height` destroyed acknowledged signatures

- **Found by:** a model that tested the store and disks.
- **How it showed:** Three equal signatures of four made no quorum, because the fourth validator had signed another
  height in between.
- **Cause:** an epoch had one draft file, and any submission replaced it. So did a submission while that file was
  unreadable.
- **Fix:** each commitment has its own file, `<epoch>.draft.<n>`. Refusing the second commitment was rejected: one
  validator could then veto the others, and retired validators could block their successors.
- **Cost:** a validator can open eight drafts of an epoch; a ninth gets a 400. Earlier releases read only the first
  draft.
- **Tests:** `signatures_of_other_manifests_do_not_displace_a_draft`,
  `draft_replaces_neither_another_commitment_nor_an_unreadable_file`, `checks/regressions/draft_overwritten.py`.
