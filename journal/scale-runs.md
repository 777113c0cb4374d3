# Runs on several machines

Method, hardware and current figures are in `docs/scale.md`. Every number here is from a single run. The runs
of 0.1.0 used 794 core-hours, and those of 0.3.0 847.

## The runner

Runners that never communicate need every shared fact to be a function of their arguments. Plans already were. Live
blocks became a function of the start time, and bans between machines are classified at the merge.

Each machine must regenerate 200 GB to encode three slices.

| Cost | Option | Measured |
| --- | --- | --- |
| Body hashes for the headers | On every machine | 46 CPU s on the development machine |
| | Once, copied as a 3.2 MB file (chosen) | none; the encoder still verifies every body |
| Encoding | Each body streamed into 36 accumulators while in cache (chosen for up to 4 slices) | 4.1 CPU s for 10 GB; at most 139 s for 200 GB on one core |
| | The bulk encoder, which holds the epoch | at most 49 s for 20 GB and 29 slices; not measured for 3 slices |

The first rehearsal, with 22 runners on loopback, reported 9 `wrong_block` violations: "291 blocks delivered, but only 290
exist". The checker was wrong. A runner had stopped its chain before its last sample, while another still posted blocks.
The chain now grows until the nodes are dead, and blocks are posted 400 ms late to cover clock differences.

## Long haul and loss

Nothing broke. The first four runs had no cap, and used builds from before the dial window below.

| Run | Ready | Plain transfer | Over limit | `download_ratio` |
| --- | --- | --- | --- | --- |
| Rehearsal: 20 GB, 22 machines | 89 s | 2,515 Mbit/s | 1.40 | 1.017 |
| Its loss, with 8 machines left stopped | 80 s | | 1.26 | 1.018 |
| Long haul | 728 s | 2,307 Mbit/s | 1.04 | 1.008 |
| Loss | 599 s | | 0.86 | 1.007 |
| Long haul, capped at 1,600 Mbit/s | 1,121 s | not measured | 1.12 of the cap | 1.009 |
| Loss, capped likewise | 1,041 s | 1,530 Mbit/s | 1.04 of the cap | 1.015 |

The rehearsal's newcomer received only 80 MB in its first 8 s, because the 29 nodes on each core were starting too.

A short plain transfer is a weak limit on these machines. The loss run beat it, and two repeats gave 1,416 and
1,565 Mbit/s. A cap on the newcomer's link gives a limit that no run can beat. Both attempts to measure a
transfer beside the capped long haul began after their start time, so its limit is the cap itself.

The capped long haul was fastest while a site was cut off: 1,590 Mbit/s, against about 1,450 with all three. The cause was not examined.

For the first loss run, the surviving machines were restarted from their disks, and the lost ones were erased and partitioned
off before the newcomer started. For the second, they were destroyed 17 s before it started.

## Stampede with the runner's shaper

No rehearsal on 100 machines with shaped nodes ended with all 200 joiners ready. The limit is 107 to 109 s.
Joiners start at 60 to 70 s. The builds also differ by scheduler changes, so the rows do not isolate one change.

| Rehearsal | Stopped at | Ready | Unready with under 100 peers at 100 s | p50 of newcomers, returning |
| --- | --- | --- | --- | --- |
| 1 | 175 s | 104 | not counted | never, 102 s |
| 2 | 232 s | 170 | 34 of 187 | 147 s, 110 s |
| 3: dial window always on | 224 s | 156 | 0 of 132 sampled | 148 s, 118 s |
| 4: dial window after slow dials | 340 s | 199 | 0 of 131 sampled | 177 s, 123 s |
| 5: capped deadlines, hedges on an idle link | 393 s | 198 | 0 of 129 sampled | 183 s, 130 s |

### Handshake collapse (fixed)

Some joiners kept about 10 peers and received 2 MB in two minutes. Wrong guesses: a staller held the header claim; a raw
fetch did not raise the demand for peers. Debug logs of 28 joiners with few peers had 3,966 inbound TLS timeouts and 17,903
connections closed by the peer. Such a process got 5% of a saturated core. It dialed 400 peers at once, all handshakes
advanced too slowly to meet the 10 s timeout, and all were repeated.

| Limit on dials in progress | Time to 300 peers on a healthy network (virtual; at most 7 round trips are allowed) |
| --- | --- |
| 48, plus those opened in the last 2 s | 750 ms, too slow |
| 48, plus 8 for each opened in the last 250 ms | 525 ms, too slow |
| The same, but only for 60 s after 48 dials were slow at once (chosen) | within the bound |

The chosen form loses the first burst: at 80 s, 19 of 139 joiners had under 100 peers, against 1 of 140 with the window
always on and 40 of 191 without it. The median did not improve; the starved joiners had left their share to the others.

### Old tails (checker fixed)

Rehearsal 3 had 11 `unpruned_epoch` and `disk_use` violations, all of joiners that were still rebuilding after 60 s. They
held a part of an epoch raw and had no slice of it yet, so they were right to keep it. The checker now excuses an old tail
until the node has that epoch's slice. Nodes that are ready are checked as before.

### A stuck epoch after overload

In rehearsal 5, two newcomers had received 420 MB of a 403 MB history, had 406 peers on a network that was idle by then,
and stayed at 50% for 90 s and 42 s until the run ended. Both had been starved of CPU for their first 140 s. The cause is not
confirmed. Candidates:

- The peak rate decays to that of dripping stallers and live blocks. The time that the link needs for the dripped requests
  then extends their own deadlines.
- Service times and failure counts from the overload are only corrected by new responses, so no peer qualifies for a hedge.

The simulator did not reproduce it with a slow link in place of a slow CPU: four newcomers throttled to 2 or 0.5 Mbit/s for
140 s were all ready within 17 s afterwards. With dripping peers added it did; [rebuild-liveness](rebuild-liveness.md) has the fixes.

### CPU

During rehearsal 1 the median machine was at 98%. One moved about 5,500 packets a second each way, with 32% steal, and the
tunnel took about a third of the core. The shaper's 8 ms rounds made packets of a few kilobytes.

## Stampede with the machines' caps

The shaper was replaced by a cap on each machine, so a droplet is two packets and `transfer` measures the limit. Joiners got their
own machines, since a cap applies between sites. Poisoners and stallers got separate machines, so that a banned poisoner does not
lower the rank of a staller at its address. The old `behind = "130 MB"` was just short of two epochs, and became 140 MB. The builds
differ except where noted. All joiners became ready in every run.

| Run | Machines | Limit | Newcomers, p99 | Returning, p99 | Found |
| --- | --- | --- | --- | --- | --- |
| Rehearsal 6 | 100 | 150 s | 148 s | 128 s | Stallers turned up to 30 s after the first joiner, and supplied true data until then. They now turn within 6 s. |
| Rehearsal 7, the build of 6 | 300 | 151 s | 153 s | 131 s | Connection churn |
| Rehearsal 8 | 100 | 149 s | 140 s | 115 s | 4 `disk_use` violations; this is the committed report of the rehearsal |
| Stampede, 5% lose power | 1,000 | 151 s | 169 s | 136 s | |
| Stampede, no fault, the same build | 1,000 | 139 s | 166 s | 131 s | |

Rehearsal 7 was to test a delay that the tunnels add to first packets among more than 256 machines. It did no harm.

### Connection churn (reduced)

In rehearsal 7 the median joiner machine was 99% busy. One of them moved 3,900 packets a second, and opened about 90 connections a
second: each joiner replaced a 24th of its peers every second. In a mass join every peer is slow or lacks the epoch, and a
large network always has an untried address. Over half of the packets were between joiners.

A rebuild that is not stalled now pays for replacements with verified droplets. In the simulator, one run each:

| Scenario | Dials of a newcomer, and of a returning node | p99 of newcomers, and of returning nodes |
| --- | --- | --- |
| A tenth of the stampede, before | 1,785, 2,726 | 165.9, 151.5 s |
| After | 1,011, 931 | 165.6, 136.8 s |
| `scenarios/stampede.toml`, before | 1,034, 770 | 39.9, 25.4 s |
| After | 821, 668 | 40.4, 26.4 s |

`home-link.toml` and `poison.toml` did not change. On machines the gain was not isolated, and the joiners' cores are still full on 1,000.
A stall of any open epoch still lifts the limit.

### Raw bodies for an epoch that was not stalled (fixed)

In rehearsal 8, four newcomers had 9 to 44 MB on disk against a cap of 8 MB. Two had received 35 and 48 MB within 2 s, about ten times their
usual rate, which fits raw bodies from a returning node on the same machine. The nodes' logs were not kept, so the cause is read from the code: an
epoch counts as stalled while it has no request, a later epoch has none while earlier ones take every free peer, and 2 s of that started a raw
fetch. Servers had just begun to refuse clients for up to 5 s.

Where 1.5 droplets a symbol are offered, an epoch is now fetched raw only after it and every earlier one have been stalled for 4 s. Neither run
on 1,000 machines had a violation, with 1,000 newcomers together. No test on one machine reproduces the case.

### Open

- **Packet loss at the caps.** An honest machine retransmits 400 to 650 segments a second, and the median `download_ratio` is 1.13 to 1.21. Sampled
  connections had backed off to retransmission timeouts of 6 and 22 s. Only an MTU of 60,000 was tried.
- **The tail on 1,000 machines.** With the power loss, half of the newcomers were ready by 134 s and the last at 198 s, while the honest caps were mostly
  idle from about 140 s on. The slowest had received a third of history by then. Some joiner machines were still saturated, but the cause is not confirmed.
- **Sharing on a slow uplink.** In the simulated tenth, newcomers with 1 Mbit/s took 166 s before joiners shared symbols and servers probed, and 304 and 272 s with
  two later builds. In the first of those their own uplinks were full, and the honest ones 41 to 57% used. With 2 Mbit/s they took 176 s. After the
  later changes to the probes, 1 Mbit/s gives 221 s.

A simulation of all 8,000 nodes reached 166 virtual seconds in 33 minutes on 6 threads of a loaded machine, and was stopped.

## Results of commit 9c8b573

The stampede's "limit" below is not a true bound ([limit](limit.md)): the median joiner beat it.

The scenarios are in `scenarios/scale/`, and the merged reports were there until commit 6c708d48. Each figure is from one run. Only the stampede's rehearsal has violations;
the sections above have their fix, which the runs on 1,000 machines include.

The machines are AMD EPYC virtual machines with 1 core and 4 GiB. Their traffic passes through user-space tunnels with
an MTU of 60,000, which use the same core and apply the delays and caps. A cap drops what exceeds a short queue. Processor
speeds differ by up to a factor of 2.

### Stampede

`stampede.toml` has 403 MB in 6 epochs on 1,000 machines. 2,000 joiners start within 10 s: 500 empty, and 1,500 with their
disks, 140 MB (over two sealed epochs) behind.

| Machines | Nodes on each | Cap between each and the joiners | Round trip to the joiners | Lose power |
| --- | --- | --- | --- | --- |
| 0 to 159 | 10 honest | 30 Mbit/s | 120 ms | 0 to 13 |
| 160 to 319 | 10 honest | 60 Mbit/s | 70 ms | 160 to 173 |
| 320 to 399 | 10 honest | 120 Mbit/s | 30 ms | 394 to 399 |
| 400 to 599 | 10 poisoners or stallers | 60 Mbit/s | 70 ms | 400 to 407, 592 to 599 |
| 600 to 999 | 5 joiners | 5 Mbit/s | 2 ms | |

The limit is from `transfer --receivers 600 999 --senders 0 399 --connections 20`, just before each run. The target is a
p99 within 1.25 times the limit.

| | No fault | 5% of machines lose power 40 s after the first joiner, for good |
| --- | --- | --- |
| Ready | 2,000 of 2,000 | 2,000 of 2,000 |
| Plain transfers, summed | 23,898 Mbit/s | 23,951 Mbit/s |
| Limit | 139 s | 151 s for the remaining nodes; 138 s for all |
| Newcomers: p50, p99, slowest | 124, 166, 181 s | 134, 169, 198 s |
| **Their p99 over the limit** | **1.20** | **1.12**; 1.22 for all |
| Returning nodes: p50, p99, slowest | 97, 131, 146 s | 107, 136, 166 s |
| Median `download_ratio`: newcomers, returning | 1.13, 1.21 | 1.13, 1.21 |
| Peak peer count of a joiner: least, median | 384, about 445 | 369, about 442 |
| Peak memory of a joiner, under a limit of 384 MiB | 344 MiB | 345 MiB |

- **The joiners' machines are a limit too.** With the power loss, the median one was at least 95% busy for 100 s. The five
  nodes took about a fifth of the core; most of the rest went to the tunnel, the kernel and steal time.
- **The honest caps are full and drop packets.** The honest machines put about 150 Mbit/s each into caps of 60 on average,
  retransmissions included.
- **The limit counts the honest stored nodes only.** Without a fault they sent 435 GB, and the joiners received 486 GB of
  which they lacked 414. The rest came from other joiners and from liars, so a joiner can beat the limit.

### Long haul and loss

`long-haul.toml` has 200.9 GB in 2 MB blocks, and 603 storing nodes, a third of them lying, on 201 machines in three
sites 40, 90 and 120 ms apart. The newcomer is pinned to 2 cores of an 8-core machine, whose link is capped at
1,600 Mbit/s. Setup takes at most 159 s a machine.

| | Long haul | Loss |
| --- | --- | --- |
| Faults | 14 machines lose power for 30 s; a site is cut off for 90 s | The 81 honest machines from `select-loss` (40%) are destroyed before the newcomer starts, so 201 of the 360 remaining nodes lie |
| Ready, with every block verified | 1,121 s (21.7 h for 14 TB) | 1,041 s |
| Limit at the cap | 1,004 s | 1,004 s |
| Ready over limit | 1.12 (target 1.15) | 1.04 |
| `download_ratio` | 1.009 (target 1.02) | 1.015 |
| Peak memory, under the default limit of 1 GiB | 906 MiB, constant from 2% of history on | 965 MiB; 925 MiB at 4% and 961 MiB at 16% |
| CPU | 2.3 s/GB | 2.7 s/GB |

**The cap and the tunnel are the limit, not the newcomer's cores.** A plain transfer from 100 machines reached 1,530 Mbit/s
under the cap before the loss run, which itself held about 1,595. The long haul has no transfer of its own. It ran on a build from before
joiners shared symbols and servers probed their uplinks.

### Against the simulator

The simulator gives each node its own link, and has no packet loss and no CPU time for the protocol or a tunnel.
`scenarios/simulated/stampede-rehearsal.toml` is a tenth of the stampede with the power loss; the whole has not been simulated to its
end. Times are the newcomers' p99.

| Run | Machines | Simulator | Simulator's `download_ratio`, and the machines' |
| --- | --- | --- | --- |
| Long haul, simulated without faults | 1,121 s | 1,010 s | 1.005, 1.009 |
| Stampede, `--tick-ms 2`, joiners' uplinks of 1 Mbit/s | 169 s on 1,000; 140 s on 100 | 272 s | 1.13, 1.13 |
| The same with 2 Mbit/s | | 176 s | 1.09, 1.13 |

The simulator is 10% too fast on one full link. In the stampede it depends on the joiners' uplinks: at 1 Mbit/s the data
that a joiner serves fills its uplink and delays its own requests. On the machines, requests to stored nodes do not pass the
5 Mbit/s cap, so those runs do not show this. The table is for the build of the stampede on machines; with the later
changes to the probes, 1 Mbit/s gives 221 s.

## A rejoin before release 0.2.0

`scenarios/scale/rejoin.toml` on [241 machines](../docs/scale.md) with BBR at MTU 1500, whose links are tunnels with 55 ms buffers. Eight newcomers
and eight returning nodes join 200 holders of 7 to 30 Mbit/s, under 2 MB live blocks and a seal. Processors differ between machines.

| Slowest of | Commit | Runs | Ready, s | `download_ratio` |
| --- | --- | --- | --- | --- |
| Newcomers | 8f139df | 1 | 109 | 1.05 |
| Returning nodes | 064f936 | 3 | 80 (79–82) | 1.15 |

The simulator's limit for that network is 65 s. The uplinks are full, and new blocks take about 40% of them. Holders retransmit a
fifth of their uplink's rate, so the household's other flows lose packets too: their median delay grows by 45 ms, but at 7 Mbit/s over
one TCP handshake in ten needs a retry.

## Release 0.3.0

### Questions that one machine cannot answer

| Question | Why 32 cores cannot answer it | Smallest set of machines |
| --- | --- | --- |
| How many shaped nodes does a core carry at MTU 1500, with 2 MB live blocks? | Loopback has no tunnel and no small packets. The answer sizes the last run. | 50 of 2 cores: `home-stampede-rehearsal.toml` |
| Is the new code faster than 9c8b573 where 6f1e2f3 was 1.7 times slower, with no violation? | That regression came from real queues and packet counts, and 800 nodes saturate 32 cores. | The same 100 of 1 core: `stampede-rehearsal.toml` |
| Does a rebuild of 200 GB still hold its link and its memory, also after a chosen 40% loss? | The slices take 1.45 TB of disk. | 202: `long-haul.toml` |
| Do 2,000 joiners behind routers end within 1.5 times the limit, through a seal and a power loss? | 6,000 processes need over 1 TB of memory, and no run with real TCP has had introductions at this size. | From the first answer: `home-stampede.toml` |

### A tenth of the stampede behind routers

Two runs on 50 machines of 2 cores at MTU 1500, with the runner's shaper. Both were stopped before all joiners were ready. The limit is 179 to 184 s.

| Build | Stopped after | Dialable newcomers, returning: p50 | Undialable ones ready | Holders that lost readiness | Busiest 30 s of the median machine |
| --- | --- | --- | --- | --- | --- |
| 6c708d48 | 300 s | 244, 221 s | 0 of 38, 0 of 113 | 16 of 267 | 74 to 100% |
| 8d5486ef | 480 s | 214, 182 s | 1 of 38, 107 of 113 (p50 415 s) | 10 of 267 | 85 to 99% |

In the first, undialable joiners had no introduced holder. A node made one attempt for each local IP address in 10 minutes, and a machine has 13 nodes. The rehearsal on
loopback had too few undialable nodes to show it. A local host now gets one attempt for each port; the bound for a public subnet is unchanged.

That was not the only cause, as had been guessed. In the second, undialable joiners had 3 to 20 introduced peers, since the holders were full and had stopped offering
([standing requests](standing-requests.md)). This tenth also has only 66 dialable slices, which neither finish a peel nor save an epoch, so the last newcomers fetched two epochs
again, raw. It answered its question: a core carries under 6 shaped nodes, and the tunnel takes more of it than they do.

### The stampede behind routers

The first run had 500 machines of 2 cores, the most that were available, an MTU of 60,000 and the build 8d5486ef. It was stopped 110 s after the first joiner, since it had shown its
bottleneck and its cores were full: the median holder's machine went from 57% to 90% when the joiners started, and a joiner's was at 99%.

- Inbound slots ran out, and each joiner [dialed 45 times a second](inbound-slots.md#a-network-with-too-few-slots). Early joiners had 160 to 180 honest holders, late ones 21 to 24.
- Late returning nodes had received 11 to 23 MB after 90 s, and an early one 320 MB.
- Four of the 1,215 holders on the sampled machines lost readiness.

The question for the second run: with refusals limited, and undialable joiners introduced to each other, do all joiners become ready, and at what ratio? It takes
3 cores a machine to stay under 80%.

All did, at 95e28305, with a p99 of 523 s against a limit of 185 s. The medians were 220 to 234 s for dialable joiners and 428 s for undialable ones, and 19 of 2,411 holders lost readiness.
Machines 0 to 16 and 282 to 289 lost power 127 s into the run, for good. The guess on cores was wrong: the median honest machine still reached 83%, with
a fifth of that stolen by its host, and the liars' were full, since each ban restarts a poisoner.

- A sampled machine's joiners dialed 12 to 16 times a second, not 45. That gain was not isolated from the other changes between the builds, and the first run has no end to compare with.
- On one sampled machine, 13 of 15 holders' uplinks were at least 80% used 180 s into the join. So little is idle, and the bytes go elsewhere: a joiner had uploaded 480 MB, its whole uplink, after 410 s.
- Slots are still divided by arrival. Late undialable joiners had 70 to 105 peers and received 83 to 154 MB in 165 s, while dialable ones had 390 and were almost done. By then the seal had turned the
  tail that the late ones lacked into a third epoch.
- 167 of the 500 dialable joiners passed the storage cap, by 81 MB at the median and 205 MB at most, and no undialable one did. Their logs were not kept. The sizes fit one saved epoch that was stored raw. The guess is the
  rule for [partitions](bugs/partition_fetches_saved_history.md): these nodes finished while no holder had a free slot, so they saw too few slices to call the epoch saved.

[A later run](stampede-time.md) kept the counters and logs. A fair division of slots, or releasing a holder whose 12 droplets are used, is the next design to try.

### The long haul

The machines are in three sites, 40, 90 and 120 ms apart. The newcomer started once all holders were up, and the lost machines were destroyed 10 s before the second one started.

`download_ratio` rose from 1.009 and 1.015 at 9c8b573 to 1.096 and 1.071, evenly over the run, and the time is that surplus. The cause was not found.

| Trial | Downloaded over verified bytes |
| --- | --- |
| 8d5486ef, for 15 s | 1.067 |
| With `experiments/unclamped-segments.patch`, the same | 1.065, so the receive buffers are not the cause |
| The simulator on 8 GB, which loses no packet | 1.008 |
| After the loss, 8d5486ef in its first 35 s | 1.13 |
| The same with a newcomer of 6f1e2f3 | It stopped at 0.9 GB for the 20 s of the trial, so the round in which this began is unknown. |

The newcomer had queued 7.3 million packets out of order. The guess is that droplets are replaced while TCP recovers, and then arrive.

### The rehearsal against 9c8b573

The 100 machines and links of [the stampede of 0.1.0](#stampede), seed 7204, alternating. The runs ended 180 to 190 s after the joiners started, which was too early for the new build.

| Build | Newcomers: p50, slowest, s | Returning: p50, p99, s | Median `download_ratio` | Holders' CPU, s | Busiest 30 s: holders' machines, joiners' |
| --- | --- | --- | --- | --- | --- |
| 8d5486ef | 128, 178 | 108, 133 | 1.12, 1.20 | 1,090 | 91%, 100% |
| 9c8b573 | 119, 124 | 88, 102 | 1.15, 1.23 | 760 | 47%, 86% |
| 8d5486ef | 125, two not ready | 105, 145 | 1.10, 1.19 | 1,104 | |
| 9c8b573 | 121, 124 | 90, 100 | 1.15, 1.23 | 771 | |
| 8d5486ef | 126, two not ready | 103, 148 | 1.10, 1.20 | 1,088 | |
| 9c8b573 | 121, 128 | 89, 102 | 1.14, 1.23 | 754 | 46%, 87% |
| 5b5c8430 with `experiments/unclamped-segments.patch` | 119, 152 | 93, 133 | 1.17, 1.27 | 1,064 | 68%, 98% |

No run had a violation, so the breach of the storage cap is gone, but the old build is still faster. The twelve slowest newcomers of a run were all on the ten machines that
have two of them, and those cores were full. With `--memory-limit 384MiB`, a joiner announces segments of 5,983 bytes, a quarter of the buffer that it can keep for each connection, and the
tunnel's cost is for each packet. The old build received segments of 60,000.

The second design removes the clamp and keeps 240 KB for each connection. That restores the medians and about half of the tail. It was rejected: it gives up the bound on socket memory, and gains nothing at
MTU 1500, where both builds have the same segments. The cause of the remaining tail was not measured. Half of what holders sent on their busiest connections were retransmissions.
