# A crowd divides the droplets

## Problem

In `scenarios/simulated/crowd.toml`, 20 well-connected joiners take 133 s from 150 holders of about 1 Mbit/s, and one alone takes 25 s.
The holders send 10.6 copies. Sharing symbols gains little, because all joiners request the same droplets at the same time.

## Options

One simulated run each. The links and the serving policy changed between rows, as in [rebuild-capacity](rebuild-capacity.md).

| Design | `crowd` | Elsewhere |
| --- | --- | --- |
| A joiner takes over a request that has not started, and joiners divide the **symbols** once they supply more than the holders | 84 s, on both link models. Holders were 30% used, since each generation of the peel waits for one slow holder. | The takeover raised the download ratio of a small stampede from 1.13 to 1.44 on 3 seeds: the response was already in the socket. With joiners on home uplinks, the last newcomer took 64 to 77 s, against 52 to 54. |
| They divide the **droplets**, while the moving rate of symbols stays above the earlier one | 81 s. The division ended after 12 s, since a peel yields most symbols last. | |
| The same, but a division may fall half an epoch behind | 74 s | |
| Requesting droplets with up to 8 or 60 open neighbors, not 3 | 84 s, 84 s | |
| With up to 1, 2 or 3, on a later serving policy | 87, 86, 86 s; medians 82, 75, 75 | Ratios of 1.11, 1.14 and 1.14 |
| Starting before the holders announce their load | 69 s against 74 | Rejected: a few liars could then stall a lone joiner. |
| Ending after 1 s without a symbol in an epoch's last eighth | | 24 fast joiners on small epochs: the last took 11 s, not 16.5. Without a division: 13 to 15 s. |

## Decision

Divide the droplets by rendezvous hashing, with up to 2 open neighbors. A division needs loaded holders, and partners that have sent
verified symbols at 8 times the holders' rate. Outside one, no request is taken over. False partners can cost the time of half an epoch, at most
60 s without symbols, and afterwards a tenth of the time. That bound is argued; no liar of the scenarios imitates a partner.

## Open

[The pool](droplet-pool.md) has the later changes to the division, and today's figures. The last of 20 joiners takes 74.7 s and the median 58.6; on seed 1, 56.2 and 52.5. The target of 50 s is missed. In traces from before
the last change of the serving policy, a third of the holders started about 20 copies of their first droplet at once. Those cannot be
cancelled, take 20 to 40 s, and delay the announcement of load until 12 s. The peel needs those holders' other droplets.

## Duplicates of a division

8 honest and 8 lying joiners on 24 holders of 3 Mbit/s (`false_symbols_and_false_offers_harm_no_honest_node`), seeds 1 to 4. The first guess,
that late droplets are replaced too early, was wrong.

| Variant | Last joiner, s | Worst download ratio |
| --- | --- | --- |
| A droplet that arrives within 1 s is not taken over | 11.5 to 12.7 | 1.18 to 1.22 |
| No request counts as late within 1.2 s | 12.1 to 13.1 | 1.19 to 1.21 |
| No division | 16.7 to 17.7 | 1.05 to 1.06 |
| Division only at 16 times the holders' rate | 12.8 to 14.1 | 1.16 to 1.17 |
| A droplet that has arrived is not taken over either | 11.6 to 13.2 | 1.17 to 1.20 |
| 2 s instead of 1 | 11.8 to 13.5 | 1.14 to 1.17 |
| 4 s, and none that has arrived: **chosen** | 11.6 to 12.2 | 1.13 to 1.15 |

In a trace of `crowd.toml`, two joiners finished at 46 s and closed their decoders, while the others waited until 61 s for the slowest holders.
