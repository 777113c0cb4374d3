# One delivery counts a holder for epochs that it withholds

- **Found by:** a model that tested the fix of [verify_counts_stalling_holders](verify_counts_stalling_holders.md); it wrote none of the code.
- **How it showed:** 150 holders were honest, and 65 answered every sample, served epoch 0 and refused the droplets of epoch 1. Both forms of
  `verify` exited 0, and a node pruned epoch 1. Nothing was lost, since the liars were within the 40%. Release 0.3.0 has it too.
- **Cause:** one whole droplet counts for all epochs, and it is asked for the first epoch under challenge.
- **Fix, for `verify --archive`:** a holder counts for an epoch only with a droplet of that epoch. So that a slow link finishes a challenge within its 10 minutes, only as many
  epochs are challenged at once as need 128 MiB of droplets: 2 by default. A check does not resume one of an earlier version.
- **Cost:** the check downloads 20 to 26% of the archive, about 3 TB for 14 TB, which the dialable holders upload. That takes 7 hours at 1 Gbit/s, by calculation.
  With small epochs it is [a fifth slower](../verify-network.md).
- **Still open** for prunes and `verify --network`:

  | Option, by argument | Why not |
  | --- | --- |
  | A droplet for each epoch | A prune of a raw window would download 20 to 26% of it instead of 2%, on the holders' uplinks. `verify --network` would download 53 MB an epoch instead of 0.5. |
  | A random epoch for each holder | With 2 epochs it catches half of the liars, and would pass the script. With 32 it catches 3%, and each epoch is read again for each full buffer of droplets. |
  | A droplet for each epoch of which any holder has refused one | A few liars can then impose the first cost. |

  Nothing cheaper than the first option is complete. A holder that is never asked for a droplet of some epoch answers exactly like one that refuses those, so each pair of holder and epoch needs
  a request; a liar can also stall before the last byte, so it needs the whole response. With 40,000 nodes of which 13% are dialable, 53 MB for each node and epoch are 4.9 Mbit/s on each
  dialable uplink, more than the chain's 3.2, which would cost readiness. And it would prevent no loss: a liar that serves every request until the deletion passes any test, and can then withhold
  the same droplets. So the loss bound counts all of these toward the 40%.
- **Tests:** `holders_that_withhold_the_droplets_of_one_epoch_do_not_release_it_from_an_archive`. `checks/regressions/one_delivery_covers_withheld_epoch.py` is
  expected to fail for the other two verdicts; its `verify --archive` exits 3.
