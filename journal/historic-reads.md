# Historic reads, and how consumers share memory

## Problem

A stream of one block rebuilt its whole epoch: 256 MiB for 2 MB. The target, with 1,000 nodes on home links and a third
of them lying, is a median of 2.5 times the block's bytes for a first read, and a p99 of 3 s.

## Design

- **Plan over the address book, not the connections.** A following node has about 10 peers, whose 120 droplets reach
  almost no symbol. A record names its owner's slice, so the plan can use peers that are not connected yet.
- **Request the whole plan at once.** A droplet that arrives early waits unverified until its other neighbors are
  verified, so blame stays exact. Requesting only singletons, as a rebuild does, would add a round for each dependency.
- **Cache symbols, not decoders.** A decoder cannot forget a symbol, so popular blocks would leave with their epoch. In
  the planner a cached symbol is a free droplet of degree one, which keeps the graph valid across evictions.

## Tuning

`cistern-sim run scenarios/reads.toml`, seed 6: 317 first reads on 8 readers that start cold. Each row changes one thing
from the first. The p99 is the fourth slowest read, so differences of 0.3 s mean little.

| Variant | p50 | p99 | Median ratio | Mean ratio |
| --- | --- | --- | --- | --- |
| Plan again after a lie or a late response | 1.18 s | 3.30 s | 2.41 | 2.60 |
| The first plan weighs delay 3 times as much | 1.19 s | 3.29 s | 2.39 | 2.61 |
| Later plans weigh delay 3 times as much | 1.19 s | 2.85 s | 2.41 | 2.69 |
| Late at 1.0 typical latencies remaining, not 1.5 | 1.20 s | 3.09 s | 2.41 | 2.75 |
| After any failure, also request a second plan | 1.03 s | 2.20 s | 3.02 | 3.31 |
| The same, only once the read is 1.2 s old | 1.19 s | 2.54 s | 2.39 | 2.68 |
| **Dial the second plan's holders, and request nothing** | 1.04 s | 2.21 s | 2.40 | 2.67 |

The tail was rounds of dial, request and failure, of which the dial is about half. Dialing ahead gains as much as
duplicate requests, for almost no bytes. Adding either the delayed duplicates or the larger weight to it gave 2.44 s, so
neither was kept. Seeds 7 and 8 give the chosen design a p99 of 2.20 s and 2.49 s, and median ratios of 2.28 and 2.14.
The mean ratio also counts blocks that are read again after their eviction.

## Real processes

The same scenario with 1,000 processes, on a shared host of 32 cores. No run had the host to itself.

| Version | Host | p50 | p99 | Median ratio | Failed at 30 s |
| --- | --- | --- | --- | --- | --- |
| Without dialing ahead | 89% busy | 1.62 s | 4.53 s | 2.13 | 0 of 429 |
| With it | 100% busy, load average about 500 | 18.8 s | 35.1 s | 2.04 | 234 of 433 |
| With it | 100% busy, and its disk filled up at about that time | 31.5 s | 35.8 s | 2.02 | 396 of 433 |

No answer was wrong. In the first run the readers used 60 s of CPU for 315 first reads, link shaping included. At 190 ms
a read and 0.6 reads a second, a reader needs more than the fair share of a core that it had in the other two runs. That
may explain the collapse, and so may slow dials that cause further dials; neither was confirmed. A profile of one reader
among 251 nodes was flat. It read with a median of 2.2 s and a ratio of 3.7, since fewer slices give longer plans.

## Sharing memory

Memory went to epochs in order of priority, but an open epoch was never closed for a later claim, so the lookahead of a
stuck stream held the whole budget. Now the list of epochs ends where the budget does, deliveries are 4 MiB so that a
stuck consumer pins little, and a stream that gets no epoch continues by partial reads.

The first version always ranked the store's next missing slice above lookahead. Behind a consumer slower than the
network, the store would have run ahead, and each epoch would have been fetched twice. The store now waits for a stream
that is about to need the same epoch.

`GET /v1/blocks?from=0` against `rebuild --output -`, alternately, for 1.62 GB from 170 honest nodes and 85 liars on
loopback. Both times include the start of the process. The load average was 400 to 540, so only the sums mean much:
93.1 s and 98.7 s, which puts the stream at 94% of the speed of the rebuild.

| Pair | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| `rebuild` | 45.1 s | 17.1 s | 15.2 s | 8.1 s | 7.6 s |
| stream | 42.4 s | 23.2 s | 12.7 s | 13.6 s | 6.8 s |

## A scratch file that stayed resident

The rotating ledger's test rebuilds an epoch of 72 MiB within 64 MiB. Its peak was 87 MB, although the scratch file is
unmapped after every 8 MiB of access and anonymous memory stayed at 17 MB. The likely cause is readahead into large
folios, which one access to a 74 KB symbol maps whole. With `MADV_RANDOM` on the mapping the peak is 46 MB. Its cost in
speed was not measured. An epoch of 1,280 MiB within the default limit of 1 GiB peaks at 246 MB.

With the host 45% busy, one run of `reads.toml` on processes had a p50 of 1.08 s, a p99 of 2.62 s, a median ratio of 2.13
and no failed read. The collapse on a saturated host remains undiagnosed.

## Reads in a stampede

`scenarios/simulated/reads-in-rejoin-quarter.toml` for 120 s (56 reads), with `--tick-ms 5`. A droplet then takes 2 s at the median and
over 10 s in the tail, and a third of the holders lie, so a read takes several rounds. A request counted as late only after two typical
latencies, which the engine had estimated at over 5 s from pieces. The download ratio includes the new blocks that arrive meanwhile.

| While a third of the peers are loaded | p50, s | Slowest, s | Median ratio |
| --- | --- | --- | --- |
| Before (150 s, 71 reads) | 22.5 | 22 fail at 30 s | 15 |
| Holders give reads a weight of 4, and a request's cost grows with its age against a latency of 2 s | 11.9 | 24.2 | 12 |
| That with 1 s, and up to 64 requests | 8.8 | 24.5 | 17 |
| With 2 s, 64 requests, a weight of 16, and proven holders preferred from the start | 9.8 | 22.2 | 16 |
| 1.5 s, a weight of 8, and **a second plan** that pays 60 for a droplet of the first | 7.6 | 17.1 | 17 |
| It pays 200, and proven holders are preferred from the start | 8.4 | 15.7 | 16 |
| It pays 30, with 1 s | 7.9 | 14.8 | 17 |
| The first of these three, with holders whose slots shrink 7 times as fast | 7.0 | 16.7 | 16 |
| A second plan that pays 60, proven holders from the start, and no weight: **chosen** | 9.1 | 16.1 | 17 |

The weight was dropped because any client could claim it, for any number of requests.

The target of 5 s at the median is missed. A false droplet shows only when its neighbors are verified, so a lie costs a further round of
about 2.5 s, whatever the priority at the holder. Manifests would show it on arrival; that was not built.

## As built: reads and streams

A node holds 1.2% of sealed history, so it fetches what a consumer asks for from its peers. It has two ways to do so.

| The consumer needs | The node | Download |
| --- | --- | --- |
| one block, or up to a third of an epoch's blocks and of its bytes | reads only the droplets that those blocks depend on | about twice the blocks' bytes |
| more of an epoch | [rebuilds](../docs/fetching.md#a-rebuild) the epoch, and the next ones while memory is free | the epoch's bytes |

## As built: a partial read

1. The epoch's headers tell which symbols hold the block. A 2 MB block lies in 8 or 9. A stream reads about 4 MiB at a time.
2. The node plans over every slice in its address book, its own slice and its cached symbols. Most symbols are the
   plain first droplet of some known peer, and most others take two droplets.
3. It dials the holders, also those of the next best plan, and requests all droplets at once. Each is verified as soon as
   its other neighbors are, so a false one bans only its sender.
4. After a lie, a refusal or a late response, it plans again. A read that is late prefers proven peers to fewer bytes.
   While a third of its peers are loaded and its own link is not, it does so from the start, and keeps a second plan requested,
   and [one more for each 2 s](full-uplinks.md#reads) up to six, within 64 requests.
   Until a request times out, it is replaced only while that leaves at most 32 requests, or twice as many as waiting needs.
   A plan omits a holder whose last dial failed, or whose dial has taken 2 s and four typical latencies.
5. If peeling cannot reach the block, even with droplets of up to 64 neighbors instead of 16, or verifies nothing for 30 s plus the timeout of a droplet, it rebuilds the epoch. If
   that fails too, the block is unavailable.

Reads and [repair](repair.md#as-built-repair) in one epoch share one plan, and take turns if it exceeds their memory. An
[audit](../docs/monitoring.md#coverage) of that epoch shares their verified symbols. The fewer slices a network has, the more droplets a block depends on.

Verified symbols stay in a cache that evicts the least recently used. The cache and the droplets in flight share a
32nd of `--memory-limit`, plus about a fifth of it while no epoch is rebuilt. An audited epoch keeps its symbols beyond that
until the audit ends: in half of the memory that whole epochs leave free, and the rest in a scratch file. They stay in memory if the
disk is full. A repair that needs a whole epoch decodes it on disk if a paused output has the memory.

## As built: sharing a node

Memory for whole epochs goes out in this order, until none is left:

1. An epoch whose symbols a slice write still needs, and the next epoch of the node's own `--output`.
2. An epoch in which a partial read has failed. If the output leaves no memory for one, it is decoded on disk.
3. The next epoch whose slice the node lacks. It waits for a stream that is about to rebuild it, unless most of it is raw.
4. The next epoch of each stream, oldest stream first.
5. Later epochs of the streams, nearest first, and then later slices.
6. Epochs that are already in memory for a slow consumer.

A stream whose next epoch gets no memory continues by partial reads, so it waits for no other consumer. If those fail, it takes
turns with the other claims of 2 and with the first missing slice, one epoch each, the longest waiting first. A node rebuilds
at most 16 epochs at once, and opens no lookahead while two complete ones wait. Neither limit keeps a stream from its next epoch.

A consumer is slow if it takes over 2 s for a delivery of about 4 MiB. Until the end of that epoch it gets no new
lookahead, may lose its memory to others, and does not delay pruning. A stuck one keeps about 8 MiB.

The node's own `--output` keeps its current epoch however slow it is. The slices of the epochs ahead of it wait too,
since fetching them first would download history twice. The output takes a decoded epoch once its slice is written, or at once while
such writes fail, so a crash loses no slice of an epoch that the output has.

A missing slice also waits for a stream that is about to rebuild its epoch, if that stream is fewer epochs away than remain up to the tip.

The number of open streams and reads is [limited](../docs/http-api.md#limits), in the library too.

### At full size

`reads-in-rejoin` at its full size has 1,024 symbols, 360 holders and 120 readers, each of which reads about once a minute. Its 300 s did not end
within 22 minutes of one core. These runs are its first 45 s (84 reads, all cold), one each. `experiments/congested-reads.patch` has the switches.

| Variant | p50, s | Failed at 30 s | Median ratio | Quarter size, seeds 8 and 9: p50; slowest, s |
| --- | --- | --- | --- | --- |
| A liar's other droplets are discarded at its first lie: **chosen** | 17.6 | 14 | 11.5 | 8.5, 11.1; 16.0, 15.9 |
| Also a probe of slot 0 at each fast unproven holder, a cost for a second request at one holder, and more weight on a proven holder's speed | 15.7 | 8 | 13.0 | 9.6, 9.9; 16.8, 19.8 |
| Also four plans at once, with up to 110 requests (at quarter size: three and 80, without the weights) | 16.2 | 11 | 23.1 | 8.1, 10.9; 17.2, 19.5 |

The targets are missed, and neither design gains more than the noise. A trace of one cold read shows why. The honest uplinks are 95% busy. A
response starts after about 1 s, but then shares its uplink with the joiners' responses, and ends after 1 to 6 s where the link alone would take
0.3 s. A plan needs all of its 20 to 40 droplets, so a round lasts as long as the slowest of them. A third of the new holders lie or are silent, which
takes further rounds: the reader had dialed about 90 holders and met 18 lies in its first 6 s. More plans only add to the same load.

No schedule of the reader changes the time of a started response. What remains is on the holder, which could pause its other sockets for a read.
Any client can claim to read, so that needs a bounded share, like the [tiers](serving-tiers.md).

### A tier for reads

That design was then tried, as the switches `rwin` and `rtier=2` of `experiments/stampede-trials.patch`. The same 45 s, one run each:

| Variant | p50, s | Failed of 84 | Quarter size, seeds 8 to 13: p50, s |
| --- | --- | --- | --- |
| As built | 17.0 | 14 | 9.0 to 12.4 |
| Reads ignore the link's window, which holds them to about 32 requests | 19.0 | 14 | 9.6 on seed 8 |
| Also a tier with half of history's share, whose responses need no slot and keep other history from starting | 13.5 | 7 | 6.0 to 9.0 |

The window looked like the cause in a trace, and was not. The tier gains a fifth, and still misses both targets by far. It is not kept: any liar that claims a
slice and queues only four requests could take a third of history's share at every holder, where it now has that of one joiner.

[A later tier](full-uplinks.md#reads) bounds that by a debt for each address group.

### Reads without a plan

`reads_pass_a_stampede` had no margin because of one kind of read, which failed on one of six seeds, also with the tier. No droplet of degree 16 or less reached one of its symbols, so it rebuilt
the epoch from loaded holders. With 60 honest slices for 256 symbols, that is expected of about one read in a hundred. Waiting 10 s for a plan did not help, since no holder was
missing. The planner now admits degrees up to 64 once it has found no plan, and that seed's slowest read takes 23.3 s. On eight seeds of the test's 45 s, no read then fails, the p50 is 8.8 to 12.4 s against
its 15, and the slowest takes 12.7 to 24.7 s against 30. Five of those seeds ran before the change, and none of their reads rebuilt an epoch.
