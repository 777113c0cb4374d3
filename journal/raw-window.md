# The raw window

## Problem

A node that returns after an hour lacked six epochs, and had to peel each from about 125 distinct slices. Behind a router it keeps about 42
undialable peers, so it queued at the dialable holders while the other uplinks were 42% idle. `returning.toml` took 490 s against a limit of 116 s.

A slice takes 1.2% of history and the cap is 1.5%. At 14 TB the difference is 42 GB, and six hours of blocks are 8.6 GB. If every node keeps them raw,
any one peer can serve any recent block.

## Design

| Question | Chosen | Rejected, by argument |
| --- | --- | --- |
| How large is it? | What the cap leaves of the epochs whose slice is held, measured from the directory, and at most six hours. Certificates and repair droplets shrink it by growing. | A fixed share of the cap, which a ledger with large certificates would exceed. |
| When is an epoch proven? | Just before its deletion. A full window loses its oldest third in one [tour](holder-visits.md). | At the seal too: a second tour for each epoch, only to advance `saved_height`. |
| What about `saved_height`? | A node that a ledger posts to keeps no window, and proves each epoch at its seal. On other nodes it lags by the window. | Advancing it on an estimate, on which a ledger would delete its own copy. |
| How is it announced? | In its own message. Release 0.2.0 takes `raw_heights` for unsaved, and its joiners would fetch and await all of it. The 20 newest blocks stay there, since followers may still lack them. | A trailing field of the announcement, whose last field is already optional. |
| How does the receiver use it? | It merges both sets, so every fetch sees an ordinary raw offer. Retention alone reads the unsaved part. | A second path for requests. |
| What if the network stops saving? | The node calls its window unsaved once a challenge has failed and a further seal has passed, or an audit has found an epoch of it unsaved. | At the first failure: a stampede would then make every joiner await 32 raw epochs. |
| When does a joiner use windows? | If most of its dialed holders offer the epoch, until 40% or fewer do. A stall returns it to droplets. | On any offer: liars, or the first few upgraded nodes, would be the only sources. |

A peer's window proves nothing. It only withholds an offer from retention, which a peer can do anyway by announcing nothing.

## Results

`returning-small.toml`, simulated with `--tick-ms 5 --max-address-count 512`, one run each. Stored nodes start with the shortest window, as just after a prune.

| Build | Slowest joiner | Dialable joiners | Idle uplinks |
| --- | --- | --- | --- |
| 6f1e2f3 | 257 s | | |
| The window, before standing requests and the bound on relay | 204 s | 105 s | 12% |
| With both (9f5e7d8a) | 160 s | 96 s | |

Joiners download 1.02 to 1.05 times what they lack. In the last run, relay to liars still takes 15% of the honest uplinks, and dialable joiners finish
64 s before the others, since they have more connections. The random offset and the larger memory for bodies were not measured by themselves.

The simulator's nodes are the only ones that have had a window so far. On processes, one epoch of the least size for the cap needs about 9 GB of history.

## As built: the raw window

A node keeps its newest sealed epochs raw in the space that the 1.5% leaves, up to six hours of blocks. A returning node fetches those from any peers,
if most of the holders that it has dialed offer them. With default parameters one epoch fits for every 90 GB of history.

| Case | Effect |
| --- | --- |
| The window is full | The node proves and prunes its oldest third. While its peers are loaded, that waits for the next seal. |
| Certificates or repair droplets grow, or the disk fills | The window shrinks, after a proof like any deletion. |
| A ledger has posted to the node since its start, it is leaving, or its role is not `full` | It keeps no window. |
| No epoch was ever found saved, proofs fail for a whole epoch, or an audit finds too few holders | Its raw epochs are announced and counted as unsaved. |

Epochs in the window have no proof yet, so `saved_height` lags by them. They do not count toward `unsaved_epoch_count`.
Those that leave the window at once, after the first POST since a start, at a drain or when it shrinks by several epochs, are announced
as unsaved until they are proven, so peers may fetch up to six hours of blocks.

## On processes

`checks/regressions/windows_beside_released_nodes.py` runs three upgraded nodes beside three of 6f1e2f3, with 11.6 GB of history in epochs of 6 MiB.
In one run, the upgraded ones kept two epochs raw through seven seals, in 167.5 MB of a cap of 176.3 MB, and the others pruned them. A node that had
missed two epochs had them within 2 s, although six slices rebuild nothing. With 9.8 GB the window kept only one epoch: the spare space is 0.18% of history.
