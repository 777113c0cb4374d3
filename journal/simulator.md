# The simulator's design

## Problem

A testnet run needs a process for each node, and its times depend on the host's load: with all cores busy,
`home-link.toml` took 68.7 s, against a limit of 34.5 s. A failure cannot be replayed. Tuning and fault finding need
the real `Protocol` in virtual time, up to 42,000 nodes.

## Decisions

The alternatives in this table were rejected by reasoning, not built.

| Question | Choice | Rejected |
| --- | --- | --- |
| Bandwidth sharing | Segments through two round-robin links, with a window; since replaced by [TCP](simulated-tcp.md) | Max-min fair flows: each change of one flow updates rates across the network, so nodes could not run in parallel, and `DataSent` would need its own model. |
| Parallelism | Windows as long as the least latency; packets ordered by time, sender and sequence | One global queue, which is serial. |
| Payload length | A pooled buffer of the real length, of which 16 bytes are written | A length field in `Buffer` or `Message`, which would exist in the product only for the simulator. |
| Liars | The testnet's `Session`, behind a `LiarEnvironment` trait | A second implementation, which would drift from the first. |
| Symbols | A pseudo-random value for each epoch and index | All zeros. That is equivalent by linearity, but a droplet decoded under the wrong id would verify. |

## Simulated and real times

Slowest newcomer's time to ready, and the median download ratio. Both sides were built from commit 6da7d1d. Other work
kept the host's 32 cores 100% busy during every real run, so the real times are upper bounds.

| Scenario | Seed | Limit | Simulated | Real | Ratio, simulated | Ratio, real |
| --- | --- | --- | --- | --- | --- | --- |
| `slow-links.toml`, 222 nodes | 1 | 21.6 s | 24.8 s | 26.0 s | 1.062 | 1.068 |
| | 2 | 21.5 s | 24.0 s | 25.0 s | 1.063 | 1.066 |
| | 3 | 21.6 s | 23.7 s | 25.6 s | 1.063 | 1.071 |
| `slow-uplinks.toml`, 226 nodes | 1 | 31.7 s | 45.6 s | 52.6 s | 1.071 | 1.084 |
| | 2 | 30.1 s | 41.8 s | 42.6 s | 1.072 | 1.084 |
| | 3 | 32.4 s | 42.8 s | 47.1 s | 1.074 | 1.088 |
| `home-link.toml`, 453 nodes | 1 | 34.5 s | 36.9 s | 68.7 s | 1.037 | 1.047 |

Where links are the limit, real runs were 2 to 15% slower than simulated ones. The `home-link.toml` row measures the
busy host, not the model: on an idle one, later code took 37.3 to 37.6 s, and 36.7 s simulated.

A later commit, one run each, slowest node: `home-link.toml` took 36.9 s simulated and 37.7 s on processes, and
`stampede-small.toml` (`--tick-ms 5`) 47.7 s and 48.4 s.

## What a run costs

CPU time of a release build on the same busy host.

| Run | Cost | Where it goes |
| --- | --- | --- |
| `home-link.toml` | 10 s | The largest item, 12%, is the Bloom filter of each peer query. |
| `poison.toml` | 58 s | Signature checks lead; each ban restarts a `reidentify` liar, which dials again. |
| `stampede.toml`, tick 0.5 ms | stopped after 160 s, unfinished | 55% in `Rebuild::poll`: while peers and not the downlink are the limit, each pass scans the whole ripple of every open epoch and finds no free peer. |
| 4,200 nodes, full address books | 8.7 GB | Every node collects 4,096 addresses. |
| 4,200 nodes, `--max-address-count 256` | 2.1 GB | |
| 200 fuzz seeds, dev profile | 250 s | |

The stampede's cost is the protocol's, not the model's. A real driver hides it by taking larger batches when it is
busy, and `--tick-ms` does the same here. Threads did not help that scenario: its liars and joiners have no `rtt_ms`, so
a window is one tick long, and on a busy host each window waits for a descheduled thread.

## 42,000 nodes

`scenarios/simulated/40000-nodes.toml` with `--tick-ms 5 --max-address-count 256`, one seed, built shortly before commit
cd33077. It passed with no violation and no honest ban. It took 23.4 GB and 5,620 CPU seconds for 54 virtual seconds,
which was 33 minutes with the 2.9 cores that the busy host left to it. The history is only two epochs.

| Group | Ready | p50 | p99 | Limit | p99 / limit | Download ratio, p50 |
| --- | --- | --- | --- | --- | --- | --- |
| Empty | 500 of 500 | 25.9 s | 37.8 s | 21.9 s | 1.73 | 1.073 |
| One epoch behind | 1,500 of 1,500 | 15.0 s | 30.6 s | 11.1 s | 2.75 | 1.099 |

The honest uplinks were never more than 35% used, yet 29% of an empty joiner's requests got `Busy`, and 36% of a
returning one's. The load is thus uneven. The cause was not isolated; the small address books of the stored nodes may
contribute.

### The tail at a tenth of the size

`4000-nodes.toml` has the same load for each node, and its newcomers' median is within 0.5 s of the above. Its slowest
newcomer took 30.3 s before the serve queue had probes and joiners shared symbols, 38.7 s with their prototype, and 35.0 s
at commit fb59653. The returning nodes' p99 was 22.6, 28.2 and 20.6 s. With one seed and 50 newcomers these do not rank the versions.

A trace of that newcomer shows 11 s at about 20 requests a second, of which 4 in 10 were refused, and then a full downlink.
It had about 4.7 MB requested, which is its window: 2 MiB plus one second of the measured rate. The likely cause is that
such a window cannot grow while half of it brings no data and a response takes most of a second. **Not fixed.** Honest
uplinks were 60, 41, 27 and 13% used by quartile of rate, so slow servers refuse while fast ones idle.

A profile of `stampede-quarter.toml` (140 CPU s) was flat: no function took over 7%. Inventories are now compared only
after a change, and `mimalloc` was tried and dropped; the host's load hid any gain from either.

## 12,600 nodes behind routers

[The figures](../docs/simulator.md#large-networks) took 2,100 and 7,800 CPU s, and 8.5 and 25 GB. The guess from the run above was 25 GB for 40,000 nodes, but
a node now takes 2 MB. Profiles of the start and of 17 sweep seeds were flat, with no function over 9%, so the simulator was not optimized.

Dials grew with the network. `seal-connections.toml`, which has no liar and no joiner, was scaled to isolate the seal, at 6c708d48:

| Nodes; dialable | Dials of an undialable node | Of a dialable one | Most sockets of any node |
| --- | --- | --- | --- |
| 1,600; 400 | 251 | 297 | 230 |
| 4,000; 1,000 | 256 | 288 | 482 |
| 12,000; 3,000 | 360 | 385 | 566 |

So the seal causes the growth, and only once dialable nodes outnumber the 1,024 ids, below which the scenario gives each its own. Random ids need
265 holders instead of 200, which would explain a factor of 1.33 of the 1.41. No larger run confirms that the growth ends. The socket peaks look like the
[rebuild after a late body](holder-visits.md#results), which dff1d598 fixed later; they were not traced, and these sizes did not run again.

Nodes that lack only the unsealed 250 MB take over four times their limit. They receive 7 MB/s of raw bodies on a 25 MB/s link, and after the
seal fetch 247 MB of droplets. **Not fixed.**

For 77 TB, `long-chain` ran once with `HEADER_COUNT` at 38,500,000 and a longer timeout: a reader synced in 27 CPU s and 84 MiB, and the full node served
1.7 s after its start. Its 119 MiB exceed the least `--memory-limit`; the run had the default limit.

## Bugs found

| Finding | Cause | Fix |
| --- | --- | --- |
| A node with two missing bodies of a sealed epoch never recovered (1 of the first 200 seeds). | A liar announced every raw body and answered `Busy`, which is not suspicious. Its offer kept the epoch on the raw path, although honest droplets were plentiful. | A raw fetch that gains no body for 5 s plus 8 typical latencies makes droplets the first choice for 30 s. Test: `raw_bodies_that_are_offered_and_never_sent_do_not_block_a_rebuild`. |
| A node kept part of a raw epoch on disk for ever (seeds 292 and 378). | It had its slice, and waited for enough holders to be connected before it replaced the bodies by droplets. Nothing raised its demand for peers above the idle count. | Such an epoch raises the demand as a whole unsaved epoch does. Both seeds are tests. |

Two findings were the simulator's own mistakes:

- It flagged every prune of an epoch that was not saved, which failed 34 of the first 180 seeds or so. Pruning the
  partial raw copy of an epoch that came from droplets is intended.
- A joiner that started while every honest node was down got only a liar as its seed, and banned it. The testnet gives
  it the addresses of nodes that are down, and now the simulator does too.

## Figures that the manual no longer has

The manual keeps only figures of the current code. These were not measured again in the same form.

| Figure | Method | Why not |
| --- | --- | --- |
| `greedy-third`: 38.6 to 46.3 s by the kind of greedy request, downloading 1.01 to 1.09 times | `--tick-ms 5` at 8f139df | Only the committed scenario ran again: 43.6 s at 6c708d48, and **53.9 s** at e62723f2. That loss is not traced. |
| With 6f1e2f3: `returning` 490 s, `returning-small` 257, `returning-undialable` 313, `returning-many` 314, `dunmere-undialable-joiners` 246 | `--tick-ms 5 --max-address-count 512` | They are the earlier release's, and deterministic. |
| `dunmere`: 136 s with a limit of 103, and a lag of 9 | The same, on a development build between 00a09d33 and c1b35e7d | It took 151 s at 6c708d48, for a cause that is not traced. |
| A slice join's `download_ratio` of 1.042 | `slice-join.toml` at 9c8b573, one run | It needs 2,420 processes, and the host was busy. |
| 7 million headers: a full node syncs in 5.8 (5.5–6.6) s, and idles in 21 MiB | `long-chain` at 9c8b573 | A full newcomer now exits without 174 GB of free disk space, so the experiment's newcomers are readers. |

The components looked slower than at 9c8b573 on an idle Zen 3 (decoding 2.73 GB/s, serving 0.88 CPU s/GB, import 3.84 GB/s). 6f1e2f3 ran
alternately and is within the noise of them; 9c8b573 did not run on that host. Three runs each, in their order, with the 1,000 processes of
`reads.toml` on 16 other cores:

| | 6f1e2f3 | 8d5486ef |
| --- | --- | --- |
| CPU time that the host withheld, s | 1, 141, 606 | 1, 640, 101 |
| Decoding, GB/s | 2.52, 2.40, 1.43 | 2.65, 2.20, 1.77 |
| Serving, CPU s/GB | 1.23, 1.40, 1.65 | 1.25, 1.77, 1.64 |
| Import of 3 GB from a file, GB/s | 2.16, 2.11, 1.49 | 2.61, 2.05, 2.19 |
| From a pipe | 0.75, 1.40, 0.81 | 1.68, 0.85, 1.27 |
| First read, p50, s | 1.18, 1.17, 1.42 | 1.16, 1.43, 1.19 |
| Header sync of a full node, s; idle MiB | 6.8, 6.4, 12.4; 31 | Timed out for lack of disk space |
