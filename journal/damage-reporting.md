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

## As built: damage

Every read verifies a checksum, and a scrub reads the rest at 512 KiB/s, the headers first. A second scrub reads only the
unsaved raw bodies. Once a ledger has posted to the node, it reads 8 MiB/s of those in the page cache. It then also reads 512 KiB/s with `O_DIRECT`, and rewrites those
that only the page cache has intact. A loss survives a restart, and `verify` lists
it until the data is stored again. Damaged data is no longer offered, and is fetched or encoded
again. An unreadable file is never deleted or truncated, and is used again once readable. That can leave files named
`<name>.1`; **do not delete them**. A raw log that was truncated or has a damaged frame header also continues in such a
file. Its dead bytes are freed once every body of the sealed epoch is durable and has been read back. The scrub
punches a hole for a damaged payload once its replacement is durable; `stored_bytes` still counts the hole.

| Damage in | Costs |
| --- | --- |
| A slice file | That file, also if its id is not the majority's or `--slice-id` |
| A log's payload | One segment or body |
| A frame header | The rest of a pack, or one body. Nothing if the node that has the file open finds it. |
| `headers/tip`, also an intact older one | The headers after the last checkpoint, or from a damaged frame on, and their certificates. A running node writes it again at its next sync. |
| A certificate file | The certificates that no longer verify |
| A certificate file and `certificate-summaries` | Every certificate that the interval may have had. Without a schedule, that is one for each block. |
| `headers/epochs` and a segment | All later headers, until the first start after that segment is restored |
| `headers/epochs`, `format`, a directory listing, two copies of the superblock | Nothing |
| `identity.key` | The identity |

A file that cannot be renamed is reported in `local_error`, and needs `fsck`. So is a file system call in the data directory
or on an output file that has not returned for 30 s, which needs a check of the disk. The cause of a refused POST stays there
until a POST of blocks succeeds, or the node can write, and can allocate twice the request.

A subdirectory that vanishes is created again, and its files count as damaged.

## As built: what clients see

`local_error` names each of these until peers or [the ledger](../docs/http-api.md#submitting-blocks) restore the blocks, or the
disk returns. Only with the last two can the node be ready.

| Fault | Reads that get 503 | `POST /v1/blocks` |
| --- | --- | --- |
| Damaged headers | From the damage to the tip | `next_height` is at most the first damaged height |
| A lost tip, or hidden blocks that could not be copied | All beyond the remaining headers | The same |
| The directory is not at its path | None because of this alone | 503 |
| A header cannot be synced for a delivery | Those whose headers are not durable | 503 |
| The disk fails every read | All | 503 |
| Damaged or deleted bodies of an unsaved epoch | Those that no peer supplies | `next_height` returns to them, whatever peers offer |
| Damaged or deleted certificates | Their blocks, except with `--allow-missing-certificates` | `next_height` returns to them. A block that is posted without one is no longer withheld. |

A height above the tip gets 404 only from a node that has been ready since its start. Any other may be on a replaced or outdated disk, and answers 503.

A stream that is already open waits about 4 s at such a block, and is then aborted. The disk is probed by an uncached read
every 10 s and before each 200 of a POST. A repeated POST reads back what it confirms, and repairs whatever would hide it
from the next start. Once a body is found damaged, the next POST reads all of its epoch.

## As built: limits

- Damage is found when it is read. Until then `next_height` skips a decayed body: for up to 4 minutes with 2 GB of unsaved bodies in
  the page cache, an hour with 2 GB that only the device has, and longer if the page cache hides it on a file system without `O_DIRECT`. Post each block to two or three nodes.
- Headers that were lost before the upgrade to 0.3.0 have no recorded id. Another branch is refused at the first surviving body, certificate or id
  that it contradicts, unless it is pinned. Where nothing has survived, the node takes any certified branch, as a new node does.
- Blocks that only a [covered directory](../docs/recovering.md#mounts) has stay there if the node has stopped, or ends before the volume can take them.

[The journal](superblock.md#limits) says why. Directories of 43f87ef and 0.1.0 also have [open bugs](../docs/known-issues.md#lost-data).
