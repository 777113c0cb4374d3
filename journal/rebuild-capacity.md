# A rebuild's capacity estimate, connections and hedges

## Problem

Trials on 43f87ef located these causes. Each is one simulated run, and each trial only added a constant for its case.

| Scenario | Cause | Evidence |
| --- | --- | --- |
| `many-slow-holders` | The cap of 400 connections; memory; 170 slots held by peers that never leave probation | 3.2 Gbit/s; 5.4 with 1,600 connections; 4.3 with 4 GiB; 9.3 with both; 3.9 when those peers are dropped |
| The same | The rate is the memory over an epoch's lifetime, and the last 10% of a peel takes a third of that | One trace |
| `false-raw-offer` | While any one peer claims the raw bodies, the decoder stays closed | 25 to 31 s on 8 seeds; 11 to 13 with droplets preferred |
| `crowd` | Holders send 10.6 copies. A symbol queued at a slow holder is not taken from a joiner that offers it. | 133 s; 76 when it is taken |
| Sweep seed 770012 | Requests spread over all open epochs | No epoch complete at 650 s; ready at 892 s; a lone joiner takes 313 s |
| Sweep seed 770003 | An old latency estimate delays the last hedge by 75 s | 247 s; 173 with a cap on it |
| Small epochs | The fair queue ranks by usage plus size with no aging, so large requests starve | 31 to 68 s; 8 to 10 when size is ignored |

[crowd-division](crowd-division.md) covers `crowd`.

## Decision

`docs/fetching.md`. Figures are from `cistern-sim run FILE --tick-ms 5`, one run each unless stated. The simulator's links
changed from round-robin to TCP during this work, and then the serving policy changed, so **compare only within a row**. "Short" is
`many-slow-holders` with 6.5 GB and small live blocks (limit 5.2 s). "Eighth" is `rejoin` with an eighth of its holders and history.

| Change | Links | Before | After |
| --- | --- | --- | --- |
| One capacity estimate, and three connections for each sender | round-robin | `many-slow-holders` 41.8 s; `slow-downlink` 62.6 s, ratio 1.137; `thin-uplink` 68.0 s | 25.4 s; 59.1 s, 1.091; 70.0 s |
| Replacing only idle slow peers, with a higher bound on connections. Dropping 96 senders a second broke the plans. | round-robin | short 10.5 s | 9.6 s |
| The deadline includes a fast peer's latency. The first epoch had refused peers that later epochs then filled. | round-robin | short 9.6 s | 8.6 s, ratio 1.03 to 1.05 |
| Latency is part of a droplet's cost | round-robin | short 8.6 s; `returning-liars` 72 s; `one-epoch` 8.4 s | 8.2 s; 52 s; 9.3 s |
| Peers are ranked once a tick, and only free ones are rated | processes | `rate_droplet` headed the profile | It is not among the first 50 functions |
| Elimination must be expected to gain 20% | round-robin | A stampede of 8 joiners: 31.1 s, 7 solves each | 33.0 s, none. With the window bound below, 29.9 to 26.4 CPU s/GB on processes (two builds with different options). |
| A speed is at most 8 times the last sample | TCP | 12 seeds with peers that recover at 60 s: geometric mean 80.7 s | 68.1 s |
| Rounds last as long as a request; an expiry adds only what restores the rate; faster decay | TCP | `home-link` 45.0 s, ratio 1.069; the window reached 247 MB | 36.5 s, 1.028 |
| Hedges wait longer while servers are loaded | TCP | eighth, 2 seeds: ratio 1.087, 1.097 | 1.077, 1.079 at the same time |
| Waiting in a loaded peer's queue is not silence | TCP | eighth, returning nodes: ratio 1.154 | 1.139 |
| The best peer's latency bounds the hedge delay | TCP | `returning-liars` 70.2 s | 55.0 s |
| Lateness by the attainable rate | TCP | 2 of 7 recovery seeds: 71.0, 75.0 s | 64.7, 69.9 s. No gain on the other 5, `thin-peers` or eighth. |

## Results

Seconds over TCP links, one run each. "Before" is the earlier scheduler **and** the earlier serving policy, so a difference is not the
scheduler's alone. With that policy and an intermediate scheduler, the first three rows were 38.4, 76.6 and 52.8 s.

| Scenario | Before | After |
| --- | --- | --- |
| `thin-peers` | 38.7 | 40.7 |
| `thin-uplink` | 74.6 | 77.3 |
| `returning-liars` | 53.0 | 57.8 |
| `home-link` | 38.4 | 36.1 |
| `many-slow-holders`; with 4 GiB | not run | 29.3; 17.9 (21.3; 16.6 on round-robin links, with a larger decode budget) |
| Sweep seeds 910018 and 910019, not tuned on | 107.3, 79.5 | 114.3, 79.3 |

## Failures

| Attempt | Result |
| --- | --- |
| The mean load of a round as the estimate's load | Responses that wait for the decoder halve it, so the window stopped growing: `fat-pipe` 6.2 s against 3.6. |
| Growth by the fourth power of the rate's growth | 193 requests on a full link that needs 32; `one-epoch` 10.3 s with a ratio of 1.13 over TCP, against 9. |
| Doubling at each expiry, with rounds of 0.8 s | Good on round-robin links. Over TCP, loss delivers in bursts, each false drop doubled the window, and that caused more loss. |
| A shorter deadline alone (0.45 of the due time) | Short 11.1 s against 10.5. |
| A deadline of 0.7 or 1.0 of the due time | No consistent gain on 3 seeds of `returning-liars`. |
| Earlier hedges where memory is the limit | Short over TCP: 10.2 and 10.9 s against 10.4, with ratios up to 1.067. |
| Assuming that half of the service time remains until a response starts | It prevents pipelining: `thin-peers` 46.8 s against 40.2. |
| Counting a peer that has idled for 12 s as fast | Recovery seeds: 70.5 s against 71.3. Memory was full, so nothing could be requested. |
| Not doubling an unproven peer's time, which leaves half of 1,776 connections untried | `many-slow-holders` 27.5 s against 29.3, but `returning-liars` 62.6 against 57.8. |
| Elimination for a smaller gain, on `rejoin`'s holders with 2 newcomers (limit 46 s) | The fast holders' use rose from 55% to 94%, since a peel can use only part of a slice. But the solver waits for its slowest droplet: 58.8 s against 57.3, and 55.1 with earlier hedges, before its CPU time. |

## Open

- With 1 GiB, memory holds 3.1 epochs, and over TCP each lives 0.9 s, a third of it for its last hedges. That is about 0.9 GB/s,
  and 0.65 GB/s while the holders also relay 2 MB blocks.
- A peer that drips ever slower always seems to need a few more seconds. While the others' speeds date from an overload, it is
  replaced late: some recovery seeds take 78 s.
- A joiner's CPU profile in a stampede is flat. The scheduler is about an eighth of it; system calls, page faults and allocation are more.

## Spooling the lookahead

In `many-slow-holders`, the rate is the decode budget of about 730 MB over the 1 s for which an epoch keeps its memory, and the link is 40% idle.
The target of 19 s needs 1.08 GB/s after the first 4 s. `experiments/spooled-lookahead.patch` opens further epochs whose droplets go to the scratch
file, requests them only from slow holders, and promotes each when memory is free. It has only the protocol's side. Simulated, one run each:

| Design | 6.5 GB, s | The whole 16.2 GB, s |
| --- | --- | --- |
| In memory: **kept** | 14.7 | 26.9 |
| Half the deadline, twice the cost of latency, and earlier hedges | 20.4 | |
| 3 spooling epochs, 100 MB for their responses, holders above 0.4 s | 13.3 | |
| 4 spooling epochs, 200 MB, holders above 0.25 s | 12.1 | 22.4 |

The target is missed with both. A slow response needs its buffer for as long as it arrives, so the spool takes a quarter of the memory that it is
meant to relieve. It also writes 23% of history to the disk, which is 3.3 TB of a 14 TB rebuild at 0.2 GB/s, and the simulator charges nothing for that.
`--memory-limit 4GiB` takes 18 s with no write, so the spool is not built.
