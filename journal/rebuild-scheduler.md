# The rebuild scheduler

## Problem

A newcomer must keep its link full from hundreds of peers of very different speeds, a third of which lie or stall, and
download little more than one droplet for each symbol.

## Planning: the ripple, not a fixed plan

The starting design fixed a peel order for each epoch, downloaded it, and planned again on each lie or timeout. There a
droplet can wait for a stalled neighbor before it is checked, so a liar's window fills with unchecked bytes and one
staller blocks the windows of honest peers.

Peeling reaches the same symbols in any order. So the scheduler requests only droplets whose other neighbors are
already verified, lowest degree first, from whichever peer is free. Each droplet is checked on arrival, a failure
releases one symbol, and nothing is planned again. When the local link is the limit this is "lowest degree first";
when the peers are, each is used in proportion to its rate, without quotas.

The cost is that an epoch takes as many round trips as its peel is deep. Several open epochs hide that. It showed only
near the peeling threshold, where the solver now fetches a whole plan ([stalled-peel](stalled-peel.md)).

[scheduling-trade-offs](scheduling-trade-offs.md) compares this with per-peer quotas.

First runs on processes, one each, on a shared 32-core host:

| Scenario | p99 ready | Limit | Download ratio |
| --- | --- | --- | --- |
| `home-link.toml` | 39.4 s | 34.5 s | 1.033 |
| `poison.toml` | 20.7 s | 18.0 s | 1.036 |

## What stallers broke

One newcomer at 600 Mbit/s, 190 honest peers, and 95 liars of one kind with the shortest round trip; limit 7.2 s.
Processes, one run each.

| Liars | First version | Cause | Change | After |
| --- | --- | --- | --- | --- |
| silent | never ready | Deadlines scaled with requested bytes over the received rate, to protect slow links. Ten silent requests looked like a 29 s link. | Only responses that are arriving count as load; a full window probes one more peer every 100 ms. | 12.5 s |
| silent | 12.5 s | Liars connected first, so they headed every degree bucket. | Buckets are shuffled, and probes come every 40 ms (not measured apart). | 8.1 s |
| truncating | 38.3 s | As for silent ones. | Both changes above. | 8.4 s |
| always `busy` | never ready | A refusal delayed its peer by 10 ms, so liars kept every slot. | The delay doubles from 50 ms until the peer sends data. | 8.0 s |
| inflated tip | never ready in 1 of 2 | Probably 32 silent header requests in the window. | Header lookahead grows only as full ranges verify; an implausible tip claims no range. | 7.9 s |
| corrupt, then a new key | ratio 1.272 | A suspect was used whenever the window had room. | Addresses that have lied share a budget of 0.25% of verified bytes, and their inbound connections wait. | ratio 1.084 |

## Hedging

Simulator, one seed. The columns after the first are the scenario above with stallers that delay, or that stall only
the epoch to be delivered next. Each cell is the time to ready and the download ratio.

| Rule | `home-link.toml` | Delaying | Blocking |
| --- | --- | --- | --- |
| Hedge any lagging request while the window has room | 39.2 s, 1.032 | not simulated | not simulated |
| Hedge what would outlast half of the remaining work, from 1.5 unloaded latencies on | 39.6 s, 1.047 | 10.3 s, 1.051 | 11.6 s, 1.035 |
| The same, but on a full link only requests that lag | 36.7 s, 1.038 | 8.3 s, 1.031 | 8.4 s, 1.008 |
| Plus one hedge in each tick past the budget, once the link is idle (chosen) | 36.7 s, 1.038 | 8.2 s, 1.026 | not simulated |

The second row was a wrong guess. On a full link most requests are slow only because of the link, so hedges spent the
budget and none was left for the real stallers at the end.

[scheduling-trade-offs](scheduling-trade-offs.md) compares hedging with replanning at a deadline.

## Scanning

Scanning every open epoch's ripple after each event took 35% of a simulated stampede's CPU time, because with all peers
busy no scan ends early. Now an event rescans only new singletons and the droplets of the peer that became free; a tick
scans everything. The gain was not timed apart from the host's load.

## The stampede

`stampede.toml` in the simulator, one seed:

| Version | Limit | Newcomers, p99 | Over limit | Returning, p50 / p99 |
| --- | --- | --- | --- | --- |
| Hedging as in the second row | 34.1 s | 46.6 s | 1.36 | 41.2 / 45.8 s |
| Hedging as in the third row | 34.1 s | 45.5 s | 1.33 | 40.4 / 46.7 s |
| Raw tail as known symbols, paced serving, less redialing (not measured apart) | 32.7 s | 41.4 s | 1.27 | 29.8 / 39.3 s |
| The same with 640 outbound connections instead of 400 (not adopted) | 32.7 s | 40.9 s | 1.25 | 27.1 / 33.5 s |
| 400 connections again, and one hedge in each tick on an idle link (chosen) | 32.7 s | 40.5 s | 1.24 | 20.4 / 26.7 s |

- Returning nodes got 1 MB/s while newcomers got 6. They served droplets on a 5 Mbit/s uplink, and their own requests
  waited behind those. A 33 KB droplet fits in a socket buffer, so the serve queue never saw that backlog. A node that
  rebuilds then served droplets at 1 Mbit/s; probes have since replaced that cap.
- A returning node fetched the whole epoch of which its old tail is a part. Those bodies are now known symbols. The
  scenario's `behind` size was rounded up to whole epochs before, which is why the limit changes.
- 640 connections do not fit 1,024 descriptors, and raised the returning nodes' download ratio from 1.145 to 1.181.
- Honest uplinks are about 82% used. The likely cause is that the fastest servers need every joiner as a client, and
  each joiner reaches about half of them.

On processes the scenario is limited by the host: 950 shaped processes keep 32 cores 93% busy. The shaper wakes each
sender every 8 ms. Rounds of 25 ms failed its accuracy tests and were reverted.

### The solver under overload

On processes, with the host 90% busy, 10 of 150 newcomers were not ready after 120 s, and the last ones barely moved on an
idle network. The suspect, not confirmed by a trace, was the solver: three seconds without progress started it, and its
fixed plan then waited for stallers and slow peers. One run each, with varying load from other work:

| Version | Newcomers ready | p50 / p99 | Worst download ratio |
| --- | --- | --- | --- |
| The solver starts after 3 s | 140 | 88 s / never | 1.219 |
| It waits 15 s if the clean peers' droplets would peel; a plan is dropped when holders have grown | 150 | 56 / 76 s | 1.253 |
| Late peers that have sent data count too; a plan that waits for a few droplets is dropped (chosen) | 150 | 59 / 69 s | 1.198 |

[rebuild-liveness](rebuild-liveness.md) continues this.

The later work is on the server: [serve-queue](serve-queue.md) and [symbol-sharing](symbol-sharing.md).
