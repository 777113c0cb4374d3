# One fetch engine

## Problem

Commit 9c8b573 had ten request loops, each with its own timeouts and ranking, and requested only droplets that it could verify
on arrival. Such droplets are few, so slow peers idled, and deadlines that were tuned on fast peers cancelled healthy requests.
This entry supersedes [rebuild-scheduler](rebuild-scheduler.md), [rebuild-liveness](rebuild-liveness.md) and
[scheduling-trade-offs](scheduling-trade-offs.md). Their `experiments/rebuild-policies` depended on the old scheduler, and runs at 9c8b573.

## Decision

`docs/fetching.md`. All figures are from `cistern-sim run FILE --tick-ms 5`, one run of each seed, unless they say otherwise.

| Scenario | Limit, s | 9c8b573, s | This design, s |
| --- | --- | --- | --- |
| `thin-peers` | 32.4 | 270 | 37 |
| `thin-uplink` | 64.8 | timeout | 69 |
| `returning-liars` | 37.6 | timeout | 50 |

## Ablations

Each rule was disabled by setting its constant to an extreme value. The set is 22 networks derived from tuning seeds of the
[sweep](sweep.md), reduced so that each runs in seconds. They are **not** held-out seeds, and are easier than the whole sweep.
The figure is the geometric mean of the time over the limit. The ablations precede the last six rows of "Failures".

| Without | Mean | Worst | `download_ratio` |
| --- | --- | --- | --- |
| (nothing) | 1.226 | 4.88 | 1.018 |
| Hedging | 1.495 | 20.47 | 1.011 |
| Requests for droplets that cannot be verified yet | 1.317 | 6.57 | 1.018 |
| Sharing between joiners | 1.284 | 4.81 | 1.017 |
| The epoch's deadline | 1.242 | 4.88 | 1.025 |
| Elimination before a stall | 1.235 | 4.88 | 1.018 |
| Expiry of a peer's record | 1.234 | 4.65 | 1.018 |
| The doubled time of an unproven peer | 1.234 | 5.04 | 1.018 |
| Replacing slow peers | 1.233 | 5.19 | 1.018 |
| The link window | 1.228 | 4.32 | 1.024 |

Rules against liars gain nothing there, so they were also ablated on 9 scenarios in which a third of peers lie:

| Without | Mean | `download_ratio` | Kept |
| --- | --- | --- | --- |
| (nothing) | 1.183 | 1.071 | |
| The trust window | 1.216 | 1.076 | yes |
| The cost of an unverifiable droplet | 1.209 | 1.076 | yes |
| Weighting a slow request less in the link window | 1.208 | 1.078 | yes |
| Replacing slow peers while peers are the limit | 1.204 | 1.070 | yes |
| The budget for addresses that have lied | 1.185 | 1.090 | yes |
| Replacing slow peers on a full link | 1.183 | 1.071 | no |
| A budget for trying unproven peers | 1.179 | 1.068 | no |

## Failures

| Attempt | Result |
| --- | --- |
| A window of 2.5 times the load at the last change of rate | It overshoots: `slow-downlink` took 67.7 s with a `download_ratio` of 1.24. |
| Judging a trial against the previous round, not the peak | Noise only ever raises the window. |
| Trials that halve the window | `thin-uplink` took 90 to 107 s. |
| More frequent offers of symbols; ignoring degrees while sharing | No gain. |
| Taking one slow round as proof that the link is not full | The simulator passed. On processes, a doubled window delays all completions for a round, so the window went from 17 to 268 MB in 1.3 s. `home-link` peaked at 715 and 786 MiB (limit 768) with a ratio of 1.06 to 1.10. Requiring a drop of the moving average gave 478 MiB and 1.033. |
| Bounding the window by an eighth of the decode budget | It idles slow peers where memory is small. With 112 MiB and peers that are throttled for 60 s, the median of 16 seeds was 71 s, against 62 s without it. |
| Counting requested bytes of later epochs as slack | Requests to dripping peers then delay hedges: seed 2 of that scenario took 88 s. |
| A window that never shrinks | It grew while `slow-link` was throttled: `download_ratio` 1.14 to 1.16 in the simulator. Restoring the earlier window when the earlier rate returns gave 1.03 to 1.05, but 1.07 to 1.10 on processes (6 runs), where the rate is noisy. |
| No hedge before 2 or 4 times the time that all requested bytes take | With timeouts that allow for the local queue, 7 runs each on processes: 1.015 to 1.057, and 1.016 to 1.030. The second raised the mean of 12 scenarios from 1.19 to 1.22. |
| Limiting replaced responses to 4% or 2% of the link's *recent* peak | 1.027 to 1.046, and 1.019 to 1.029; means of 1.20 and 1.22. Dripping peers lower that peak, and one seed took 99 s. With the highest rate ever measured, 7 of 10 seeds took over 75 s. Chosen: 2% of that rate, and no limit on a link that is half idle. |
| `RECORD_LIFETIME_LATENCIES` = 0 | 1 of 32 seeds took over 75 s, not 2, but the mean of the reduced sweep rose from 1.224 to 1.231. |

The window of this entry is superseded by [rebuild-capacity](rebuild-capacity.md).

## Open

- The worst seed has 384 MiB of memory on a 10 Gbit/s link. Memory holds little more than one epoch, so the link idles at the end of each.
- `dunmere` is at 2.4 to 2.7 times its limit. Relaying 2 MB blocks takes about half of the uplinks that joiners can dial; with
  20 KB blocks it takes 120 s (9c8b573: 189 s).
- After those peers recover, their old speeds are remembered for too long: some seeds take over 75 s. 9c8b573 took 65 to 68 s on 12 seeds.
- The audit's peel, the backoff of certificate requests and the fallback of reads still have timers of their own.
