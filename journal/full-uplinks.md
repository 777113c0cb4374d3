# What a full uplink sends, and to whom

## Problem

In the simulated quarter of the [stampede](stampede-time.md), liars got 16% of all honest uplink, and 659 of 666 holders lost readiness. `greedy-third` took 54 s where it had taken 44, and 70 of 631
reads failed in a rejoin. [The rules as built](serving-tiers.md#as-built-serving) are on another page.

Unless stated, a figure is one run of `scenarios/simulated/home-stampede-small.toml` (149 nodes) with `--tick-ms 5`, at 2d323ae2. Times differ by about 4% from noise alone, and shares of bytes by 0.3 points.
`experiments/serving-trials.patch` has the switches, and an account of bytes, waits and durations for each tier.

## Where the bytes went

- **Joiners shared the followers' tier.** Their requests for the newest 20 bodies were two thirds of it, and a follower's piece waited 1.4 s there.
- **Stallers take new bodies, as any follower does,** and droplets only for proofs. **Poisoners** restart at each ban, so they fall behind, miss a seal, and lose their decoder again before it completes. That last
  step was read in the liar's code, and not traced.
- **Greedy peers** started in each gap between a joiner's requests. In `greedy-third`, their first four to eight requests at each holder had a joiner's share: 63% of all bytes, with a wait of 14 s.

## Options

| Change | Slowest joiner, s | Worst lag, blocks | Liars' share of the bytes | Verdict |
| --- | --- | --- | --- | --- |
| Before | 125 | 6 | 10.4% | |
| Only an oracle that puts every liar in the last tier | 113 | 6 | 5.5% | |
| A syncing client's new bodies are history, and the last tier waits for 2 s after a joiner's response | 109 | 8 | 7.2% | Kept; not measured apart. A reserved slot for history beside the last tier was in these rows too, and gained nothing in `greedy-third`. |
| And a share of 8 instead of 2 for suppliers | 112 | 5 | 7.0% | Kept |
| And the last tier for every peer that has lied, timed out or refused as busy, until it supplies data | 109 | 5 | 5.9% | Kept only as the 30 s of probation, since a slow honest follower also times out |
| Instead, the oracle | 102 | 5 | 2.1% | The bound on any such rule |

**Starving liars has little more to gain.** A liar needs one copy of the chain, and asks whoever answers fastest. So its demand moves to the servers that have no evidence against it. Two of the five kinds of
staller also deliver in the end, as a thin uplink does.

| Later change | Effect | Verdict |
| --- | --- | --- |
| A tier with half of history's share for the first droplets of a client that stores the epoch. A deep queue takes the client's other requests to the last tier. | `greedy-third`: 50 s before, 48 with the wait above, and 40 with this; 38 without greedy requests | Kept. A debt for each address group keeps a few liars from taking the tier. |
| Bodies weigh no more than the newest droplets | 104 to 105 s | Kept by argument: on a short chain the weights favored the joiners that were ahead. |
| An address's first key is known from its first connection, not its first request | Poisoners' first keys took 3.9% of the bytes in `reads-in-rejoin`, and then 2.4% with another seed | Kept |

A weight for the joiners that are furthest behind was not built. A server cannot see a client's rate, and a weight by the lacking bytes would put every returning node behind newcomers with 14 TB. A trial that weighted
undialable clients failed in its switch, and was not repeated once better matching made all groups end together. No weight favors bytes that are passed on, since the joiners' uplinks are already full.

## Slots

With a short buffer, about 20 responses shared an uplink, and a piece of 64 KiB took 1.2 s. Rows compare only with the one above them that has no bound.

| Bound, while the rate is 80% of the full one | Bytes served, MB/s | A piece, s | Worst lag |
| --- | --- | --- | --- |
| None | 168 | 1.18 | 6 |
| Responses that take 0.7 s together | 156 | 0.61 | 6 |
| 0.4 s, with the new shares | 149 | 0.51 | 3 |
| None, on a later commit | 171 | 1.17 | 5 |
| **Slots of 1 s, and at least 8 responses** | 169 | 1.03 | 4 |

The first guess was that fewer slots cost nothing. But a joiner's uplink then has two responses under way, and idles between them.

## Links that hide their queue

On 500 machines at 0a1b9987, with all uplinks full, **all 2,411 holders lost readiness.** They advanced together at half the chain's rate, although followers took only a tenth of the uplinks, so no share was the limit.
Each had about six sources, and one piece under way at each.

The testnet's links serve connections in turn, like a router with fair queueing. Echoes pass that queue, so no server saw a full uplink, and the slots grew until no request waited. A dialable holder sent on 72 sockets within
5 s, and an undialable one on all its 17. The tiers order only waiting requests, and so did nothing. The simulator's links are first in, first out, and do not show this.

The rule that longer responses shrink the slots fails there: its base duration is reset under lasting load, and slots that hold every request never decline. Long responses may also be those of slow clients,
so a bound on their number cannot always apply. It now applies while the node itself lags, which no client can claim.

| `experiments/shaped-relay.toml`, processes, one run each | Median lag at 25, 50 and 75 s | Holders' uplinks, MB/s |
| --- | --- | --- |
| 0a1b9987 | 2, 4, 6, and rising | 10.4 |
| From a lag of 4, one response for each 128 KiB/s of the rate | 2, 4, 4 | 10.3 |

As built, that rate doubles up to a lag of 8, which this run did not have. On the 500 machines, together with more subscriptions, the median lag was then 3 to 4, and 60 undialable holders
lost readiness for 10 s at the median. Neither change was measured there alone.

## Reads

The first 30 s of `reads-in-rejoin.toml` (58 reads; 75 with seed 9), after the first table's changes. `experiments/read-priority.patch` has the switches.

| Variant | p50, s | Failed | Verdict |
| --- | --- | --- | --- |
| Only the tier | 20.3 | 12 | |
| Twice its share, two reads may exceed the slots, and no history starts beside a read | 10.6 | 2 | The pause idles uplinks by 5%, and four slow readers could prolong it for good. |
| One more plan for each 3 s, and two reads may exceed the slots | 13.7 | 2 | |
| And the pause | 9.4 | 0 | Rejected as above |
| A plan for each 2 s, bounded slots, and one read may exceed them | 16.6 | 3 | A test of crowds on holders of 1 Mbit/s took 37 to 45 s instead of 27, probably since liars that claim the epoch got half of each uplink. |
| **Instead, reads may exceed them up to a third of the responses** | 10.8; 11.5 and 13.8 with seed 9 | 0; 1 | Kept, and then rounded down for that test |
| And 96 requests instead of 64, with seed 9 | 14.5 | 5 | Reads then delay each other. |

A slow read had spent 20 s on its last symbol, with 2 to 12 of its 64 requests in use. Its second plan repeated the first, since the other routes cost more than the penalty, and since it relied on unverified droplets of unproven
holders. The slowest reads now use all 64, and need about 300 droplets.

**The target of no failed read is missed.** As built, 1 of the 84 reads of the first 45 s fails and the median takes 11.3 s, against 14 and 17 s before. The whole 300 s did not end within 15 minutes on two cores.
