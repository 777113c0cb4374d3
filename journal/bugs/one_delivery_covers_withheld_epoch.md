# One delivery counts a holder for epochs that it withholds

- **Found by:** a model that tested the fix of [verify_counts_stalling_holders](verify_counts_stalling_holders.md); it wrote none of the code.
- **How it showed:** 150 holders were honest, and 65 answered every sample, served epoch 0 and refused the droplets of epoch 1. Both forms of
  `verify` exited 0, and a node pruned epoch 1. Nothing was lost, since the liars were within the 40%. Release 0.3.0 has it too.
- **Cause:** one whole droplet counts for all epochs, and it is asked for the first epoch under challenge.
- **Still open:** no fix was tried. A droplet for each epoch would close it, for 20 to 26% of history in every check and prune. A random epoch for
  each holder would catch only those that withhold many.
- **Test:** `checks/regressions/one_delivery_covers_withheld_epoch.py`, which is expected to fail.
