# Joiners serve each other symbols

## Problem

In a stampede the honest uplinks are the limit, and the joiners' own uplinks idle. A joiner has droplets of an epoch only
after it has finished it, and by then the others have too. But it holds hundreds of verified symbols that they lack.

## Design

| Question | Choice | Rejected, by reasoning |
| --- | --- | --- |
| The request | A symbol is a repair droplet of degree one under a reserved slice id. The ripple, the decoder and the ban apply unchanged. | A new request and job, which would repeat all three. |
| Who learns of the symbols | One random joiner every 100 ms, and only while no request waits. The sender's load thus follows its uplink. | A bitmap to every peer: over a hundred messages a second, for an uplink that sends 19 symbols. |
| Memory | Symbols are copied from the open decoder. | Keeping finished epochs, which takes memory from the node's own rebuild. |
| The node's own requests | [Probes](serve-queue.md) keep its uplink's queue to a round trip plus 50 ms. | A fixed rate, which wastes a fast uplink and floods a thin one. |
| False offers | A refusal ends the offer, and an epoch with no progress for 2 s ignores offers. | Trusting them in a stall: each starts a request, and the solver waits until there is none. |

## Results

`cargo run --release -p cistern-serving-policies -- SCENARIO --tick-ms 5 --policies shipped,no-sharing`, at commit 3072b13,
one seed. The limit of 32.9 s counts only stored nodes.

| Scenario | Joiners' uplinks over honest ones | Sharing | Newcomers, p99 | Returning, slowest | Sent by a newcomer |
| --- | --- | --- | --- | --- | --- |
| `stampede-quarter.toml` | 12% | off | 37.6 s | 16.2 s | 5.3 MB |
| | | on | 36.4 s | 12.7 s | 17.1 MB |
| `simulated/stampede-joiner-uplinks.toml` | 49% | off | 35.8 s | 11.8 s | 5.5 MB |
| | | on | 29.1 s | 14.5 s | 54.8 MB |

Sharing is on. With thin uplinks it gains 3% although it moves 6% of the bytes, because the use of honest uplinks falls by
3 to 5 points. With 20 Mbit/s it gains 19%, and passes the limit.

## Costs and failures

- The first window did not count responses that were still being read, so it admitted bursts. Returning nodes then
  filled their 5 Mbit/s, and took 35.8 s with a queue of 2 s. Counting them took the slowest from 16.1 s to 12.1 s at a
  queue of 0.4 s.
- The queue time of a rebuilding node hardly matters on the simulator's round-robin links: 40, 100 and 200 ms gave 37.0,
  37.3 and 37.0 s. A modem's queue is first-in first-out, which the simulator and the shaper do not model, so 50 ms was chosen.
- Where the joiners' downlinks are the limit, sharing gains nothing and still uses their uplinks. With 1,200 stored nodes
  of `40000-nodes.toml` and 60 joiners the median was 25.6 s before and 25.4 s after, and a newcomer sent 26 MB instead of 24.
- With uplinks of 1 Mbit/s (`simulated/stampede-rehearsal.toml --tick-ms 10`), the p99 of newcomers and of returning nodes is 191 and
  224 s with sharing, and 197 and 192 s without. Offering nothing while replies behind a minimal backlog take over 400 ms gave 188 and
  218 s, and was dropped.
