# Runs on several machines

Method, hardware and current figures are in `docs/scale.md`. Every number here is from a single run. All runs
together used 201 core-hours.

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

Nothing broke. All four runs used builds from before the dial window below.

| Run | Ready | Plain transfer | Over limit | `download_ratio` |
| --- | --- | --- | --- | --- |
| Rehearsal: 20 GB, 22 machines | 89 s | 2,515 Mbit/s | 1.40 | 1.017 |
| Its loss, with 8 machines left stopped | 80 s | | 1.26 | 1.018 |
| Long haul | 728 s | 2,307 Mbit/s | 1.04 | 1.008 |
| Loss | 599 s | | 0.86 | 1.007 |

The rehearsal's newcomer received only 80 MB in its first 8 s, because the 29 nodes on each core were starting too.

A short plain transfer is a weak limit on these machines. The loss run beat it, and two repeats gave 1,416 and
1,565 Mbit/s. A cap on the newcomer's link below the tunnel's rate would give a limit that holds.

For the loss run, the surviving machines were restarted from their disks, and the lost ones were erased and partitioned
off before the newcomer started.

## Stampede

The run on 1,000 machines is still to do: no rehearsal on 100 ended with all 200 joiners ready. The limit is 107 to 109 s.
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
tunnel took about a third of the core. The shaper's 8 ms rounds make packets of a few kilobytes. Shaping in the kernel, or 2
cores a machine, would let the uplinks be the limit; neither was tried.
