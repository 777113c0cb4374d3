# A damaged count ends the loss of certificates early (open)

- **Found by:** a model tester of the fix of [presumed_loss_never_ends](presumed_loss_never_ends.md). On a wholly certified chain, that fix caused it.
- **How it showed:** a certificate file of 43f87ef was truncated, and a flipped bit changed its count from 255 to 191. After the upgrade,
  a POST of 100 blocks moved `next_height` to the tip. The node returned 58 blocks without their certificates, and had no `local_error`.
- **Cause:** the count has no checksum of its own. `count_file_heights` accepts any count that is not below the number of intact entries, and
  `infer_lost_certificates` then ignores a wholly certified neighbor.
- **Test:** `checks/regressions/damaged_count_ends_loss.py`, an expected failure.
