# Where the time goes in the full-size stampede

## Question

`scenarios/scale/home-stampede.toml` took 2.8 times its limit, and [that run](scale-runs.md#the-stampede-behind-routers) kept no logs or counters. In which phase do joiners
spend the time, which resource is full meanwhile, who gets the holders' uplinks, and why do nodes pass the storage cap or lose readiness?

One machine cannot answer it: 6,000 processes need over 1 TB of memory, and the simulator has no CPU, disk or TCP. The smallest set is the scenario's 500 machines,
with 3 cores each, since 2 were full.

[The second table](stampede-time-2.md) shows the same run after the changes.

## The run

One run of commit fbac5cc6, on 500 virtual machines of 3 cores, with BBR and tunnels at an MTU of 60,000. Processors differ by up to a factor of 2. Joiners start at 60 to 70 s of the run.
Machines 0 to 16 and 282 to 289 lose power at 128 s, for good, and count in no figure. Epoch 2 is sealed at 200 s. One further liars' machine was unreachable from many joiners for a
time. The run and two rehearsals on 10 machines used 439 core-hours, of which 132 went to starting the 500.

**The p99 is 528 s, and the last joiner took 549 s: 2.9 and 3.0 times the limit of 185 s.** The tail from the p90 is 84 s. All 2,000 became ready with the right output, but 114 passed the storage cap, and
11 of 2,411 holders lost readiness.

The [limit](limit.md) is the least time in which the uplinks can supply all joiners. As a check: they lack 1,022 GB at their start, and need about 1,090 GB after 185 s, less the newest 20 blocks. The honest
uplinks, joiners' included, sum to 6.0 GB/s, which gives 180 s. The limit lets liars carry relay; if honest uplinks carry all 0.96 GB/s of the holders' new blocks, the same count gives 215 s.

**Joiners wait for other nodes' uplinks, and the undialable ones cannot reach the idle ones.** CPU, disk and downlinks are far from full.

## Phases

Seconds from a joiner's start: p50, p90, last. Returning nodes start with epoch 0 and 29 blocks of epoch 1. Epochs download concurrently, and epoch 2 is the raw tail until its seal.

| Phase | newcomer | returning | undialable-newcomer | undialable-returning | All |
| --- | --- | --- | --- | --- | --- |
| Headers | 1, 2, 6 | 1, 3, 8 | 2, 4, 7 | 2, 3, 11 | 2, 3, 11 |
| 100 peers | 3, 6, 11 | 4, 8, 28 | 6, 31, 122 | 6, 39, 283 | 5, 31, 283 |
| Epoch 0 delivered | 75, 108, 169 | 1, 1, 2 | 255, 485, 526 | 0, 1, 2 | 1, 246, 526 |
| Epoch 1 delivered | 201, 226, 324 | 199, 237, 293 | 363, 491, 526 | 370, 446, 530 | 351, 444, 530 |
| Epoch 2 delivered, or ready | 209, 237, 341 | 206, 249, 366 | 431, 517, 546 | 432, 465, 530 | 417, 465, 546 |
| Ready | 232, 265, 343 | 215, 262, 366 | 431, 518, 549 | 432, 465, 531 | 417, 465, 549 |

The scenario has no reads. Its single requests are new blocks, whose lag is [below](#who-loses-readiness).

## Computing, sending, disk and waiting

Mean shares of a node's time: a joiner's from its start until it is ready, and a holder's from 60 s, up to 531 s of the run, when 90% were ready. The first five rows overlap. The last four
divide a joiner's time by what it lacks.

|  | newcomer | returning | undialable-newcomer | undialable-returning | honest | undialable-honest |
| --- | --- | --- | --- | --- | --- | --- |
| Computing, of one core | 17.5% | 12.4% | 6.4% | 5.5% | 8.9% | 3.8% |
| Threads in the run queue | 36.8% | 27.2% | 16.5% | 14.6% | 18.6% | 14.2% |
| Sending, of the uplink | 88.4% | 91.5% | 84.6% | 88.2% | 97.0% | 80.9% |
| Receiving, of the downlink | 19.2% | 11.7% | 9.2% | 6.5% | 3.7% | 3.3% |
| Any task of the machine on disk | 0.6% | 0.6% | 0.5% | 0.5% | 0.6% | 0.6% |
| At the tip, and not ready | 7.7% | 4.2% | 0.1% | 0.0% |  |  |
| Lacking headers | 0.4% | 0.6% | 0.5% | 0.4% |  |  |
| Lacking only newer blocks | 0.3% | 0.4% | 0.2% | 0.2% |  |  |
| Lacking sealed epochs | 91.6% | 94.8% | 99.3% | 99.5% |  |  |

A joiner's own work (computing, receiving and disk) sums to 13 to 37% of its time. For the other 63 to 87% it waits for peers' droplets, symbols and bodies, while it sends to other joiners.
A holder sends, and otherwise waits for requests.

The machines add delay that a home node would not have: the run queue above, summed over a node's threads. Their cores, up to the 90%; the last three columns are parts of the first three, and the
remainder of those is mostly the tunnel:

| Machines | user | system | softirq | steal | idle | iowait | sampler | runner | nodes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Holders | 20% | 26% | 6% | 13% | 35% | 0% | 2% | 1% | 23% |
| Joiners | 21% | 26% | 5% | 14% | 34% | 0% | 2% | 2% | 23% |
| Liars | 32% | 33% | 6% | 17% | 12% | 0% | 2% | 0% | 38% |

### The uplinks

Shares of the summed rates. "To joiners" includes relay to those that are ready. "Unattributed" is what sockets carried between their last sample and their close.

| Uplinks | MB/s | Run, s | To joiners | To holders | To liars | Unattributed | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| honest | 901 | 80 to 200 | 72% | 13% | 7% | 7% | 1% |
| honest | 901 | 200 to 380 | 50% | 18% | 19% | 6% | 8% |
| honest | 901 | 380 to 531 | 38% | 9% | 42% | 6% | 5% |
| undialable-honest | 2631 | 80 to 200 | 48% | 28% | 8% | 1% | 15% |
| undialable-honest | 2631 | 200 to 380 | 32% | 31% | 7% | 1% | 29% |
| undialable-honest | 2631 | 380 to 531 | 14% | 27% | 10% | 0% | 49% |
| newcomer, returning | 625 | 80 to 200 | 77% | 0% | 3% | 15% | 5% |
| newcomer, returning | 625 | 200 to 380 | 70% | 7% | 8% | 8% | 7% |
| newcomer, returning | 625 | 380 to 531 | 57% | 10% | 24% | 6% | 3% |
| undialable-newcomer, undialable-returning | 1875 | 80 to 200 | 89% | 0% | 2% | 2% | 7% |
| undialable-newcomer, undialable-returning | 1875 | 200 to 380 | 84% | 4% | 2% | 1% | 9% |
| undialable-newcomer, undialable-returning | 1875 | 380 to 531 | 66% | 7% | 4% | 3% | 20% |
| All | 6033 | 80 to 200 | 67% | 14% | 6% | 3% | 9% |
| All | 6033 | 200 to 380 | 55% | 18% | 7% | 3% | 17% |
| All | 6033 | 380 to 531 | 38% | 16% | 14% | 3% | 29% |

- **Undialable holders have 44% of all honest uplink, and half of it is idle at the end.** Only 14% then goes to joiners. The idle ones are the fast ones: the quarter above 14 Mbit/s has 59% of the group's rate, and is
  77% busy before the seal and 48% after it. The slower half stays above 80%.
- **Dialable holders stay full, with a growing share for liars.** Those get 42% from 380 s on, when 1,200 joiners still wait. Up to the 90%, liars take 258 GB, or 9% of all honest uplink: 112 GB for stallers, 103 for poisoners and 43 for greedy nodes.
- **Connections churn.** A joiner's status listed at least 1,000 to 1,800 closed connections on average, of which 85 to 94% were refusals or evictions at an inbound limit.

Mean MB of a joiner until it is ready. `from_holder` is from holders that connected to it or were introduced, nearly all of them undialable.

|  | downloaded | verified | from_dialed_holder | from_holder | from_joiner | from_liar | uploaded |
| --- | --- | --- | --- | --- | --- | --- | --- |
| newcomer | 1073 | 908 | 41 | 350 | 575 | 23 | 247 |
| returning | 613 | 539 | 45 | 311 | 202 | 17 | 240 |
| undialable-newcomer | 984 | 911 | 142 | 95 | 712 | 17 | 441 |
| undialable-returning | 637 | 591 | 127 | 91 | 387 | 16 | 432 |

Undialable joiners get 61 to 72% of their bytes from other joiners. They fetch little twice: their median `download_ratio` is 1.06 and 1.09, against 1.25 and 1.18 for dialable ones. But the
ledger grows by 0.4 MB/s, which is over a quarter of what an undialable returning node receives.

## Why the last ones were last

Medians. Peers are mean connections from 120 s to the seal.

|  | Ready, s | Start after the first, s | Dialed holders | Other holders | Joiner peers | MB verified at the seal | MB until ready | Machine's idle cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| newcomer, first tenth | 145 | 0.6 | 172 | 47 | 227 | 766 | 895 | 0.9 |
| newcomer, all | 232 | 5.7 | 37 | 11 | 256 | 647 | 1052 | 0.8 |
| newcomer, last tenth | 268 | 6.2 | 36 | 7.4 | 259 | 599 | 1207 | 0.9 |
| Correlation with Ready |  | 0.56 | -0.60 | -0.75 | 0.38 | -0.82 | 0.75 | 0.10 |
| returning, first tenth | 94 | 0.6 | 168 | 60 | 265 | 475 | 495 | 1.0 |
| returning, all | 215 | 4.9 | 37 | 13 | 325 | 353 | 594 | 0.9 |
| returning, last tenth | 273 | 5.7 | 35 | 8.0 | 330 | 280 | 674 | 0.9 |
| Correlation with Ready |  | 0.50 | -0.57 | -0.79 | 0.56 | -0.81 | 0.79 | -0.16 |
| undialable-newcomer, first tenth | 248 | 0.9 | 221 | 19 | 115 | 615 | 893 | 0.9 |
| undialable-newcomer, all | 431 | 5.0 | 35 | 0.0 | 107 | 313 | 980 | 0.9 |
| undialable-newcomer, last tenth | 529 | 6.1 | 34 | 0.0 | 76 | 160 | 1032 | 0.9 |
| Correlation with Ready |  | 0.54 | -0.77 | -0.80 | -0.32 | -0.88 | 0.58 | -0.07 |
| undialable-returning, first tenth | 160 | 0.6 | 218 | 20 | 82 | 460 | 507 | 0.9 |
| undialable-returning, all | 432 | 4.9 | 34 | 0.4 | 94 | 98 | 651 | 0.9 |
| undialable-returning, last tenth | 494 | 5.9 | 32 | 0.0 | 65 | 68 | 694 | 1.0 |
| Correlation with Ready |  | 0.65 | -0.91 | -0.91 | -0.01 | -0.95 | 0.93 | 0.00 |

**They waited for others, with too few sources.** Slots go by arrival: those that start in the first second keep about 200 dialable holders, and the others about 35. The median undialable
joiner has no introduced holder before the seal, and one after it. Among those, the last tenth also has 30% fewer joiners as peers. It is not a slower machine or a fault, and the extra work is mostly the blocks that
arrived while they waited.

Two smaller causes concern epoch 2, which the median holder finds saved at 300 to 310 s:

- 195 dialable joiners delivered it, and then took over 10 s to become ready. 174 of them stored more of it raw meanwhile, and logs give the reason as "unsaved epochs, which peers keep raw, are not stored raw yet". The median
  newcomer among them downloaded 140 MB in that time, and the median returning node 67 MB.
- 89 joiners pruned their raw bodies of it before they had delivered it. The two last dialable returning nodes held all 270 MB, and downloaded the epoch again: 356 and 366 s, against a p99 of 296.

## Who passes the storage cap

|  | Over the cap | Added raw bodies of epoch 1 | MB: p50, most | For, s | From, s | Pruned epoch 2 undelivered | Epoch 2 to ready, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| newcomer | 27 | 82 | 20, 58 | 100, 330 | 295, 340 | 0 | 11, 43, 76 |
| returning | 87 | 110 | 212, 212 | 10, 45 | 285, 355 | 4 | 3, 25, 43 |
| undialable-newcomer | 0 | 42 | 10, 58 | 25, 385 | 395, 445 | 11 | 0, 0, 31 |
| undialable-returning | 0 | 1 | 140, 140 | 5, 5 | 490, 490 | 74 | 0, 0, 8 |

At its first report, the excess was 119 MB at the median and 205 MB at most. Every excess that the samples show is raw bodies of epoch 1, which was saved before the run. No node stored epoch 0 raw. The checker allows all of epoch 2 throughout, so it misses a node that has pruned that.

- **Returning nodes write the whole rest of the epoch at once,** and prune it about 10 s later. That fits the saver, which stores a decoded epoch that has no proof after 30 s. Five of the 87 show no such
  file in any sample, so theirs probably lasted under 5 s.
- **Newcomers add bodies slowly, and never more than 58 MB,** which is exactly the part that returning nodes hold raw. That fits `is_kept_raw_by_most_holders`, which counts any overlap as keeping the epoch.
  They keep it for 100 s at the median.

## Who loses readiness

A block is 5 s, and a node is not ready beyond 15. Lags are from 60 s to the 90%.

|  | Count | Lag in blocks: p50, p99, most | Not ready, s: p50, most | Dialed holders | Other holders | MB/s verified before the seal |
| --- | --- | --- | --- | --- | --- | --- |
| honest | 598 | 3, 6, 9 | 0, 0 | 15 | 88 | 0.37 |
| undialable-honest | 1813 | 3, 8, 34 | 0, 240 | 25 | 10 | 0.37 |
| undialable-honest, not ready | 11 | 7, 29, 34 | 140, 240 | 22 | 3 | 0.29 |

All 11 are undialable, on 11 machines, with uplinks of 0.6 to 27 Mbit/s. Each had the newest header when it first lost readiness, and lacked bodies. They have 3 introduced holders against 10, so they
depend on the full dialable ones, and receive less than the ledger's 0.40 MB/s. So does the median holder before the seal.

## Data

`scenarios/scale/reports/home-stampede-fbac5cc6.json` is the merged report. `home-stampede-fbac5cc6-samples.json.xz` beside it has each node's counters at 5 to 60 s, the logs of the 125 nodes with a violation and of
each group's last 10 joiners, and each group's counts of log lines, closed connections and responses. `load_archive` in `experiments/combine_samples.py` reads it. Some figures in the text
were counted separately, from the samples before their reduction. This prints the tables:

```sh
python3 experiments/tabulate_stampede.py scenarios/scale/reports/home-stampede-fbac5cc6-samples.json.xz
```

To repeat the run, start `experiments/sample_host.py record` with `nice -n -15` beside [each runner](../docs/scale.md). Once all joiners are ready, end both with `SIGTERM`, and run `pack`, which
wrote 40 to 104 KB a machine. `combine_samples.py 135` then writes the archive and the reports for `merge`.

What failed in the rehearsals: on loopback, `ss` starved among 126 nodes on 2 cores at the normal priority. On 10 machines, every status was missing, since the API is on the loopback address there.
