# Where the time goes in the full-size stampede, second table

## Question

[The first table](stampede-time.md) led to changes in introductions, in the order of service, in the fetch of a sealed epoch and in the timing of proofs. Scaled copies in the simulator gain from each, but
they have little idle uplink, cannot save the new epoch, and missed a bug that only real sockets show. Do the changes hold with 6,000 processes: do the idle uplinks fill, do joiners stay under the cap, do holders stay ready,
and what then limits the p99? As before, the scenario's 500 machines are the smallest set that answers it.

The first run, of 0a1b9987, showed two regressions that no scaled copy had shown. A second run asks whether their fixes hold at that size, and what they cost the joiners.

In that run, 60 undialable holders lost readiness. [The fix](bugs/unbounded_slots_starve_followers.md) had run only in the simulator, which never showed that loss. A third run asks whether the holders
now stay ready, and what that fix and the other bug fixes up to ab801bae cost the p99, the median `download_ratio` and the storage cap.

In that run 135 lost readiness. The [fix of the cap on unsent pieces](bugs/unbounded_slots_starve_followers.md#the-cap-on-unsent-pieces), 0744f12a, and the [exemption of fast clients](bugs/slow_clients_throttle_idle_server.md), 20b2549f,
had run only on one machine, which cannot hold 6,000 processes. A fourth run asks whether honest undialable holders stay ready with both, and what they cost the p99 of 318 s, the median `download_ratio` of 1.13 and the storage cap.

## Result

The [third run](#the-run-of-ab801bae) and the [fourth](#the-run-of-1b7c7756) have their own sections. One run each, with the first table's machines and faults. The two new runs used 350 and 359 core-hours.

| | fbac5cc6 | 0a1b9987 | 161e22b3 | Target |
| --- | --- | --- | --- | --- |
| Limit, s | 185 | 192 | 192 | |
| Worst group's p99, s | 539 | 327 | **309** | 300 |
| p99 of all; last, s | 528; 549 | 306; 344 | 301; 310 | |
| Dialable; undialable returning nodes, p50, s | 215; 432 | 272; 278 | 261; 282 | |
| Worst group's median `download_ratio` | 1.25 | 1.40 | **1.13** | 1.1 |
| Holders that lost readiness | 11 | 2,411 | **60** | 0 |
| Joiners over the cap | 114 | 1,743 | **0** | 0 |

Three of the four targets are missed, and readiness is worse than at fbac5cc6. Against the first run's limit, 309 s is 1.67 times. The limit is counted as [before](stampede-time.md#the-run); why the report
now gives 192 s was not traced. Dialable joiners are 20% slower than before, since they no longer get most of the holders.

The run of 0a1b9987 is why a scaled copy is not enough. Idle uplinks had carried the new blocks, so filling them [starved every follower](bugs/hidden_queue_starves_followers.md), which
[subscribed to liars](bugs/idle_claims_take_subscriptions.md) that claimed to be idle. And [one raw copy in each subnet](bugs/one_raw_copy_spreads_saved_epoch.md) made nearly all joiners store a saved epoch.
The expectation was that serving followers first would cost the joiners 15 s. It cost none: they had spent their last 30 s waiting for the same late blocks.

`scenarios/simulated/home-stampede-quarter.toml`, with `--tick-ms 5 --max-address-count 512`; a run takes three CPU hours:

| | fbac5cc6 | 161e22b3 | 161e22b3, new seed 7717 |
| --- | --- | --- | --- |
| Limit, s | 187 | 184 | 181 |
| Worst group's p99, s | 419 | **270** | **269** |
| Dialable; undialable returning nodes, p50, s | 194; 358 | 182; 261 | 176; 261 |
| Worst group's median `download_ratio` | 1.32 | 1.17 | 1.17 |
| Holders that lost readiness | 659 | 2 | 0 |

## Each change's own gain

Each is from the simulator, on a different scaled copy and mostly from one run, so they neither add up nor predict the machines. Under 4% is noise.

| Change | Slowest joiner, s | Other effect |
| --- | --- | --- |
| [No second download at the seal](seal-during-join.md) | 119 to 79 | `download_ratio` 1.51 to 1.15 |
| [Deferred proofs](proof-deferral.md) | 112 to 83 | Holders' proofs take 0.1 MB instead of 10 |
| [Tiers of service](full-uplinks.md) | 125 to 111 | Liars' share 10 to 7% |
| [Bodies leave loaded holders to droplets](joiner-bodies.md) | 99 to 89 | |
| [Tied last requests](tied-requests.md) | 60 to 53 | |
| [Matching of holders and joiners](stampede-matching.md) | 123 to 120: noise | No copy has idle holders. On the machines their idle share before the seal fell from 15 to 4%. |
| [Dialability from a simultaneous open](bugs/early_open_proves_dialability.md) | Not modeled | It needs a router that forwards an unsolicited SYN, as the test network's do. So part of the machines' gain will not show behind stricter routers. |

No cheap copy kept the quarter's gap. The simulator costs 5 to 20 ms for each node and second, with a flat profile. Copies with slower links were dominated by control traffic and ran no faster. Those with
256 symbols and time compressed four times take 5 to 11 core-minutes, and have a gap of 1.3 between undialable and dialable joiners instead of 1.8.

## Phases

At 161e22b3, in seconds from a joiner's start: p50, p90, last. The tail from the p90 is 18 s, against 84.

| Phase | newcomer | returning | undialable-newcomer | undialable-returning | All |
| --- | --- | --- | --- | --- | --- |
| Headers | 1, 2, 4 | 1, 2, 4 | 2, 3, 6 | 1, 2, 4 | 1, 3, 6 |
| 100 peers | 3, 5, 8 | 4, 8, 18 | 5, 13, 20 | 6, 16, 20 | 5, 14, 20 |
| Epoch 0 delivered | 88, 175, 310 | 1, 1, 2 | 200, 243, 298 | 1, 1, 3 | 1, 197, 310 |
| Epoch 1 delivered | 269, 290, 310 | 260, 284, 303 | 278, 289, 298 | 281, 291, 310 | 277, 290, 310 |
| Epoch 2 delivered, or ready | 270, 292, 310 | 261, 285, 307 | 278, 291, 302 | 281, 293, 310 | 277, 292, 310 |
| Ready | 270, 292, 310 | 261, 285, 307 | 278, 291, 303 | 282, 293, 310 | 277, 292, 310 |

## Computing, sending, disk and waiting

Shares of a node's time up to 357 s of the run, when 90% were ready. The rows are defined as in the first table.

|  | newcomer | returning | undialable-newcomer | undialable-returning | honest | undialable-honest |
| --- | --- | --- | --- | --- | --- | --- |
| Computing, of one core | 15.5% | 10.4% | 8.1% | 6.5% | 6.8% | 3.8% |
| Threads in the run queue | 32.6% | 22.1% | 19.7% | 16.7% | 10.7% | 8.9% |
| Sending, of the uplink | 92.7% | 94.7% | 94.8% | 95.8% | 98.9% | 94.5% |
| Receiving, of the downlink | 14.9% | 9.4% | 13.2% | 8.4% | 3.6% | 3.3% |
| Any task of the machine on disk | 0.5% | 0.5% | 0.5% | 0.5% | 0.5% | 0.5% |
| At the tip, and not ready | 0.0% | 0.1% | 0.0% | 0.0% |  |  |
| Lacking headers | 0.5% | 0.5% | 0.6% | 0.5% |  |  |
| Lacking only newer blocks | 0.4% | 0.5% | 0.5% | 0.5% |  |  |
| Lacking sealed epochs | 99.1% | 98.9% | 98.8% | 99.0% |  |  |

A joiner's own work is 15 to 31% of its time. For the rest it waits for peers' uplinks, while its own is full.

| Uplinks | MB/s | Run, s | To joiners | To holders | To liars | Unattributed | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| honest | 901 | 80 to 200 | 68% | 23% | 4% | 3% | 1% |
| honest | 901 | 200 to 300 | 64% | 27% | 5% | 3% | 2% |
| honest | 901 | 300 to 357 | 57% | 32% | 8% | 3% | 1% |
| undialable-honest | 2631 | 80 to 200 | 63% | 26% | 6% | 0% | 4% |
| undialable-honest | 2631 | 200 to 300 | 59% | 25% | 6% | 0% | 9% |
| undialable-honest | 2631 | 300 to 357 | 43% | 24% | 15% | 3% | 16% |
| newcomer, returning | 625 | 80 to 200 | 84% | 2% | 4% | 9% | 2% |
| newcomer, returning | 625 | 200 to 300 | 76% | 5% | 9% | 5% | 5% |
| newcomer, returning | 625 | 300 to 357 | 65% | 13% | 12% | 5% | 5% |
| undialable-newcomer, undialable-returning | 1875 | 80 to 200 | 96% | 1% | 1% | 0% | 1% |
| undialable-newcomer, undialable-returning | 1875 | 200 to 300 | 90% | 4% | 3% | 1% | 3% |
| undialable-newcomer, undialable-returning | 1875 | 300 to 357 | 78% | 6% | 8% | 3% | 6% |
| All | 6033 | 80 to 200 | 76% | 15% | 4% | 2% | 2% |
| All | 6033 | 200 to 300 | 71% | 17% | 5% | 1% | 5% |
| All | 6033 | 300 to 357 | 58% | 18% | 11% | 3% | 10% |

## Why the last ones were last

They waited for others. The first tenth start within the first second, and keep 23 to 53 introduced holders against 8 to 12. The last tenth end 13 to 30 s after the median, with the same number of bytes
and nearly the same peers, on machines with 0.7 idle cores against 0.9.

## What stands in the way

- **The uplinks are full.** Until 300 s of the run, 2 to 5% is idle, 4 to 5% goes to liars, and 15 to 17% is the holders' new blocks, which the limit lets liars carry. With honest uplinks carrying those, the
  first table counted 215 s. The rest is the liars' 110 GB, duplicates and control traffic (3 to 13% of a download), and 10% idle in the last minute. In a scaled copy, an oracle that starved every liar gained 8%.
- **60 undialable holders lose readiness,** for 10 s at the median and 110 s at most, on 53 machines. Their uplinks and round trips are ordinary. They have 9 introduced holders against 11, of which 6 send against 8, and
  verify 0.33 MB/s of the chain's 0.40. A lagging follower ranks its sources, but seeks no further introduced holder. That is untried.
- **Dialable newcomers download 1.13 times history,** and some newcomers up to 1.8 times. The latter was not traced.

Not measured: the proofs of epoch 2, which wait until the load ends, and so began only as the run was stopped. Commits after the run removed a deeper queue of piece requests (61d4dc5d), and changed the requests of a host that lacks CPU time (e1cc97b1), which these machines may trigger.

## The run of ab801bae

**The holders do not stay ready: more lose readiness than before the fix, and for longer.** One run with the same scenario, machine sizes and power loss, for 466 core-hours, of which 195 went to starting the machines.

| | 161e22b3 | ab801bae |
| --- | --- | --- |
| Holders that lost readiness | 60 | **135** |
| Their time not ready, s: p50, most | 10, 110 | 80, 255 |
| Limit, s | 192 | 188 |
| Worst group's p99, s | 309 | 318 |
| All joiners, s: p50, p90, last | 277, 292, 310 | 291, 307, 334 |
| Worst group's median `download_ratio` | 1.13 | 1.13 |
| Joiners over the cap | 0 | 0 |
| Idle honest uplink: before the seal, after it, last minute | 2, 5, 10% | 4, 9, 12% |
| Steal time on the holders' machines, 80 to 300 s | 4% | 19% |

The runs differ by 58 commits and by their machines, so neither difference can be attributed to the fix. Besides the steal time, machines 100, 204, 251, 313 and 325 were at times unreachable from many joiners.
This run also lasted 423 s instead of 385. [The bug's file](bugs/unbounded_slots_starve_followers.md#on-500-machines) says who lost readiness.

## The run of 1b7c7756

**All holders stay ready, and the run passes every check. The p99 stays at 318 s, so that target is missed,** as is that of the `download_ratio`. One run with the same scenario and machine sizes, for 480 core-hours, of which
184 went to starting the machines. By a scheduling mistake, the same 25 machines lost power at 112 s instead of 128. The run lasted 445 s.

| | 161e22b3 | ab801bae | 1b7c7756 | Target |
| --- | --- | --- | --- | --- |
| Holders that lost readiness | 60 | 135 | **0** | 0 |
| Limit, s | 192 | 188 | 187 | |
| Worst group's p99, s | 309 | 318 | **318** | 300 |
| All joiners, s: p50, p90, last | 277, 292, 310 | 291, 307, 334 | 281, 294, 345 | |
| Worst group's median `download_ratio` | 1.13 | 1.13 | **1.14** | 1.1 |
| Joiners over the cap | 0 | 0 | **0** | 0 |
| Idle honest uplink: before the seal, after it, last minute | 2, 5, 10% | 4, 9, 12% | 2, 5, 13% | |
| GB from honest nodes to liars, up to the 90% | 110 | 95 | 111 | |
| Steal time on the holders' machines, 80 to 300 s | 4% | 19% | 7% | |

The p99 is 1.70 times the limit, which is counted as [before](stampede-time.md#the-run). The run differs from ab801bae by 41 commits and by its machines. 161e22b3 is nearer in steal time: against it, the median joiner is 4 s slower and
the p90 2 s, which one run cannot tell from noise. The gain over ab801bae may be only the lower steal time. That does not explain the holders, since 161e22b3 lost 60 with less of it, and
[their counters moved as predicted](bugs/unbounded_slots_starve_followers.md#the-fix-on-500-machines). 0744f12a and 20b2549f were not run separately.

### Where the time goes

Seconds from a joiner's start: p50, p90, last. The tail from the p90 is 51 s, against 27. The single requests are new blocks: a holder lags by 2 at the median, 3 at the p99 and 5 at most.

| Phase | newcomer | returning | undialable-newcomer | undialable-returning | All |
| --- | --- | --- | --- | --- | --- |
| Headers | 1, 2, 4 | 1, 2, 12 | 2, 3, 13 | 1, 2, 16 | 1, 2, 16 |
| 100 peers | 2, 4, 13 | 3, 9, 20 | 5, 13, 24 | 4, 15, 23 | 4, 14, 24 |
| Epoch 0 delivered | 82, 181, 221 | 1, 1, 2 | 210, 233, 322 | 0, 1, 2 | 1, 206, 322 |
| Epoch 1 delivered | 263, 288, 319 | 263, 286, 333 | 280, 292, 322 | 284, 294, 336 | 280, 293, 336 |
| Epoch 2 delivered, or ready | 263, 289, 328 | 264, 287, 341 | 281, 293, 333 | 285, 295, 344 | 281, 294, 344 |
| Ready | 263, 289, 332 | 264, 287, 342 | 281, 293, 337 | 285, 295, 345 | 281, 294, 345 |

Shares of a node's time up to 359 s of the run, when 90% were ready. A joiner's own work is 14 to 32% of its time. For the rest it waits for peers' uplinks.

|  | newcomer | returning | undialable-newcomer | undialable-returning | honest | undialable-honest |
| --- | --- | --- | --- | --- | --- | --- |
| Computing, of one core | 16.3% | 10.2% | 7.7% | 6.1% | 7.3% | 3.3% |
| Threads in the run queue | 26.7% | 18.0% | 16.0% | 13.6% | 10.5% | 7.8% |
| Sending, of the uplink | 92.8% | 95.0% | 94.9% | 96.2% | 98.6% | 95.2% |
| Receiving, of the downlink | 15.2% | 9.2% | 12.9% | 8.0% | 3.7% | 3.3% |
| Any task of the machine on disk | 0.2% | 0.2% | 0.2% | 0.2% | 0.3% | 0.3% |
| At the tip, and not ready | 0.0% | 0.0% | 0.0% | 0.0% |  |  |
| Lacking headers | 0.4% | 0.5% | 0.6% | 0.4% |  |  |
| Lacking only newer blocks | 0.4% | 0.4% | 0.3% | 0.3% |  |  |
| Lacking sealed epochs | 99.2% | 99.1% | 99.1% | 99.3% |  |  |

| Uplinks | MB/s | Run, s | To joiners | To holders | To liars | Unattributed | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| honest | 901 | 80 to 200 | 34% | 47% | 14% | 4% | 1% |
| honest | 901 | 200 to 300 | 31% | 47% | 16% | 4% | 2% |
| honest | 901 | 300 to 359 | 36% | 39% | 16% | 4% | 5% |
| undialable-honest | 2631 | 80 to 200 | 73% | 19% | 5% | 1% | 2% |
| undialable-honest | 2631 | 200 to 300 | 70% | 18% | 4% | 1% | 6% |
| undialable-honest | 2631 | 300 to 359 | 46% | 15% | 13% | 4% | 22% |
| All | 6033 | 80 to 200 | 76% | 16% | 5% | 2% | 2% |
| All | 6033 | 200 to 300 | 72% | 16% | 5% | 2% | 5% |
| All | 6033 | 300 to 359 | 57% | 16% | 10% | 4% | 13% |

The holders' total share is nearly unchanged, but new blocks moved to the dialable uplinks: 47% of those until 300 s, against 23 to 26%, and 18 to 19% of the undialable ones, against 26 to 27%. Joiners so get half as much from dialed holders, and more from
the others. **Liars get 14 to 16% of the dialable uplinks, against 4 to 6%.** They probably request new pieces as followers do, which was not traced. Their share of all honest uplinks rose by at most one point.

### Why the last ones were last

53 joiners took over 300 s, and the p99 of all is 307 s. The last 20 were on 7 of the 210 joiners' machines:

| Machines | Joiners of the last 20 | Ready, s | Cause |
| --- | --- | --- | --- |
| 349 | 10, with the last nine | 310 to 345 | Its cores were 1% idle from 320 to 400 s, while its ten nodes finished their epochs. |
| 296 | 3 | 308 to 314 | Its cores were 8% idle from 80 to 340 s, against 37% for the median joiner. |
| 323, 324, 375, 394, 413 | 7 | 309 to 322 | Their tunnels lacked links at 100 s, as those of 17 machines did; two others did at the end. Their cores were at least 36% idle. |

The worst group's p99 is its fourth slowest node, and those four were on machines 349, 394 and 323. So the machines probably account for the last 15 to 20 s of it. The rest is [the full uplinks](#what-stands-in-the-way): the p90 is only 6 s under the target.

Not measured: the proofs of epoch 2, and later commits. Of those, 127099db restores the cap on unsent pieces beside a single client for history. Undialable newcomers still download up to 1.8 times history, which was not traced.

## Data

`scenarios/scale/reports/` has `home-stampede.json.xz` and `home-stampede-samples.json.xz` of 1b7c7756. The earlier runs' files have their commits in their names. `experiments/tabulate_stampede.py` prints these tables and further ones.
