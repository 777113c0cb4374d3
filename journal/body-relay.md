# Relaying bodies

## Problem

A 2 MB body takes 2 s to cross an 8 Mbit/s uplink, and was forwarded only when complete. In `silent-relay.toml`, with no
joiner, the p99 tip lag was 12, 19 and 13 blocks (seeds 1 to 3, 33 violations), and duplicate and unfinished bodies
added 23%. In the first minute of `dunmere.toml` the storing nodes received 8 of 24 MB of new blocks.

All figures are simulated, with `--tick-ms 5`, unless stated. The fetch engine changed between the tables, so compare
only within one.

## Pieces

A body above 256 KiB is cut into at most 64 pieces, each sent with the ledger's range proof. With pieces, every variant
passed `silent-relay.toml` (p99 lag 1 block with 64 KiB). So this table uses uplinks of 1 to 13 Mbit/s, of which relay
needs two thirds. Each row changes one thing in the reference. Waste is duplicate and unfinished bytes, with framing.

| Variant | p99 lag, seeds 1 to 4 | Violations | Waste | Control | Verdict |
| --- | --- | --- | --- | --- | --- |
| Whole bodies | 19, 24, 19, 19 | 97 | 32% | 0.2% | |
| Reference: 64 KiB, rarest first, hedge at 8 latencies | 4, 3, 2, 3 | 0 | 0.7% | 0.7% | |
| No forwarding until the body is complete | 19, 19, 17, 20 | 103 | 0.8% | 0.4% | Forwarding is the whole gain in lag |
| Pieces in index order | 11, 10, 8, 18 | 28 | 1.0% | 0.7% | |
| Pieces in random order | 3, 3, 2, 4 | 0 | 0.6% | 0.7% | **Chosen**; rarest first gains nothing |
| 128 KiB | 5, 5, 4, 9 | 0 | 1.4% | 0.4% | |
| 256 KiB | 8, 8, 5, 12 | 0 | 3.1% | 0.3% | |
| Hedge as soon as a request lags | 2, 2, 2, 3 | 0 | 3.3% | 0.7% | Only at peers that have not delivered |
| Hedge at 4 latencies | 2, 3, 2, 3 | 0 | 1.3% | 0.7% | **Chosen** |
| Fill a peer's trust window, not 0.1 s of backlog | 3, 4, 3, 4 | 0 | 1.6% | 0.8% | The median lag doubles in three seeds |
| No rule that avoids slow peers | 3, 3, 2, 4 | 0 | 0.8% | 0.7% | **Chosen**; the rule is deleted |
| 20 subscriptions instead of 12 | 3, 3, 2, 3 | 0 | 0.6% | 0.9% | |
| Offers every 300 ms instead of 100 | 3, 3, 2, 4 | 0 | 0.6% | 0.6% | |

## Whose uplink carries relay

`dunmere.toml` with 60% of each group, for 60 s; means of seeds 8 and 9. The dialable uplinks are full in every row.

| Variant | MB for a newcomer, a returning node | MB sent by an undialable node | p99 lag of dialable nodes | Verdict |
| --- | --- | --- | --- | --- |
| Reference | 692, 610 | 71 | 3, 4 | |
| Undialable nodes keep 10 connections instead of dialing 32 | 499, 393 | 27 | 3, 3 | Dialing stays |
| Subscriptions are not moved to idle peers | 709, 620 | 73 | 4, 5 | Moving stays, for a small gain in lag |
| Requests do not prefer idle peers | 735, 601 | 72 | 3, 4 | **Chosen**; measured speeds do the same |
| `Serving` peers only as a last resort | 706, 603 | 71 | 3, 4 | |

The guess was that requests must be steered by the load signal. What limited the idle uplinks was their connections.

- **Waiting 10 s for an idle source** gave joiners 716 and 684 MB instead of 605 and 647 (seed 8). The followers had
  received as many bytes less, so it only borrows one block, once. Deleted.
- **Joiners that forward pieces** got 805 and 690 MB against 716 and 684 (seed 8), but resolved 13% fewer symbol bytes:
  that variant also fetched the tail first. So `Syncing` has no measured gain here. It is there for thin uplinks.
- Only nodes that nobody has dialed add connections. Joiners reach the others anyway.

## The seal

The full `dunmere.toml` still had a lag of up to 15 blocks and 2 violations. The header that seals an epoch arrives before
any peer has the whole epoch, so every follower opened a rebuild, and requested the epoch's last bodies after all newer
ones. Now an epoch that lacks only new bodies stays raw and goes first, and a piece counts as progress. With the 60%
network and an early seal (seed 8, 80 s), the p99 lag fell from 9 and 11 to 4, and waste from 5% to under 2%. The same
change made the newest 20 blocks urgent at the server instead of 8; the two were not measured apart.

## Serving

The store has one checksum for a whole body, so serving a piece through it would read 31 times as much. The executor
keeps the proofs that it received, or computes all of a body's at once, reads only the range, and verifies it by its proof.

On loopback, processes fetch a 220 MB tail from 8 peers in 0.4 to 1.0 s (development profile, loaded host), against 0.3
to 0.6 s for whole bodies in the release build of 9c8b573. The servers take 1.4 CPU s instead of 0.4. A path for whole
bodies from fast peers would save that, once for each join, and was not built. At first it took 0.6 to 0.9 s in three
runs and downloaded up to 13% more, because a peer's 0.1 s of backlog exceeded the hedge time.

## Result

`silent-relay.toml` has no violation and a p99 lag of 1 block on each of seeds 11 to 22, which were not tuned on. Waste
is 1.7% and control traffic 0.7%. Seeds 1 and 2 also pass on processes.

In one run of the full `dunmere.toml`, all joiners are ready after 223 s. The storing nodes waste 1.8%, and the dialable
ones have a p99 lag of 4 blocks. **The scenario still fails:** the undialable nodes have a p99 lag of 9 and a maximum of
16, and 3 of 120 lose readiness after the seal. The cause is not known. Each dials about 770 times in the run, mostly
to check the new epoch's holders, which may drop the peers that it relays from.

Ranking subscriptions by delivered data before the claimed load, in case liars captured them by claiming `Idle`, did
not help: p99 lag 9, 4 violations, and joiners ready after 242 s.

Sweep seed 11 (uplinks of 0.8 Mbit/s) speaks against the additional dials: on an early build it took 3.6 times its
limit without them and timed out at 5.2 with them. A later build, which also had the ranking above, took 2.0 with them,
and was not run without.
