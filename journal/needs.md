# Needs, one hedging rule, and one peel session

## Problem

Nine loops sent their own requests, four of them outside the link's window, each with its own retry state. A joiner with
peers of 100 and 10 Mbit/s downloaded 1.10 to 1.15 times its raw bodies, because every request at the slow peer was hedged.
In a stampede, single nodes finished long after all others.

All figures are simulated with `--tick-ms 5`, unless stated. The link model, the rebuild's scheduler and the serving policy
changed between the tables, so compare only within one.

## Design

Needs are level-triggered: a consumer states them at each poll, and the engine keeps each request from its sending to its
verdict. That deleted the consumers' retry state, and added about as many lines to the engine.

## Ranking and deadline

`silent-relay.toml` with uplinks of 1 to 13 Mbit/s, seeds 1 to 4.

| Variant | p99 lag | Mean lag | Duplicates |
| --- | --- | --- | --- |
| 43f87ef | 2, 2, 2, 2 | | 1.2% |
| Every body is due when the missing ones could have arrived | 3, 2, 2, 3 | | 0.8% |
| The same, and no slow source is passed over | 2, 3, 2, 3 | | 1.0% |
| New blocks are due at once, and no slow source is passed over | 2, 2, 2, 3 | 0.98 | 1.8% |
| **Slow sources are passed over; an unproven one counts as no faster than the median** | 2, 2, 2, 2 | 0.96 | 1.3% |
| The same, with twice the time for an unproven source | 2, 2, 1, 2 | 0.94 | 1.3% |
| The chosen one, with no deadline below 4 typical latencies | 2, 2, 2, 2 | 0.97 | 1.3% |

With 70 undialable nodes among 115, their mean lag is 2.22 blocks without passing over slow sources, 2.07 with it, and 2.31
with the doubled time. The chosen one is no better than 43f87ef there: each has 7 violations in four seeds.

On processes, the joiner with two unequal peers now downloads 1.004 times its bodies (two runs).

## Stragglers

`simulated/stampede-tail.toml` reproduces them. A request was hedged only after 2 to 4 *median* latencies. In a stampede the
median is many seconds, and it stays so once the holders are idle. Seeds 1 and 2:

| Hedging rule | Slowest newcomer, s | Slowest returning node, s | Duplicates in relay |
| --- | --- | --- | --- |
| 43f87ef (seed 1) | 33 | 33 | 1.3% |
| A deadline fixed at the request, from the proven sources (seed 1) | 38 | 47 | |
| The median rule, with the deadline from all current sources | 34, 24 | 27, 28 | 1.2% |
| Another source is 4 times as fast; 2 for an unproven peer | 20, 18 | 20, 15 | 3.5% |
| The same, only with over 1.5 s left | 20, 18 | 19, 17 | 3.2% |
| 3 times as fast for every peer | 21, 18 | 20, 16 | 4.1% |
| 8 and 4 times as fast | 20, 18 | 20, 18 | 1.5% |

The fixed deadline was a mistake: in one trace, the last body was requested again 30 s after the rebuild had ended.

On the TCP model, a factor of 8 wasted 3.0% among peers that corrupt pieces. The best of many estimates is too optimistic:

| Variant | Duplicates | Slowest joiner, s |
| --- | --- | --- |
| Factors 8 and 2.5 | 3.0% | 22, 23 |
| 12 and 2.5 | 2.0% | |
| 8 and 5 | 3.0% | |
| Also at least 4 typical latencies left, up to 3 s | 2.4% | |
| No hedge counts as faster than the first quartile | 1.4% | 33, 32 |

The quartile is as stale as the median, so it is capped at 0.5 s. With upload slots, requests wait in silence at the server,
and a factor of 8 wasted 3.6% again; 16 wastes 1.7%. Seeds 12 to 14:

| Variant | Slowest joiner, s | Download ratio of nodes 4 MB behind |
| --- | --- | --- |
| The fetching and serving of 43f87ef | 32, 32, 31 | 1.23 |
| Factors 16 and 2.5 | 27, 26, 23 | 1.43 |
| **16 also for a response that has started** | 23, 24, 21 | 1.23 |

Nodes that are 1 MB behind had no stragglers in the simulator at 43f87ef (slowest 3.4, 3.9, 3.9 s). With the TCP model and
upload slots, the slowest takes 4.1, 10.3 and 4.0 s. The 10.3 s is not diagnosed.

## False offers of bodies

A node that held most bodies of an epoch opened no decoder while any peer claimed the rest. Now only the newest blocks are
awaited raw. In `false-raw-offer.toml` that alone gave 14 to 15 s instead of 27. With the new link window, seeds 1 to 8 take
6.4 to 11.6 s, against 26 to 31.

## A response within the estimated round trip

Seed 1 of `false-raw-offer.toml` took 12.16 s against a limit of 12 s. Its three slowest nodes each waited for three to five
batches of 200 KB at one peer of 1 Mbit/s, 1.6 s each, while the other uplinks were idle. Their handshakes with those peers had
taken 0.33 to 0.41 s on a route of 0.12 s, and a later droplet arrived in less. Its service time was negative and counted as
1 µs, and `MAX_SAMPLE_RATIO` reduced the peer's average to match. The peer then had no estimated backlog, and got every hedge.
Such a response now gives no sample.

| Slowest returning node, s | Seed 1 | Mean of seeds 1 to 30 | Worst of them |
| --- | --- | --- | --- |
| A negative service time counts as 1 µs | 12.16 | 8.3 | 12.16 |
| **It gives no sample** | 7.87 | 7.6 | 10.36 |

An overestimated round trip still shortens a positive sample. A batch that waits behind another at a reliable peer is hedged
only at the factor of 16, although it could be cancelled. Neither was changed.

## One peel session

The audit now verifies its samples in the session of reads and repair, and has no decoder or peel graph of its own. That
removed 200 lines. Among 108 nodes with a third lying, a node downloads 7.9, 7.6 and 7.2 MB of droplets, against 7.9, 7.8 and
7.8 before, in about as many audits. The p99 of `reads.toml` on seeds 6 to 9 is 4.0, 3.8, 4.3 and 4.0 s, against 4.4, 4.0, 3.6 and
4.3 s before the session, and 3.6, 3.4, 3.6 and 4.5 s with the fetching of 43f87ef. The median is 1.5 s in all.
A reserve of 256 requests instead of 32 gave 4.2 and 3.8 s on seeds 6 and 7, so the reserve does not explain that gap.

Two further merges were rejected without building them:

- Samples as targets of the read planner. An audit's sample resolves a symbol itself, so planned dependencies would add to
  its download, and the planner dials holders that a background audit must leave alone.
- The rebuild in the same session. It needs incremental rating, retained droplets and elimination, where a read plans from
  scratch over peers that are not connected.
