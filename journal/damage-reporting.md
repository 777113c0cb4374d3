# Telling damage from absence

## Problem

A node reported the chain as ending before its first damaged header. One flipped bit hid 1,499 acknowledged blocks with no
error, streams ended cleanly at the damage, and `next_height` skipped it. A segment could be restored only whole, so
requests of 100 blocks got 503. After a late mount, acknowledged blocks gave 404 on a ready node.

## Options

These were compared by argument, not measured.

| Question | Option | Result |
| --- | --- | --- |
| Reporting | Repeat a failed-job event each second | Not built. While one lasts, the protocol reports no height as unavailable, so reads would hang. |
| | Ask the store for each status | Chosen. The error starts and ends with the damage. |
| Part of a segment | Keep it in memory | Only for retired validators, with a 409. A 200 promises durability. |
| | Append each longer prefix to the pack | Not built. Requests of one block would leave about 8 MB of dead frames. |
| | One record that is replaced | Chosen. |
| A lost tip | Any body beyond the last header | Not built. A kill leaves such bodies too. |
| | Durable bodies beyond it while the tip file is unusable, or slices beyond it | Chosen. A blob keeps the height, because the next sync replaces the tip. |
| A late mount | Copy the hidden blocks | Not built. It needs two open stores, whose chains may conflict. |
| | Record the hidden height in the same blob | Chosen. |
| A vanished subdirectory | Reopen the store | Not built. During `rm -r` of the whole directory, the node would close its ports and report nothing. |
| | Create it again, and count its files as damaged | Chosen. |

## What a second check found

Another model damaged each file in seven ways, and posted blocks again under a running node. The first design had two wrong
assumptions: that a frame which reads back through the index survives a restart, and that a missing file leaves a trace.
A zeroed first sector lost 770 headers after a 200, and a deleted certificate file gave a clean stream without 255
certificates. Reading the code showed a third: a log with a zeroed first sector was truncated as if it had never been synced.

| Question | Option | Result |
| --- | --- | --- |
| Unreachable frames | Restore frame headers from the index | Kept, but not enough: a frame with a damaged payload has left the index. |
| | Scan at every sync | Only for packs, which change once in 256 blocks. A raw log would cost a read for each body at each POST. |
| | Scan after any damage, and copy what the scan misses | Chosen. |
| | Scan before the unsynced frames are written again | Failed a fault test: after a failed `fsync`, each sync reported only one lost frame. |
| A deleted raw log | Infer it from a slice without a saved mark | Not built. Every joiner and importer has such slices. |
| | Record the raw heights | Not built. Each POST would take two more `fsync` calls. |
| | Record the raw epochs and the lost heights | Chosen. It changes twice an epoch. |
| A deleted certificate file | Save all summaries at each change | Not built. They take 2 MB at 7 million blocks. |
| | Record only which files exist | Not built. Nothing would show when peers have restored all of a sparse interval. |
| | Record the heights of the intervals that are unsaved or incomplete | Chosen: up to 9 KB without damage. |
| The extent of damage | Wait for the scrub | Failed: after a repost of 70 bodies of a zeroed log, `next_height` skipped the other 89. |
| | The next POST reads a log in full after new damage | Chosen. |

After the changes, its 94 cases of damage and 42 of repeated POSTs pass.

## Limits

- Damage that nothing has read is unknown. Headers are checked at 16,384 a second after a start, and then by the scrub.
- A file that is lost together with `blobs/holdings`, or before a migrated directory first syncs, may go unreported.
- Intact blocks after a damaged header get 503 too, since the protocol delivers only from a gapless chain.
