# One delivery counts a holder for epochs that it withholds

- **Found by:** a model that tested the fix of [verify_counts_stalling_holders](verify_counts_stalling_holders.md); it wrote none of the code.
- **How it showed:** 150 holders were honest, and 65 answered every sample, served epoch 0 and refused the droplets of epoch 1. Both forms of
  `verify` exited 0, and a node pruned epoch 1. Nothing was lost, since the liars were within the 40%. Release 0.3.0 has it too.
- **Cause:** one whole droplet counts for all epochs, and it is asked for the first epoch under challenge.
- **Fix, for `verify --archive`:** a holder counts for an epoch only with a droplet of that epoch. So that a slow link finishes a challenge within its 10 minutes, only as many
  epochs are challenged at once as need 128 MiB of droplets: 2 by default. A check does not resume one of an earlier version.
- **Cost:** the check downloads 20 to 26% of the archive, about 3 TB for 14 TB, which the dialable holders upload. That takes 7 hours at 1 Gbit/s, by calculation.
  With small epochs it is [a fifth slower](../verify-network.md).

## Prunes and `verify --network`

- **Fix:** they too count a holder only with a droplet of that epoch, while those of all epochs fit a budget. Beyond it, every 2nd, 4th, ... epoch is checked so, from a
  random offset, and the others share one droplet as before (`delivery_scopes.rs`). An epoch that has failed stays checked until it is proven or the node restarts. An epoch that the node has just rebuilt needs no such check.

  | Verdict | Budget | Complete up to | Beyond that |
  | --- | --- | --- | --- |
  | A prune | 128 MiB | 2 default epochs at once, or 20 of 32 MiB | At least one epoch in 16 |
  | `verify --network` | 8 GiB | 163 default epochs, or about 40 GB of history | 80 to 163 epochs, drawn anew in each run |

- **Why a subset protects an epoch:** it stays raw unless every full node prunes it, and each draws its own offset. That none of 200 nodes checks it has a probability of 2.5e-6.
- **Cost,** by calculation: a node with a full raw window downloads about 5% of the chain for its proofs instead of 2%. One without a window downloads 20 to 26%, as it did with default epochs, and now also with epochs that are sealed within 10 minutes of each other.
  `verify --network` downloads 20 to 26% of history, up to 8 GiB, which take 11 minutes at 100 Mbit/s. A check does not resume one of an earlier version.
- **Still open:** beyond the budget, one node's prune and one run of `verify --network` can miss a withheld epoch.

  | Option | Why not |
  | --- | --- |
  | No budget | Built, as the stride of 1. In a protocol test, the prune of 40 epochs on 80 holders took 3,200 droplets instead of 80. At 55,000 default epochs, `verify --network` would download 2.9 TB instead of 27 GB. With 40,000 nodes of which 13% are dialable, the prunes would take 4.9 Mbit/s of each dialable uplink, more than the chain's 3.2. |
  | A random epoch for each holder | By argument: with 32 epochs it catches 3% of the liars, and the others count. |
  | 32 random holders for each epoch, and all if one fails | By argument: ten liars, or the slow ones among honest holders, impose the first cost. It still misses 5% of liars in a fifth of the epochs. |

  Nothing cheaper than the first option is complete. A holder that is never asked for a droplet of some epoch answers exactly like one that refuses those, so each pair of holder and epoch needs
  a request; a liar can also stall before the last byte, so it needs the whole response. And a liar that serves every request until the deletion passes any test, and can then withhold
  the same droplets. So the loss bound counts all of these toward the 40%.

## Tests

`holders_that_withhold_the_droplets_of_one_epoch_do_not_release_it_from_an_archive`, `holders_that_withhold_the_droplets_of_one_epoch_do_not_cause_its_prune`,
`some_nodes_keep_a_withheld_epoch_of_a_window_of_large_epochs`, `check_against_manifests_asks_for_the_droplets_of_each_epoch_up_to_its_budget` and
`checks/regressions/one_delivery_covers_withheld_epoch.py`. `no_node_prunes_a_withheld_epoch_of_a_window_of_large_epochs` is expected to fail.

Four tests asserted that one droplet counts for other small epochs, which was the bug. Two now assert it for epochs beyond the budget, one for retries of the same epoch, and the test of the window counts a droplet for each epoch.
So does the simulation `returning_nodes_decode_no_droplet_beside_a_third_of_liars`, whose nodes now download 0.25 MB of droplets, against a former limit of 0.126.
