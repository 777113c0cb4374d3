# One serving policy

## Problem

Commit 9c8b573 stacked five controllers ([serve-queue](serve-queue.md); its `experiments/serving-policies` runs at that commit).
It refused requests as busy, which rewarded clients that retry without pause. It measured its uplink only for small droplets,
and gave four shares to any client that claimed to be returning.

## Decision

`docs/peering.md`, "Serving": one queue ordered by recent usage, behind one delay-based window. Figures are from
`cistern-sim run FILE --tick-ms 5`, one run each.

| | 9c8b573 | This design |
| --- | --- | --- |
| `greedy-third` (limit 36 s) | 170 s | 37.1 s |
| `stampede`: newcomers' p99 | 36.5 s | 33.7 s |
| `stampede`: slowest returning node | 10.2 s | 16.8 s |
| 20 newcomers and 3 returning nodes that start together: slowest returning node | 13 to 14 s | 19 to 21 s |

Returning nodes are slower when they start at the same instant as newcomers, because nothing tells them apart until the newcomers
have used more. The old weight was a claim that any liar could make.

## Failures

| Attempt | Result |
| --- | --- |
| Delay from the echo's round trip alone | A client's full uplink delays its replies, and uplinks were 76% used. The one-way delay from the reply's timestamp excludes that. |
| Samples from small responses, such as headers | They pass the queue on a fairly shared link, so the window flooded a 1 Mbit/s uplink. |
| Eligibility for each connection, not each flow | A subnet with many connections got 88% of the uplink. |
| The first echo sets the round trip | A queue of 2 s that was already in the modem read as no delay, and grew to 9.3 s. The round trip is now a minimum. |

## Limit

If no client at all replies to echoes, the window stays small and the uplink is 4% used. Two thirds of clients may be silent.
