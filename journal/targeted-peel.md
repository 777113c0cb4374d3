# One targeted peel for reads and repair

## Problem

Reads had their own history of holders and their own lateness rule, and repair had a second peel with its own ranking.
On the new fetch engine, the p99 of `reads.toml` rose to 7.2 s.

One cause was in the engine: only slow peers' speeds expire, so the median of an idle node converged to its fastest peer
and nearly every request was late. Fixing that gave 2.52 s on seed 6, which looked complete and was not: seeds 7 and 9
still had 5.2 s and 5.3 s. That remainder was not diagnosed; it went with the old rules.

## Design

Repair states its symbols to the read cache and encodes from it. A request costs its expected bytes plus the square of its
expected time, both from the peer model. One in flight costs its remaining time, more if it lags, and an overdue one or a
holder whose dial failed is not planned at all. A plan that exceeds the memory is made for fewer targets.

## Reads

`cistern-sim run scenarios/reads.toml --tick-ms 5 --seed N`. The p99 is the fifth slowest read, so 0.3 s is noise.

| Variant | p50 | p99 for seeds 6, 7, 8 | Mean ratio |
| --- | --- | --- | --- |
| Commit 9c8b573 | 0.94 s | 2.73, 2.53, 2.54 | 2.73 |
| The old reads on the corrected engine | 0.99 s | 2.52, 5.21, 2.53 | 2.42 |
| Delay weight 1, lag weight 2; an unproven holder counts as 1.5 requests | 1.06 s | 2.80 | 2.56 |
| The same with lag weight 1 | 1.17 s | 3.87 | 2.22 |
| The same with lag weight 2 and each peer's last latency | 0.98 s | 2.92 | 2.43 |
| Delay weight 2; an unproven holder counts as 2 | 1.07 s | 3.06, 3.06 | 2.93 |
| Delay weight 2; lagging from 1.2 typical latencies instead of the engine's 2 | 1.00 s | 2.66, 2.71 | 2.74 |
| Delay weight 2, lag weight 4; unproven 1.2 | 1.01 s | 3.13, 2.84, 2.73 | 2.40 |
| The same, also dialing a third plan | 1.00 s | 3.08, 3.04, 2.79 | 2.42 |
| Delay weight 4, lag weight 2.5, last latency; a late read also requests the second plan | 0.98 s | 2.77, 3.23, 2.89 | 2.45 |
| **Instead, a late read counts an unproven holder as 2.2** | 0.99 s | 2.47, 3.04, 2.46 | 2.41 |
| Both | 1.01 s | 2.91, 3.25, 2.90 | 2.56 |
| The chosen one, late after 0.7 latencies instead of 2, and lag weight 5 for silence | 0.98 s | 2.87, 3.00, 2.84 | 2.62 |

Eighteen other sets of weights gave 2.5 to 3.4 s. Traces helped more than those: the slowest reads chose two unproven
holders in round after round, and most such pairs include a liar or a slow link.

On seeds 9 to 11 the p99 is 2.81, 2.60 and 2.88 s against 2.55, 2.64 and 2.59 s at 9c8b573, the p50 1.01 s against
0.97 s, and the ratio 2.41 against 2.81. So reads take about 5% longer and download 13% less.

| Case (`crates/sim/tests/reads.rs`) | 9c8b573 | Now |
| --- | --- | --- |
| 230 nodes, 40% dead or lying, seeds 1 to 3: slowest read | 14.5, 12.8, 13.8 s | 2.6, 2.4, 1.5 s |
| The same: mean ratio | 52, 22, 21 | 38, 34, 34 |
| 30 reads of one 16 MiB epoch in a second, with 64 MiB of memory | 17.4 MB, by a rebuild | 6.5 MB |

Planning with holders whose dial had failed, at a penalty, gave 3.8 s on seed 1.

## Background requests

With every audit and repair in the background, 16 greedy peers among 40 nodes with 8 Mbit/s uplinks prevented all repair:
40 audits and 0 repairs in 100 s. Now only the audit after a join is in the background, and the same run has 79 repairs.
Periodic audits are hours apart and repair has a rate limit, so neither adds much to a mass join.

A background audit asks its connected holders for a second before it dials any, and ends with no result once two thirds
of them are busy. It does not postpone the periodic audit.

## Not merged

- The audit peels to *sample given holders*, not to reach given symbols, so it keeps its own selection. Its limit on busy
  refusals stays, since a holder that delays each refusal could otherwise prolong an audit.
- The certificate sync keeps its backoff for a source that supplied nothing. The engine's would mark that peer as a suspect,
  which changes how the saved rule counts it.
- The timeouts of challenges and surveys bound the age of evidence, not a request.
