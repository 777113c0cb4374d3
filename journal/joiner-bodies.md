# Which uplinks carry a joiner's bodies

## Problem

Bodies are over half of the bytes of [the stampede](stampede-time.md), and any peer can supply them. Dialable holders are the only source of droplets
that most undialable joiners reach, and spent about 40% of their uplinks on bodies. A joiner also fetched the newest blocks first, although it is ready
without the last 15.

Figures are from `scenarios/simulated/home-stampede-bodies.toml` (250 nodes, limit 51 s), one run each. Under 4% is noise. The base differs between the tables.

## Options

| Variant | Undialable returning nodes: p50, p99, s | Undialable newcomers | MB of bodies for the former | Joiners' bodies at 35 to 65 s, % of the dialable holders' uplinks | Verdict |
| --- | --- | --- | --- | --- | --- |
| Reference | 87, 99 | 85, 92 | 109 | 35 to 40 | |
| A: the newest 10 only from `Idle` peers, and none is due at once | 83, 92 | 84, 99 | 95 | 37 to 38 | Kept, with 7. Fewer bytes; the time is within the noise. |
| A, and none from a `Serving` peer that was dialed or owes a droplet | 81, 89 | 80, 86 | 94 | 18 to 25 | **Chosen** |
| A, a random first height, and none from a `Serving` or `Syncing` peer that owes a droplet | 89, 94 | 89, 93 | 99 | 34 to 39 | Lost: [`experiments/random-tail-start.patch`](../experiments/random-tail-start.patch) has the random height |

Seven blocks instead of ten leave a joiner that has just become ready eight blocks of margin. In a run in which followers lagged, ten left it at 12 to 15.

With the chosen variant as the reference (81, 88 s):

| Variant | p50, p99, s | Other effect | Verdict |
| --- | --- | --- | --- |
| Followers take a body of up to five blocks from a dialed `Serving` peer only if no other offers it | 82, 88 | Followers' share of those uplinks falls by a tenth | Not kept |
| No hedge of a late body's last pieces, and offers every 400 ms | 80, 87 | Followers' duplicates fall from 4.4% to 2.0%, and their lag rises by up to a block. Offers fall by a third. | The hedge stays, since readiness is the scarcer. A loaded node offers every 300 ms. |

| Slowest joiner, s | Without the rules | With them |
| --- | --- | --- |
| `dunmere-quarter.toml` | 123 | 125, and the largest download ratio is 1.023 instead of 1.022 |
| `stampede-tail.toml` | 20 | 20 |

## Wrong guesses

- **Joiners should exchange the tail early.** Their uplinks are over 90% full within 15 s anyway, with symbols. With different first heights, bodies took
  50 to 80% of them. The tail then ended early, and the holders, which have no symbols, were a quarter idle at the end.
- **Announcements are much of the control traffic.** By bytes, in three scenarios: hellos are 30 to 45%, offers of pieces 10 to 18%, announcements 11 to 15%,
  and echoes with their replies 12 to 20%. All of it is about 1% of the uplinks, so only the offers to `Syncing` subscribers were removed.
- **Two batches measured something else.** With fewer than `min_saved_slices` stored nodes, every follower downloaded 60 MB of droplets from about 90 s on.

## As built

The rules apply while a node announces `Syncing`, rebuilds an available epoch, and no stream waits in the unsealed blocks. They end for a raw fetch that
replaces a stalled peel, and while a raw window has no request under way. They depend only on each source's own claim, so a liar can exclude only itself.

A false `Idle` attracts requests for the seven newest bodies, which nothing waits for.

## Open

- A joiner that has finished its epochs takes the rest of the tail from any peer. That is most of what dialable holders still send as old bodies.
- Liars that deliver were not measured as sources, since the scenario has none.
