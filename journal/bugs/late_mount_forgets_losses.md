# The move to an empty volume ended the report of earlier losses

- **Found by:** a model that tested the clients and the library.
- **How it showed:** a node reported a lost certificate file or a lost tip. After a mount, it returned a block without its certificate, or
  404 for confirmed blocks, and had no `local_error`.
- **Cause:** the fix in `late_mount_hides_blocks.md` recorded only what the hidden directory still held.
- **Fix:** the mounted directory takes over the lost tip, bodies and certificates before the copy.
- **Cost:** none.
- **Tests:** `losses_of_a_hidden_directory_stay_reported`, `checks/regressions/late_mount_forgets_losses.py`.
