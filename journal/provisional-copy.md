# When a joiner gives up its slice id

**Problem.** The id was final with the first stored epoch, and 10 s without a droplet started a rebuild of 85 times the bytes. So a
liar that served one epoch caused a download of all history, a [holder that dripped](bugs/slow_sole_slice_holder.md) held a joiner for
weeks, and a [slow link](bugs/slow_link_slice_join_rebuilds.md) looked like failed holders.

## Telling holders from the link

| Rule | Result |
| --- | --- |
| A timeout since the last droplet | The three failures above. |
| A rebuild races the copy | Tried earlier, and undone: on a slow link the rebuild always wins. |
| Under five droplets in the last 10 s | Not built. A liar resets it with one burst, and the wait before a discard can be hours. |
| **Lag: time, less an allowance for each droplet, which a control droplet scales** | Chosen. A burst pays only for itself. |

The control is one droplet of another id. It is not verified, because only its arrival matters: no peer can send faster than the link
receives. A liar can only prolong it, so its result expires. The least allowance, 2 s, is the rate at which a copy of 164 GB takes as
long as a rebuild of 14 TB at 100 Mbit/s. A sole holder that stays just above 1 Mbit/s therefore keeps its joiner. That takes an id
with no reachable honest holder.

The first version asked a peer that had answered `Busy` for the control, and waited for its backoff. Four attempts then took over
120 s in a protocol test.

The control was first taken once. A joiner fetches the unsealed tail at that time, so on a 4 Mbit/s link the control took 8 to 11 s
instead of under one, and a node whose id had no holder waited 40 times that: 315 and 444 s in fuzz seeds 99 and 129. Any control is
only an upper bound, so it is now repeated whenever the lag has doubled, and the shortest counts.

A joiner at 40 KB/s still rebuilt in one run of `slow_link_slice_join_rebuilds.py` on loaded cores. The likely cause is that every control was refused or
timed out, which left the least allowance: a protocol test then rebuilds after 11 s. The allowance is now at least eight droplets at `--download-limit`. A slow
link without that option has no such bound.

## How many draws

Copies add no id, so each further draw costs ids. With *D* draws and a share *h* of ids held, joins reach an unheld id at
(1 − *h*)^(*D*−1) times the uniform rate. The steady state then has −*D* ln(1 − *h*) · *h* / (1 − (1 − *h*)^*D*) = *n* / 1,024.
The cells are computed, not measured: distinct ids, and the share of joins that rebuild. The churn model gave 708 ids for two draws and
393 for thirteen at 2,000 honest nodes (`experiments/unmerged-features.patch`).

| Honest nodes | 1 draw | 2 | **3** | 12 |
| --- | --- | --- | --- | --- |
| 800 | 555, 46% | 464, 30% | 409, 22% | 240, 4.1% |
| 2,000 | 879, 14% | 732, 8.1% | 642, 5.2% | 370, 0.5% |
| 4,000 | 1,003, 2.0% | 908, 1.3% | 820, 0.8% | 499, 0.03% |
| 8,000 | 1,024, 0.04% | 1,005, 0.04% | 960, 0.02% | 654, 0.0005% |

More draws gain less than expected, since unheld ids accumulate. Three keep twice the 320 ids below which joiners mint, from 2,000
nodes on. The offsets between draws come from the secret key, so the superblock needs only their count to find the first id again.

## The liar that serves one epoch

In `scenarios/slice-join-one-epoch.toml` (simulated), one id in six has only such holders. With validators' and with keys' manifests,
no joiner downloaded four times its slice, where a rebuild is 85. The excess is the audit that must precede a discard, a third of an
epoch, which is negligible at 52,000 epochs. A joiner that draws three such ids still rebuilds.

## Syncs

Manifests were written on one thread under one lock, and slices on four threads, each with two syncs. Both now run on up to 32 threads
with a lock for each epoch modulo 32, and 16 copies are open instead of 8. `slice_join_syncs_serially.py` went from 2.1 syncs an epoch
to 0.22 (one run; the changes were not measured apart). A file system merges concurrent syncs into one journal commit, but this was not
measured on a hard disk. One `syncfs` for a batch would flush other programs' data too.

## Time left

The page had three extrapolations, the log of `rebuild` a fourth, and `node` none. The state machine now divides the remaining download
by the verified rate of the later half of the join. Where the joiner's link is the limit, every estimate between 20% and 90% of a
simulated join is within 25%, for copies under both kinds of manifests and for rebuilds. Where holders are the limit, their rate changes:
the error had a median of 7% and a 90th percentile of 36% among routers, and of 29% and 123% in a crowd whose joins last 25 s. No
estimate from past rates knows when other joiners will finish, or when a search will find a holder.

Measuring each kind of join then showed three errors that were the estimate's own. All figures are simulated, and are the worst error between 20% and 90% of a join.

| Cause | Change | Case | Before | After |
| --- | --- | --- | --- | --- |
| Droplets that await verification counted neither toward the rate nor against the rest | They count in both | A returning node that rebuilds six epochs at once | 410% | 81% |
| An epoch that was rebuilt, and whose slice was not stored yet, was subtracted twice | It is no copy | The same, and a rebuild from holders of 1 Mbit/s | 81%, 82% | Under 25% |
| The wait for the first droplet, and an archive's outage, lowered the rate for half as long again | The rate restarts when a holder arrives. Without one there is no estimate. | 30 volunteers and an outage of 20 s | Over 1,000 times | Not measured |

A copy from one holder of 1.5 Mbit/s is within 18%. Volunteers that share an archive of 100 Mbit/s had a 90th percentile of 10% and a worst of 80%. So had joiners
behind routers, with a worst of 66%. In the crowd the median error is still 34%.

What remains is no error of measurement. The rate itself changes when a search finds a holder behind a router, when another joiner of the id
ends, and when an archive stops. In the crowd below, a join lasts 20 s and the search 10 to 25 s, so its first fifth ends before the holders are known.
For 164 GB, the first fifth is 45 minutes. A joiner whose holders then change by over a quarter still gets a wrong estimate.

### Joins that last minutes

`scenarios/simulated/slice-join-overlap.toml` has joins of 64 to 403 s, so the search ends within the first fifth, and each id has one joiner on
average. At 6c708d48, 86% of the estimates and 21 of the 32 joins were within 25%. The median error was 3%, and the worst 121%. In the five worst joins, another
joiner of the id had started or ended, or the node had caught up with the joiners that supplied it.

Other estimators were replayed on the same recorded joins. Cells are the share of estimates within 25%, and the joins whose estimates all were.

| Rate from | Overlapping joins, of 32 | The crowd, of 384 |
| --- | --- | --- |
| **The later half** | 86%, 21 | 43%, 43 |
| The whole join | 81%, 22 | 43%, 51 |
| The last quarter; the last eighth | 88%, 20; 89%, 20 | 43%, 39; 43%, 27 |
| The greater of the later half and the last eighth | 88%, 20 | 45%, 41 |
| The sum over the connected holders, each since it connected | 86%, 21 | 42%, 43 |
| The later half, raised at the predicted end of each connected joiner of the id | 85%, 21 | 44%, 41 |
| The fetch engine's speeds | 73%, 9 | 42%, 38 |

None is better, and none can meet the bound. Take two joins that are equal until a second joiner halves the rate of one. An estimate is within 25% of both
remaining times only if they differ by less than 1.25 / 0.75 = 1.67. Holders that served their earliest joiner first would remove that case. This was
not built: half of the later joiners cannot reach the earlier one and would starve, and a liar could be the earliest.

### The first estimate

The error that an operator did see was outside the judged range. The plan was logged with the first estimate, whose rate was that of a few manifests or
hashes. In a run of `scenarios/archive.toml` at a quarter of its bytes, 138 of 300 volunteers logged hours or days for a join of two minutes.

| An estimate needs | Error of the first one among 30 simulated volunteers, p50 and worst |
| --- | --- |
| Any verified byte | 21, 2,492 |
| A droplet of the current id, and a window of 1 s | 0.21, 463 |
| **Also half a droplet within the window** | 0.20, 0.60 |

A plan without an estimate then waited up to a minute for its log line, so it is now logged at once, and again with its first estimate.

## The order of epochs

Each joiner permuted its 16 open epochs, so that the joiners of one id could serve each other. A holder that served only epoch 0 was then
asked for another first, became a suspect, and supplied nothing. That was harmless, but it made the liar above miss its victims in some
runs, which the simulation's lower bound on the worst download showed. The permutation now applies only while another joiner of the id is connected.

## Bytes that a joiner wasted

| Cause | Change | Worst download over the slice |
| --- | --- | --- |
| Up to 16 epochs of a slow id were copied during its search, and then discarded | After 2% of the slice, only holders of unknown speed are asked | `slice-join-routers.toml`: 1.23 to 1.054, and its worst time 181 s to 140 s. Other changes to peering lie between the two runs. |
| A late droplet was hedged on its own connection, and a joiner without any holder timed controls throughout its grace time | Neither happens | An archive with 45 volunteers, four seeds: 1.07 to 1.13 before, 1.04 to 1.05 after. The two were not measured apart. |

At a fifth of the routers' size, with 200 ids, the pause lowered 1.109 and 1.117 (validators' manifests, seeds 31 and 32) to 1.058 and 1.060
(keys' manifests, seeds 33 and 34). The latter two had medians of 46 and 44 s, and worst times of 116 and 141 s.

The estimate of time left now restarts with each id. In those two runs its error had a median of 3% and a 90th percentile under 10%, but
single estimates were off by 41% and 100%, so the bound of 25% does not hold for all of them.

## As built: the plan

After the headers, the node logs one line, and another once it has a rate, and whenever the reason changes:

```text
plan: copy one slice, because history has manifests, and a peer offers this slice id; download 164.9 GB, keep 164.9 GB; 3.7 h left at 12.4 MB/s; free disk space 480.2 GB
```

`cistern node --dry-run` syncs the headers into the data directory, prints that line and exits. Its rate is that of the headers and
manifests, and the real join draws its own id, as the line says. `cistern status`, the status page and `join_plan` in `/v1/status` show the current
plan. Time left is the remaining download over the rate of the later half of the join, at most 30 minutes. It is too long while other joiners still share the holders.

The sizes include certificates, at the size of those of the newest complete interval.

An empty node exits 1 if its slice exceeds the free space. A node that holds data keeps running, and reports `local_error`
once the disk is full.

## As built: finding holders

The node draws an id uniformly. It dials the holders that peers have in their address books, and asks up to 400 random peers
to [introduce](introductions.md#as-built-introductions) it to holders that cannot be dialed. Such a search costs under 2% of the remaining slice while
holders deliver. It repeats at growing intervals, up to 10 minutes, until 16 holders serve the node, or 6 fill its link.

## As built: a provisional id

Until its copy is complete, the node serves what it has, but no peer counts it toward "saved", and nodes of 0.2.0 are not told of
its slices. `is_slice_provisional` shows this state, which survives a restart. An id from `--slice-id` is never provisional.

Holders have *failed* if a whole search finds none, or if they fall five droplets behind a pace of one in 2 s. Before it concludes
that, the node times one droplet from another peer, and allows eight times that long for each. So its own slow link causes no
rebuild. It repeats the timing whenever the delay has doubled, and uses the shortest. While over a third of its peers report full uplinks, it allows eight times as long again.

| The holders | The node |
| --- | --- |
| Have failed, and it has stored nothing | Draws another id. |
| Send under 8 Mbit/s together, it has stored nothing, and it cannot be dialed | Draws another id, if the copy would take over a minute. It copies at most 2% of the slice before its search ends. |
| Have failed, and it has stored slices | Waits as long as those take at 100 Mbit/s. It discards them and draws again once an [audit](../docs/monitoring.md#coverage) has found their epochs saved without it, and otherwise keeps waiting. |
| Have failed for the third id | Returns to the first id for good, on the same conditions. |
| Have failed for a final id | Rebuilds the remaining epochs, until holders serve it again. |

It neither draws nor rebuilds while history is [signed as archived](../docs/manifests.md) and it has not found it saved. While the manifest
keys are disabled, a joiner waits for a new one.

Copies add no distinct slice. So an empty node without `--slice-id` that estimates at most 320 live ids of the 1,024 dials
the peers that it knows, for up to 10 s. It then takes an id that none of them holds, and downloads all history unless an archive
serves it. In a larger network, a joiner rebuilds only if three ids in a row have no holder: under steady churn about 5% of the
joins at 2,000 honest nodes, and 0.02% at 8,000 ([computed](provisional-copy.md#how-many-draws)).
