# Standing requests

## Problem

In `returning-small.toml`, 56 of the 137 s over the limit were idle uplinks, mostly of undialable holders. An undialable joiner had 128 attempts,
half of which pass both routers and a third of which reach liars, so it kept about 42 honest undialable peers. They were paired at random,
so a holder of 100 Mbit/s had as few joiners as one of 2.

## Design

A joiner leaves a request at each introducer, and a holder with a spare uplink leaves an offer at six. Either waits until the other arrives.
A holder renews until its load is `Serving`, so its joiners grow with its uplink.

| Choice | Alternative, and why not |
| --- | --- |
| Offers wait at introducers while nothing happens. | Offering once peers are loaded costs the 3 s of that average, and up to 10 s for an announcement. |
| Both sides list two bytes of each key that they know. | With the holder's list alone, its five other offers were out of date after each match. A lone joiner then found 70 of 80 holders in 20 s. |
| Ordinary requests stay. | They reach holders and introducers that run 0.2.0, and liars cannot make the new path worse than the old. |
| An attempt that connects is refunded. | The budget protects third parties, and such a peer has consented. |
| A joiner's matches are outside the budget of 128. | Lying introducers would spend it in seconds. Each still has its backoff, each subnet gets one attempt in 10 minutes, and a liar can direct as many dials by records. |
| A holder ignores the backoff while its dialed peers are loaded. | False requests fail at honest introducers too, and would have raised every backoff to 512 s before a stampede. A third of peers cannot feign the load, and the budget still applies. |
| A peer that has exchanged data may be attempted again. | At first only the peers of a slice copy could. A holder that had trimmed an idle joiner was then lost to it for 10 minutes. |

## Results

Simulated with `--tick-ms 5 --max-address-count 512`, one run each. Times are those of the slowest joiner. The *small copy* is
`returning-small.toml` with half of each group and of the missing bytes, and 2 GB of history, which leaves no raw window.

| Scenario | Build | Time | Limit | Idle uplinks |
| --- | --- | --- | --- | --- |
| The small copy | Confirmed addresses | 126 s | 55 s | 21% |
| | Also standing requests | 117 s | | 18% |
| | Also [tiers for new blocks](serving-tiers.md) | 88 s | | 13% |
| | Also the scheduler of reviews, and every liar leaves false requests or offers | 82 s | | |
| `returning-small` | 0.2.0 | 257 s, median 249 | 114 s | |
| | Confirmed addresses and standing requests | 245 s, median 176 | | |
| | Also the tiers and the [raw window](raw-window.md), in a trial build that let useful peers reconnect | 151 s, median 133 | 109 s | |
| `returning-undialable` | That build, with 48 outbound connections for a window | 161 s; 0.2.0 takes 313 | 111 s | |
| `dunmere-undialable-joiners` | 0.2.0 | 246 s, and two holders lose readiness | 109 s | |
| | Also the tiers | 169 s, and none does | | 10% |

Without the window, the oracle's 183 s for `returning-small` is thus met by the median, and not by the slowest joiner. That one received no droplet for 25 s at 90%,
and the cause was not found. Without a raw window, a holder has only 12 droplets of each epoch for each joiner, and half of the pairs
fail, so a fast holder stays idle with every joiner that it can reach. In `dunmere-undialable-joiners` the tail is that of the newcomers: the weights give them
8 MB/s until the returning nodes are done, and their downlinks limit them afterwards.

`checks/run routers --join`, on processes with 4 public nodes and 28 holders of 600 kbit/s behind nftables routers, one run each:

| Build | Holders that the joiner reached | Time |
| --- | --- | --- |
| 0.2.0 | 16 | 30.2 s |
| This one | 28 | 22.5 s |
| Every second node on 0.2.0 | 20, with all 14 of this build | 25.7 s |

Its first version had no sealed epoch, and reached 15: a node that lacks only the unsealed tail is no joiner.

## The tail of undialable newcomers

In `dunmere-undialable-joiners` the uplinks are 98% busy for two minutes. Newcomers get 11 MB/s until the returning nodes are done, and then their downlinks
limit them while a tenth of the uplinks idle. New bodies for liars take 12% of all upload. Flatter weights in `compute_weight` were tried, one run each:

| Weight, for `r` = history over what is left | Newcomers, s | Returning nodes, s | `dunmere`: the same |
| --- | --- | --- | --- |
| Square root of `r`, as built | 166 | 139 | 138 for the slowest, at 61f97855 |
| Fourth root | 165 | 140 | 137, 121 |
| Square root of `r / 8`, and at least 1; a later build | 160.2 | 141 | Not run |

The guess that the weights cause the tail was mostly wrong: a returning node is barely slower without them. None meets 160 s, and builds differ by 5 s
from noise, so the square root stays. The largest avoidable row is the poisoners' 7%, twice that of `dunmere`; why was not traced.

With [partners among joiners](#joiners-find-each-other) and the other changes of [thin-uplinks](thin-uplinks.md), the newcomers take 159.6 s instead of
168.7, and the returning nodes 146 s instead of 134. That meets 160 s by less than the noise. `dunmere` takes 144 s instead of 151, and `returning-small`
153 instead of 154. The changes were not measured apart on these three.

## Joiners find each other

Only a chance pairing of ordinary requests connected two undialable joiners, which is common among hundreds and rare among a few. An undialable
joiner now also leaves up to six offers, at one in 16 of its introducers, until they have led to 24 attempts. They count against the same budget as
a holder's. Six offers at any size took half of the 12 introducers of a test, whose joiner then found 60 holders instead of 76.

## Few holders for each undialable joiner

On machines, the undialable joiners of `scenarios/scale/home-stampede-rehearsal.toml` took over twice as long as the dialable ones. The simulator agrees on the connections: such a joiner has 10
to 15 proven introduced holders, and a holder has 9 clients, 20 other introduced peers and 25 outbound ones. It does not agree on the time. In a copy with half of the nodes and
a quarter of each rate, whose limit is 76 s, the uplinks stay 80 to 95% busy, and new bodies take about 40% of what they send.

| A holder offers its uplink | Slowest dialable joiner, s | Slowest undialable one, s | Clients of a holder | Verdict |
| --- | --- | --- | --- | --- |
| Until its load is `Serving` | 157 | 168 | 9 | Kept |
| While a request waits under 5 s | 140 | 156 | 14 to 18 | A follower lost readiness. Clients had displaced a third of the holders' proven peers. |
| Until history waits or the uplink has a queue, with the changes of [thin-uplinks](thin-uplinks.md): `experiments/offers-until-full.patch` | 150 | 165 | Not recorded | Within the noise |

The gap on machines is therefore open.

## Results of 0.2.0 on harder stampedes

| `scenarios/simulated/` | Slowest joiner | Limit | Other |
| --- | --- | --- | --- |
| `returning-undialable.toml` | 313 s | 113 s | |
| `returning-many.toml` | 314 s | 86 s | Joiners download up to 1.21 times what they lack. |
| `returning-fastest-die.toml` | 366 s | 126 s | A storing node does not recover its readiness in time. |
| `crowd-liars.toml` | 66 s | 15 s | |

## The harder stampedes now

The target is 1.6 times the limit, and a download of at most 1.1 times what a joiner lacks. One run each, with no violation.

| `scenarios/simulated/` | Build | Slowest joiner | Limit | Ratio | Download: largest median, worst | Worst lag | CPU s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `returning-undialable` | With 48 connections for a window | 164.8 s | 110.3 s | 1.49 | 1.04, 1.04 | 4 | |
| `returning-many` | The same | 132.7 s | 82.1 s | 1.62 | 1.15, 1.19 | 8 | 1,160 |
| | Also the budget below, and the cheaper serving of f595b2b2 | 130.6 s | 82.7 s | 1.58 | 1.08, **1.14** | 8 | 1,090 |
| `returning-fastest-die` | That build | 237.3 s | 166.3 s | 1.43 | 1.04, 1.05 | 7 | 710 |
| `returning-false-requests` | That build, with a trial against [dripping holders](bugs/dripping_holders_rebuild.md#the-last-slow-seeds) | 167.7 s | 112.7 s | 1.49 | 1.03, 1.03 | 4 | 470 |

**Lying addresses.** The dialable joiners of `returning-many` banned 233 keys each, and 15 MB of their 305 were false pieces. Only
droplets had the [budget for addresses that have lied](rebuild-scheduler.md). It now belongs to the peers, and applies to every
request that has a reliable source. False bytes fell to 5.1 MB, and the first lies of the 48 addresses
can account for 3 MB. Control messages take 3.8 MB, and duplicates 3.3. The joiners
lack only 240 MB, so the worst ones still miss the target.

Those rows are 5 of the median's 8%. The rest is verified bodies above the delivered prefix at the moment of readiness, which the ratio does not count as
lacked: each block of lag adds 0.75%. A second design fetched new blocks in order after the window, instead of at once. On half of each group, at about 1c03bc4c, it cut
the duplicates from 3.0 to 2.3 MB. But joiners became ready with a lag of up to 14 instead of 7, and the worst ratio rose from 1.095 to 1.144. It is not kept.

**The peak.** `returning-fastest-die` killed its holders at 30% of the joiners' output. A raw window is fetched from a random offset, so that
came after the dialable joiners were ready, and the run took 188.8 s against a limit of 122.2. They now die at 50 s. The result of 0.2.0
above has the old trigger. At about 160 s of the new run, some joiners fetch droplets instead of the window for 30 s, and their rate falls by a
quarter. The cause was not traced.

The other scenarios are no slower with that budget. The slowest joiner, one run each, before droplets were pooled:

| | `home-link` | `poison` | `chosen-loss` | `thin-peers` | `thin-uplink` | `greedy-third` | `returning-liars` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | 37.7 s | 19.6 | 0.64 | 40.5 | 75.2 | 49.8 | 64.7 |
| Now | 36.2 s | 19.6 | 0.62 | 40.4 | 71.2 | 43.6 | 54.5 |

## Sockets

A follower's 64 sockets are its outbound target, 4 for dials, and introduced peers and attempts. Clients displace other introduced peers
down to 12. The dials of reads and searches are outside that bound, and so are those of an audit or a draw of clocks.

| Lone joiner, simulated, one run each | Connections | Time |
| --- | --- | --- |
| 600 MB from raw windows at 200 Mbit/s, with the 400 outbound connections of a peel | 251, which is every node | 26 s |
| The same from 48 on, and three for each sender | 106 | 27 s |
| Those two at 1 Gbit/s | 251 and 246 | 8 and 9 s |
| The rebuild of `connection-limit.toml` | 457 | 24 s |
| With `--max-connections 128`, replacing one peer in 24 each second of a stall | 73 | 52 s |
| Replacing idle peers first | 73 | 62 s |
| Also as many each second as without the limit | 73 | 35 s |

A peel keeps its floor of 400, since the low degrees need about 125 honest slices. Four slice joiners with that flag, among 2,100 nodes of
which a third lie, took a median of 19 s and at most 61. Four without it took 28 and 45 s: the holders of the drawn id decide.

## The cost of an event

The book keeps counts of its untried addresses and of the slices that its records claim, and a dial round ranks a sample of about 512
addresses. An index of due addresses was rejected: it needs an order for each source and each urgency, in every entry. A query, its
response and a read's search for holders still scan the book. The gain in CPU time was not measured.

## A stampede beside 0.2.0, on processes

`checks/regressions/mixed_releases_stampede.py` has 150 holders of 1 Mbit/s and 16 joiners, every second of each on 0.2.0, and seals an epoch during the join. It has no liars and
no routers. In one run at 6c708d48 on four loaded cores, this release joined in 53 to 68 s and 0.2.0 in 53 to 65. No holder lost readiness, nobody was banned, and all 166 saved the new epoch.
