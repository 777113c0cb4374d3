# Copying a slice from holders behind routers

**Problem.** Address books list only dialable holders, a quarter of an id's holders or fewer. Their undialable records also made a large
network look short of ids, so that joiners chose an id without a known holder.

**Design.** An undialable holder has ten outbound peers, so about one dialable peer in 35 knows one of a given id, at any network size.
The joiner asks up to 400 random peers. A rendezvous peer for each id would need fewer dials, but liars could occupy it; it was not built.

All runs are simulated, with `--tick-ms 5 --max-address-count 512`, on one seed each.

## `scenarios/simulated/slice-join-routers.toml`

| Version | Median | Worst | Worst download over the slice |
| --- | --- | --- | --- |
| Target | 60 s | 180 s | 1.15 |
| 0.2.0 | 206 s | 390 s | 10.6 |
| Introductions, a provisional id and a corrected count of ids; on a fifth of the nodes and ids | 53 s | 296 s | 1.04 |
| **Also the changes of the next table, and a wider probe window** | 49.8 s | 181.1 s | 1.23 |

Both worst cases miss. Half of all simultaneous opens fail, so one undialable joiner in eight reaches only its id's dialable holder. The
reachable uplinks of the final ids allow no less than 169 s for the worst joiner, and the median joiner takes 1.15 times its limit.

An undialable joiner with slow holders therefore draws again while it has stored nothing. That trades bytes for time: it discards what
it fetched during the search, at most 16 slices for each draw. That is the likely cause of the 1.23, and 0.06% of a slice of 164 GB.
Not tried: pausing the copy during that search, and relaying payloads through the introducer.

## `scenarios/simulated/slice-join-crowd.toml`

The holders of the worst id need 73 to 81 s to upload a slice to each of its joiners. Times are those of the 320 undialable joiners.

| Version | Median | Worst |
| --- | --- | --- |
| A holder's ordinary waiting request serves for a joiner | 35.7 s | 6 unready at 90 s |
| Each request grants a separate introduction of a joiner, and only complete, proven holders end a search | 25.0 s | 6 unready at 130 s |
| **Joiners permute nearby epochs, and leave slow holders if over a minute remains** (before: over 90 MB) | 22.6 s | 69 s |

In the first row, undialable uplinks were 15% used for 24 s; the separate grant raised their peak to 68%. A traced straggler of the second
row reached one honest holder and a dripper. With the permutation, undialable joiners uploaded 4.7 MB each instead of 2.6 MB. The changes
within a row were not measured apart. The crowd ends within its limit, but a single joiner took up to 2.8 times that of its own id (90th
percentile 1.3), and downloaded up to 1.33 slices.

### The tail of the crowd

At 61f97855 all 384 joiners were ready in 62 s, where the holders of the slowest id need 87 s: 0.72 times the limit, for a target of 1.5. Single
joiners took up to 3.0 times the limit of their own id (90th percentile 1.3), and downloaded up to 1.41 slices. The 16 worst ratios have two causes.

- **A fixed cost beside a short copy.** Eleven have limits of 4 to 18 s, and need 3 to 20 s more. Their estimates of time left show little or no
  rate for the first 5 to 10 s, which go to headers, manifests and the search for holders behind routers.
- **A limit that is too low.** It divides all holders' uplinks among an id's joiners, although half of the simultaneous opens fail. The joiner that took 55 s
  against 22 s could reach 9 Mbit/s of its id's 35, and that was the one dialable holder, which two other joiners needed too.

With manifest keys and seed 7719, the crowd ended in 53 s against 94 s. Single joiners took up to 3.8 times their limit, and downloaded up to 1.26 slices.
The routers' scenario with keys and seed 5207 had a median of 38 s, a worst of 110 s and a worst download of 1.064.

### Three changes to the search

With manifest keys at fb7ddf42, 20 of 384 joiners took over 1.5 times the limit of their id, on each of two seeds. Of those 40, 20 were within 1.5 times
their equal share of the holders that they could reach, which the report now has as `reachable_share_ratio`. 14 had spent their first search, 13 s at the
median, on a slow id and drawn again. Four found a holder late, and two are unexplained.

A late holder had no grant at the introducers that the joiner asked, since it renews one a second. Or the introducer named another client, and was not asked again.
Cells are for seeds 7719 and 41; the changes are in `experiments/holder-search.patch`.

| Change | Median, s | Slowest, s | Joiners over 1.5 times their limit | Worst ratio | Reachable undialable holders never found |
| --- | --- | --- | --- | --- | --- |
| **None** | 23.1, 22.2 | 47, 95 | 20, 20 | 3.4, 3.1 | 34, 19 |
| 1. A holder renews eight grants a second | 22.2, 21.5 | 45, 115 | 23, 15 | 2.5, 3.2 | 20, 16 |
| 2. A joiner asks an introducer again until it names nobody | 22.0, 21.7 | 55, 75 | 25, 20 | 3.6, 2.9 | 29, 24 |
| 3. A search ends after 100 requests and 6 s | 22.0, 21.6 | 47, 92 | 24, 18 | 2.3, 2.9 | 39, 21 |
| All three | 22.2, 20.9 | 73, 91 | 23, 15 | 3.3, 2.8 | 16, 15 |

They find more holders and save a second at the median, but leave the tail as it is: another holder for one joiner is a smaller share for the others. The third
also causes 60% more draws, which cost ids. None was kept.

Not tried: holders that keep a connection to a dialable holder of their id, which could then introduce them all at once. A run with four times the history,
to show the fixed cost shrink, did not end in 15 minutes on a loaded host.
