# Raw history on a joiner and an importer

## Joiners

**Problem.** With fewer than 128 slices connected, a joiner fetched every epoch raw from any peer that offered it. One peer
with an archive could thus write saved history to the disk of a joiner whose dials were slow.

| Option | Outcome |
| --- | --- |
| Never more than 8 raw epochs | Not built: 10 nodes cannot rebuild from slices, so their reinstalls would lose all but 80 epochs. The storage cap exempts unsaved history. |
| Past 8, only if most holders keep the epoch raw | Blocks a join from one raw holder among a few importers. |
| Past 8, only if all known addresses are too few to save it | Made-up addresses would block any join of a small network. |
| **Past 8, either of these two** | 12 raw epochs in the protocol test (the random draw adds up to 8), and none once the dials complete. |

Under a total eclipse no message tells the two networks apart. The attacker must then upload every byte, and the node prunes
them once it reaches honest holders.

## Churn

140 simulated nodes hold 1 or 12 unsaved epochs and reinstall ten at a time. Then 56 leave. On release 0.1.0 a newcomer finds
height 0 unavailable in both cases; now it gets all blocks. The first four attempts lost nothing on 0.1.0: with a short header
chain, a joiner requests bodies before 128 holders have announced, and so keeps raw copies by accident.

## Import

An import deleted the raw bodies of an epoch once some import had read them all, also those that a POST or a peer had
stored. The earlier file may be gone by then. Keeping the tail in a separate file for the next import would be the same
deletion. Now the import completes such an epoch, so that the node can prune it after a challenge and without a download.
Until then, each command that ends inside an epoch costs that epoch on disk.

## A stampede broke the storage cap

In `stampede.toml` on processes, a newcomer reached three times the cap, which is one whole raw epoch. The cause was read from the code, since 800 processes
did not get through a join on the four cores at hand, and the simulator has no overloaded hosts:

1. While fewer than 128 slices were connected, an epoch that had no request for 2 s counted as stalled, also if earlier epochs took every peer.
2. The newcomer then fetched what peers offered raw of it: the old tail of a returning node.
3. The epoch was now partly raw. Its challenge was as slow as the peel, so after 4 s the node wrote all of it, and offered it to the other newcomers.

Each step took slowness for absence. Now every earlier epoch must be stalled too. While over a third of the peers announce that history fills their uplinks,
a peel waits 30 s for droplets and a challenge runs to its timeout, unless the epoch is evidently unsaved. Protocol tests cover the last two.

That this was the cause is not confirmed. At 976961b8, which has the tours but not this change, three runs on 32 busy cores had no `disk_use` violation, and neither had
three of d449e94. Newcomers there downloaded 1.29 times what they lacked, against 1.10, and the slowest took 75 s against 63 s. Returning nodes took 42 s against 60 s.

## As built: unsaved epochs

However a node got its slice, it fetches the unproven epochs that peers offer raw:

| Evidence | Epochs that it keeps raw |
| --- | --- |
| Most holders that it [drew](drawn-peers.md) keep the epoch raw | All. A joiner is not ready until it has them, or no body has arrived for 120 s. |
| Discovery has finished, and all known peers are too few to save it | All. A total eclipse looks the same, and is pruned when it ends. |
| An audit met too few claims, or three in a row verified too few | All. |
| None of these, but most connected peers offer it | Up to 8: half at random, and half the rarest. |

It also fetches every offered epoch that it once found saved, if discovery has finished and all known peers have too few slices to rebuild
it: under 86. That spreads [restored history](../docs/http-api.md#submitting-blocks). A partition beside a raw holder looks the same, and is pruned when it ends.
Meanwhile those epochs count toward `unsaved_epoch_count` and `tail_alarm`.

A ready joiner can still lack epochs of a holder that it has not heard, so [drain a node](../docs/retiring.md) before you retire it.

A network that cannot save therefore keeps its whole history on every node. A node stops fetching, and raises `tail_alarm`, once
another epoch would leave less free disk space than 4 epochs, its missing slices and the rest of its `--output` take.

A node also stores an epoch raw when too few droplets are offered; past 8 raw epochs that takes one of the first two conditions. It uses
the reserve for that only if a consumer waits for the epoch, or if it has all headers and the epochs that remain all fit. Otherwise it stays
unready. It names the reserve in `local_error` once a peer has sent a random body of that epoch, and else reports the epoch unavailable.

A joiner that holds parts of 4 sealed epochs fetches no bodies of a further unsealed one until it has completed one of them, unless a
consumer waits for those blocks. The same holds while it lacks available history and has 8 raw epochs, whole or partial, until it has pruned
one. That limit is lifted if most holders keep those epochs raw, or if all known peers are too few to save them.

## As built: unavailable epochs

A node that cannot rebuild an epoch reports `unavailable_height`, mints its slices of the other epochs, and audits. It keeps trying
that epoch while it has no other work. Otherwise it retries once peers claim the epoch, after a delay that doubles from 1 s to 10 minutes.
