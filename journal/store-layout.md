# Store layout

## Problem

- The 12 droplets take 1.17% of a 1.5% cap. At 16 KB a block, the rest is about 50 bytes a header, and a
  compact reference header is 44. There is no room for a per-key index, free pages or preallocation.
- A node with 7 million headers and 55,000 epochs must store them in about 2 s and serve within 2 s of its
  start. A small network prunes nothing, so it may also hold thousands of raw epochs.
- Any crash point, a full disk and a damaged file must each cost only the data that they touch.

## Choice

Plain files in three formats: atomically replaced records, append-only frame logs, and immutable slice files.
Headers and raw bodies share one frame log implementation, so its crash argument is made once. `docs/storage.md`
has the formats.

Rejected by reasoning, not built:

| Option | Why not |
| --- | --- |
| An embedded database | Its file size is not ours to bound, a prune does not return space at once, and damage is not confined to one epoch. |
| Fixed-size header slots | Headers, certificates and validator state have a ledger-defined, variable length. |
| Truncating the chain at a damaged segment | It would drop confirmed tip headers that may exist nowhere else. A segment instead carries its own cursor, and a damaged one is a hole. |
| Searching for the next valid frame after a damaged frame header | A block body can imitate a frame, and would then be served unverified. The rest of the file is fetched again instead. |
| One checksum per droplet | A 256-byte audit would read 257 KiB. |

## Measurements

`cargo bench -p cistern-store`, four runs, ext4 on a virtual disk, warm page cache, one thread of a 32-core EPYC
that was shared with other jobs (load average 23, 35, 50 and 170). Cold-cache times are not measured.

| Operation | Run 1 | Run 2 | Run 3 | Run 4 |
| --- | --- | --- | --- | --- |
| Append 7 million headers, 4,096 a call | 634 ms | 405 ms | 518 ms | 623 ms |
| Sync them | 333 ms | 325 ms | 339 ms | 444 ms |
| Read a batch of 4,096 headers | 93 µs | 95 µs | 86 µs | 79 µs |
| Read the cursor at a height | 76 µs | 74 µs | 78 µs | 79 µs |
| Open with those headers and 55,118 slices | 193 ms | 161 ms | 141 ms | 191 ms |
| The same without `headers/tip` (replays all packs) | 2.2 s | 2.3 s | 2.3 s | 2.2 s |
| Open with 2,000 raw epochs of 135 blocks | 10 ms | 13 ms | 16 ms | 13 ms |
| The same without `.complete` markers (scans all logs) | 264 ms | 243 ms | 279 ms | 252 ms |
| Bare `pread` of 257 KiB (the limit) | 25 µs | 15 µs | 12 µs | 12 µs |
| Read a droplet, descriptor cached | 40 µs | 23 µs | 17 µs | 19 µs |
| Read a droplet, descriptor not cached | 50 µs | 31 µs | 30 µs | 33 µs |
| Read 256 bytes of a droplet | 2.8 µs | 3.7 µs | 2.9 µs | 3.0 µs |
| Write a 3 MB slice, `Durable` | 4.3 ms | 5.8 ms | 9.4 ms | 11.1 ms |
| The same, `Bulk` | 1.9 ms | 1.3 ms | 10.8 ms | 2.0 ms |
| Sign, verify, write and sync one block, `Durable` | 2.3 ms | 2.2 ms | 7.2 ms | 20.4 ms |
| The same, `Bulk` | 0.6 ms | 0.7 ms | 17.6 ms | 14.9 ms |

A header takes 45.44 bytes with 4 validators. In a separate process, opening the large directory added 5.5 MiB
of anonymous memory and 4 descriptors.

Gains of each part alone: the tip file makes opening 11 to 16 times faster, the markers about 20 times, and
chunk checksums make a small read 6 to 14 times cheaper than a whole droplet. `Bulk` writes were 2 to 4 times
faster in runs 1 and 2; in runs 3 and 4 the load decided the write times. A droplet read costs 0.06 to 0.19
CPU s/GB. A descriptor cache miss adds only 8 to 15 µs, so 32 cached slices are enough.

## What failed

The first version passed every crash test and failed three damage tests:

1. **The synced length was not itself synced**, to save an `fsync`, since a stale value seemed to cost only a
   longer check at startup. But that check ends the log at the first bad payload. One flipped bit and a power
   loss then hid 3 of 4 confirmed bodies, among them the replacement of the damaged one. A sync of a log now
   takes two `fsync` calls.
2. **A scrub read through the cached index**, so it missed a damaged frame header, and the next start lost the
   whole pack. It now checks frame headers and restores them from the index.
3. **A raw log that ended below its synced length** loaded without a report.

To check the fault tests, ten durability steps (syncs, the rewrite after a failed `fsync`, the check of
unsynced frames, the truncation after a failed append) were removed one at a time. The exhaustive tests caught
eight. They missed the truncation, because no body of the workload imitated a frame, and the sync of a killed
process's bodies, because the workload wrote them all again. Each now has its own test, which fails without
that step.

## Earlier figures of the long chain

`cistern-long-chain` first measured a header sync of 5.7 (5.5–5.9) s, 0.64 (0.21–0.97) s from a node's start until a peer had
verified headers, and an idle peak of 21.7 (21.3–21.8) MiB. The figures on [the performance page](../docs/performance.md)
alternated with commit `d04f5c1`, which took 6.0 (5.6–6.5) s, 0.27 (0.22–0.29) s and 21.1 (20.5–21.4) MiB. The ranges overlap.

## Tests

`cargo test -p cistern-store` runs a workload of appends, seals and prunes on an in-memory file system. At
each of its writes in turn, it injects a kill, a power loss that drops and tears unsynced writes and undoes
unsynced renames, or an I/O error. It also flips bits in, truncates, deletes and fails reads of each file.
`crates/{cli,store}/tests/fixtures` hold data directories of each release, which every later release must open whole.
`cargo bench -p cistern-store` measures the store on the real file system.
