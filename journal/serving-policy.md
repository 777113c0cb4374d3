# The serving policy

## Problem

Commit 9c8b573 stacked five controllers ([serve-queue](serve-queue.md)). Commit 43f87ef replaced them by one delay-based window
over all served bytes. That window yielded to slow clients, longer routes and other uploads, and then starved new blocks too. It
also gave priority to kinds of requests, so greedy peers that asked for `DropletRange` stopped a join. The simulator of that
time showed none of the idle uplinks. One run each of `scenarios/scale/rejoin.toml`, on 241 machines:

| Build | Last newcomer, s | Last returning, s | Download | Use of 12 and 7 Mbit/s | Simulated then, s |
| --- | --- | --- | --- | --- | --- |
| 9c8b573 (144 of 200 holders lost readiness) | 179 | 146 | 1.05 | | |
| 43f87ef | 163, 159 | 123, 122 | 1.06 | 73%, 64% | 108 |
| Without the window | 90, 91 | 85, 63 | 1.17 | 98%, 95% | 110 |
| With the changes to relay of another trial | 151 | 134 | 1.05 | 73%, 68% | 104 |
| Those, and a window of at least 600 KB | 101 | 83 | 1.05 | 99%, 98% | 94 |
| Those, and no window | 96 | 92 | 1.19 | | |

## Instruments

- **42 machines**: that scenario with an eighth of its holders, symbols and history, 1 MB live blocks, and the same droplets, links
  and joiners. The check of the coding parameters was disabled for its 128 symbols. Each link is a tail-drop queue of 55 ms; BBR, MTU 1500.
- **`checks/run uplink`**: one node behind `tc tbf` with a queue of 1 s, 80 ms, 12 Mbit/s and 12 clients. The host was loaded.

The two buffers punish opposite errors. Every figure is one run.

## Rivals

| Policy | 42 machines: last newcomer, s | Last returning, s | Worst download | `tbf`: use | Queue p50, p90, ms |
| --- | --- | --- | --- | --- | --- |
| 43f87ef | 97.0 | 86.2 | 1.07 | 98% | 228, 441 |
| No limit (control) | 64.7 | 57.1 | 1.25 | 100% | 283, 435 |
| Rate shaper with a delay target of 80 ms | 65.3 | 55.7 | 1.27 | 95% | 162, 633 |
| Slots that grow while the total rate rises | 66.2 | 46.4 | 1.26 | 100% | 870, 998 |
| Slots that grow while the uplink is idle, first version | 64.2 | 47.7 | 1.26 | 100% | 106, 212 |
| The same, released by the client's echo, with the new fetch engine: **chosen** | 68.2 | 53.9 | 1.08 | 88% to 94%, by its constants | 83 to 113, 177 to 214 |

`experiments/serving-rivals.patch` has the control and the two that lost. No rival keeps the p90 under 50 ms: a response is
256 KiB, which is 170 ms of that link. That needs pacing within responses.

- The **shaper** never sees its target in a 55 ms buffer, so it equals the control there. In a deep buffer it oscillates between
  0 and 600 ms: a BBR connection restarts at its old share, so the delay follows a start by 0.6 s. A target of 40 ms and no fast growth gave
  89% and 114 ms; slower growth alone, 94% and 150 ms.
- **Slots by rate** cannot tell a rise from noise, with a few responses a second.
- Both controls waste downloads, because a response that has started cannot be cancelled.

`TCP_INFO` was not built. A client's round trip includes its own queues, and the testnet's links lie above the kernel. Echoes to
other peers separate the uplink's queue from a client's, and every released node answers them.

## Failures on the way

| Attempt | Result |
| --- | --- |
| Any free peer as a reflector, with base delays that expire after 30 s | A full short buffer has a constant delay, which became the base. Slots grew to 5 MB on 12 Mbit/s. Reflectors now stay, and are measured while idle. |
| A new reflector inherits the current queue estimate | It inherited the 110 ms of slow clients and confirmed it: 31% use. |
| A response is released when a later echo to a reflector returns | Sockets take small responses whole, so their backlog was invisible. Returning nodes of the simulator's stampede test took 31 s instead of 10. Its 98% at 63 ms through `tbf` was the best figure. |
| A sent response holds its whole slot until its echo | Two responses end together, and the link idles for a round trip: 88%. Half a slot gave 94%; a quarter, 94% but 30 s in that test. |
| A slow response frees its slot after a timeout, also on a full uplink | Holders of 1 Mbit/s started 20 responses at once. |
| Longer responses always count as overload | Slots shrank on idle lossy links: 77% on the worst machine. The rule now applies only where echoes show no queue. |
| A small response passes full slots only as the next in the queue | At 0.1 Mbit/s, headers waited behind 30 droplets. |
| Fair queueing without credit for idle flows | A client with one request in 5 s waited a whole round, 2.2 s. |
| No limit on unsent new blocks | Duplicates of 5% in `silent-relay.toml`. A limit of 1 instead of 2 gained nothing. |
| A client's least round trip never expires | After a route grew by 200 ms, followers asked for one piece in each round trip, and fell behind at 22 of 50 Mbit/s. |

Relay is not weighted by reciprocity. On 241 machines, liars took about 300 of 1,050 Mbit/s of relay, so an equally shared quarter
would save little. Starving them further only delays their copy until it is 20 blocks old and counts as history. This is argued, not measured.

## Result on 241 machines

| Build | Last newcomer, s | Last returning, s | Download of returning nodes | Offered load of 12 and 7 Mbit/s |
| --- | --- | --- | --- | --- |
| 43f87ef, alternating with the next row | not collected | 123, 122, 119 | 1.14 to 1.16 | 82%, 73% |
| 064f936 | not collected | 80, 82, 79 | 1.15 | 111%, 115% |
| fa9d5ea, before bodies had weights | two of eight by 113 | 84 | 1.15 | 111%, 116% |
| 8f139df | 109 | 79 | 1.14 | 112%, 116% |
| That, and raw bodies also from the slowest peers | 110 | 80 | 1.14 | 110%, 116% |
| That, with more elimination and earlier hedges | 114 | 80 | 1.20 | 110%, 114% |

Offered load includes retransmissions of 20% and 25%. At fa9d5ea, joiners got about 1,550 Mbit/s while the uplinks were full, honest
followers 750 and liars 300. At that rate the joiners' 17 GB take 89 s. The rest is lost in the raw tail, which a joiner fetches at
about 50 Mbit/s for a reason that is not known, and afterwards, when a peel cannot use all droplets of the fast holders.

## The window of 43f87ef

It took `greedy-third` from 170 to 37 s in the simulator. What failed while it was built:

| Attempt | Result |
| --- | --- |
| Delay from the echo's round trip alone | A client's full uplink delays its replies, and uplinks were 76% used. The one-way delay excludes that. |
| Samples from small responses, such as headers | They pass the queue on a fairly shared link, so the window flooded a 1 Mbit/s uplink. |
| Eligibility for each connection, not each flow | A subnet with many connections got 88% of the uplink. |
| The first echo sets the round trip | A queue of 2 s that was already in the modem read as no delay, and grew to 9.3 s. |

## The overload test

At 9c8b573 it required a p90 of 0.7 s from a request to its response, with 400 requests outstanding on a link that serves 48 a second.
It passed because refused requests restarted their clock. By Little's law, a server that refuses none takes 8.4 s. Three tests replace it:
a started response ends within 0.7 s, no request waits 0.7 s longer than Little's law demands, and a client below its share gets its
response within 0.7 s of its request.

## Margin of the uplink check

`checks/run uplink` once gave a utilization of 0.853 against its minimum of 0.9. Five later runs gave 0.934 to 0.952, two of them
beside eight busy loops on their two cores. In those that were sampled, the modem's queue was empty in about one sample in 15, and
rarely drained too slowly while it held bytes. So the usual loss comes from the slots, and contention for the CPU does not explain
the low run. Its cause is unknown.
