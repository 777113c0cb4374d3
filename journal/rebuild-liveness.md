# Bounding the time of an epoch

**Problem.** In a rehearsal, two newcomers stayed on one epoch for 40 to 90 s on an idle network ([scale-runs](scale-runs.md)).
Every scheduling decision rested on estimates that only responses correct, and the wrong estimates kept away the requests
that would have corrected them.

**Method.** The simulator, with two epochs of 128 droplets of 256 KiB and a link that needs 2.7 s. `crates/sim/tests/liveness.rs`
keeps such cases. Each cell is the range of seconds to ready over 4 to 8 seeds.

| Case | Before | After |
| --- | --- | --- |
| 30 honest peers throttled until 60 s, 15 dripping | 101–133 | 64–69 |
| 12 honest peers, and 3 dripping ones that peeling needs | 92–141 | 9–12 |
| 12 honest peers, and 3 at 0.5 Mbit/s; the one seed that needs them to peel | 49 | 8 |

The second case was not among the suspects, and is the worst. It needs no overload: a peer that drips the singletons of a narrow
ripple has no substitute, never misses a deadline, and keeps the solver from starting. Which case the rehearsal hit is not known.

## Changes

| Change | Its own gain |
| --- | --- |
| A response that a later one overtook fourfold is no load on the link, and a full window admits a request eventually. An idle peer's record expires after 5 s. | Together, with an expiry of 8 s: 101–133 to 64–70 s in the first case. Not measured apart. |
| On an idle link a slow request has no slack, and is hedged even if no peer is expected to be faster. | 66–73 to 64–69 s in the first case. |
| A probe that uses no estimate. | None in the first case. With the newcomer at 1 Mbit/s until 255 s and silent peers, the first version cut the worst seed from 272 to 260 s and the chosen one to 265 s. It is kept for its bound: each probe resolves a symbol or occupies a liar. |
| The solver ranks slow peers lower, and plans again when they are late. | 49 to 33 s in the third case. |
| A slow peel starts the solver. | 33 to 8 s in the third case. |

The cost is on a slow local link, where probes and hedges cannot win. At 2 Mbit/s with these short epochs the download ratio rose
from 1.02 to 1.05. On `slow-uplinks.toml` it rose from 1.08 to 1.09, and `home-link.toml` and `poison.toml` did not change.

## What failed

- **Two more probes for each that won**, and probes during progress. At 2 Mbit/s the download ratio was 1.09 to 1.11.
- **Starting the solver after one slow second** with few requests open. On `slow-uplinks.toml` the uplinks are the limit and
  the plan fetched unverifiable droplets from poisoners: up to 74 s instead of 41, at a ratio of 1.38. It now takes three
  slow seconds with most holders idle.
- **Ranking a peer lower at 3 typical latencies**, with no floor. On a full link that is noise, and it favored hidden liars:
  `stopping-set-hidden.toml` took up to 12.4 s instead of 9.0. The floor is 1 s.
