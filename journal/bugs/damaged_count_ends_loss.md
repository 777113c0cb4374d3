# A damaged count ends the loss of certificates early

- **Found by:** a model tester of the fix of [presumed_loss_never_ends](presumed_loss_never_ends.md). On a wholly certified chain, that fix caused it.
- **How it showed:** a certificate file of 43f87ef was truncated, and a flipped bit changed its count from 255 to 191. After the upgrade,
  a POST of 100 blocks moved `next_height` to the tip. The node returned 58 blocks without their certificates, and had no `local_error`.
- **Cause:** the count has no checksum of its own. `count_file_heights` accepts any count that is not below the number of intact entries, and
  `infer_lost_certificates` then ignores a wholly certified neighbor.
- **Failed attempt:** checking the count against the record length, which has a checksum. That length includes shards, so the check
  refused intact counts.
- **Fix:** beside a wholly certified neighbor, the count ends the loss only if the file is whole and all its entries but one are intact.
- **Cost:** after larger damage, a block that never had a certificate is withheld again until it is posted. The truncation case of
  `stored_count_ends_the_loss_of_a_damaged_file_beside_a_wholly_certified_interval` became an expected failure.
- **Tests:** `damaged_count_does_not_end_the_loss_of_a_truncated_file`, and `checks/regressions/damaged_count_ends_loss.py`.
