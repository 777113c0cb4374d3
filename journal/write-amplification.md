# What a small block costs the disk

## Problem

Home boxes run on SD cards. With blocks of 16 KiB, each with its own POST and certificate, ext4 wrote 10.4 times the blocks' bytes on a
fed node and 7.4 times on a follower with an output (`checks/regressions/small_block_writes.py`). The goal was 3. Most of it was
`headers/tip`: each sync replaced the whole open segment, which costs two commits of the file system's journal and, on average, 128
certificates. With 101 signatures that would be 850 KB for each block.

An idle fed node also read 586 GB a day, since its scrub compared all unsaved bodies with the device at 8 MiB/s.

## Changes

| Change | Before | After |
| --- | --- | --- |
| A sync appends a frame to the tip, over zeros: fed node | 10.4 | 3.9 |
| The same: follower | 7.4 | 1.4 |
| The scrub is paced by the bytes that it reads from the device (`idle_node_reads_disk.py`) | 586 GB a day | 58 |

A damaged frame looks like a torn one, so closing the store makes the tip one record again. A process never appends to a tip that it has not
written: a valid frame of another branch could follow a damaged one. The cost of the slower scrub is that decay below the page cache is found
after an hour instead of four minutes, with 2 GB of unsaved bodies.

## The fed node misses the goal

A script replayed each design's writes and syncs on the same volume:

| Design | Ratio |
| --- | --- |
| The append of the body alone: five pages, and five of ext4's journal | 2.5 |
| **With the log's synced length, the tip's frame and three superblocks, a page each** | 3.8 |
| The same in space from `fallocate` | 3.6 |
| That, and only one copy of the superblock for each POST | 3.1 |
| Body and header in a preallocated write-ahead log, and three superblocks | 3.0 |
| That, and only one copy | 2.5 |

Only the last row is clearly under 3. It writes each body twice, which 2 MB blocks would have to bypass, and the loss of one file would hide
the loss of confirmed blocks. The five extra pages are what detects such a loss, so they stay. A ledger that posts two such blocks at a time
halves the fixed part.

## Sector backups

[They](bugs/torn_sector_loses_confirmed_blocks.md) add a page for the tip and one for the log. The fed node's ratio has two values, by how many
extents ext4 happens to give the log: with four, each append creates and removes a block of the extent tree.

| Design | Fed node | Follower |
| --- | --- | --- |
| No backups | 3.9 or 4.4 | 1.4 |
| Backups in files that grow with their contents (one run) | 5.2 | 1.7 |
| Backups in files of a fixed length | 4.4 or 4.9 | 1.7 |
| **That, and a raw log with many small syncs preallocates 256 KiB** | 4.2 or 4.4 | 1.7 |

The preallocation leaves up to 256 KiB allocated beyond the end of such a log until it is pruned.
