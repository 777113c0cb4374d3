# Proofs yield to joiners

## Problem

A proof [downloads a whole droplet from each holder](bugs/verify_counts_stalling_holders.md), and every node needs one after a seal. In the full-size stampede that is
up to 6,000 × 60 MB = 360 GB from the 600 dialable holders, whose uplinks sum to 0.9 GB/s and are the joiners' scarcest resource. The proofs also dial every holder, and
each prune removes a raw copy that undialable holders could have sent. These figures are computed: the run on 500 machines predates whole droplets, and the simulated
quarter has too few dialable holders to save an epoch.

## Options

| Option | Result |
| --- | --- |
| Ask a random subset for droplets, or part of one | Not built: it [weakens the verdict](bugs/verify_counts_stalling_holders.md#options). |
| Mark the droplets as background requests, which loaded holders refuse | Not built: a holder could then tell them from a rebuild's, which is what they test. The dials would remain. |
| Pause a running proof under load | Not built: proofs load the holders themselves, so all would stop and dial again in turn. |
| **Start no proof under load** | Chosen. The verdict is unchanged; only its time is. |
| Keep hashes of all 12,288 droplets instead of the decoder of a partial epoch | Not built: about 2 CPU seconds for each such epoch, and a new job. It would free the memory, which matters only under a limit of two epochs. |

## As built

The holders are *loaded* while over a third of the dialed subnets announce that history fills their uplinks, or have refused the node for a full slot table within 30 s.
Other joiners do not count. `Peers::are_loaded` divides by all connections, so it is false on a joiner with 35 holders and 250 other joiners, and on a dialable holder.

| Work | Waits for the load to end |
| --- | --- |
| The proof of the newest sealed epoch | Yes, unless an older one needs a proof too, the disk is at its reserve, or the node is leaving. So the next seal ends the wait. So does a periodic audit, which visits the holders anyway. |
| The proof of a partly raw epoch, against its decoder | While the node catches up, and afterwards if its connected holders are too few. Not if the decode budget is under two epochs. |
| A joiner's census and early audits | Yes |
| `verify`, a periodic or requested audit | No |

Each wait ends after 10 minutes, since liars can announce load, or cause it.

In fuzz seed 129, all nodes audit every 5 s. Those audits kept the holders loaded with no joiner, and a returning node pruned after 473 s. That led to the
exception for periodic audits (`periodic_audit_ends_the_wait_of_a_proof`).

A first version deferred every partial epoch until the load had ended. `a_partly_raw_epoch_is_not_completed_while_its_challenge_waits_for_loaded_holders` refuted
that: a node that is still connected to all holders of its rebuild would drop them, and dial them all again later.

## Gain

`scenarios/simulated/stampede-saved-seal.toml` with `--tick-ms 10 --max-address-count 512`, one run each. The second column is 2d323ae2 with only the deferral of proofs
and the [fix of the cap](bugs/stampede_stores_decoded_epoch.md). The limit is 44 s.

| | 2d323ae2 | Deferred |
| --- | --- | --- |
| Slowest joiner, s | 111.5 | 83.1 |
| Undialable returning nodes: p50, s | 99.2 | 75.7 |
| Median `download_ratio` of the four groups | 1.30 to 1.64 | 1.14 to 1.26 |
| Droplets that a storing node downloads, MB | 10 to 12 | 0.1 |

The deferral of audits was not timed by itself. On 500 machines at 0a1b9987, no holder had proven the new epoch when the last joiner was ready. Those machines share two or three subnets,
and a subnet is loaded if any of its peers is, so a network of distinct subnets defers less readily than that run did.

## Cost

- Under load, a saved epoch stays raw for up to 10 minutes longer, and `saved_height` rises that much later. A third of liars can cause that on about half of the nodes.
- A returning node keeps its old tail, and one epoch of its decode budget, for that time.
- The proofs are only postponed. They all start when the load ends, as they do after any seal.
- Proofs that have begun before a crowd arrives continue.
