# Power loss on real machines

## Problem

The store's fault tests run on an in-memory file system that models what a power loss drops. A wrong model, or an
acknowledgment that the node sends before it calls the store, would pass them. `SIGKILL` shows neither, because the page
cache survives it.

## Method

Five virtual machines: four with 4 cores for storing nodes, and one with 2 cores for the ledger and the newcomer. A power
loss kills every process of one machine and discards the writes to its data volume that were not synced. The build was
commit `6688fdb`.

- Each storing machine ran 36 networked nodes (`--min-saved-slices 100`) and one node with no peers, which can recover
  nothing from others.
- The chain had 4,000 blocks of 40 KB, in 19 epochs of 8 MiB. Over 150 s it went by `POST /v1/blocks` to one networked node
  on each machine in batches of 20, and to each node with no peers one block at a time.
- After each lost connection, the client checked that the node still had every acknowledged header and, on a node with no
  peers, the last 300 acknowledged blocks. A 409 would have counted as a loss. Throughout, it checked that no node's
  `slice_epoch_count` or `saved_height` fell.
- `cistern verify` read each directory before its node started again.

## Sealing, pruning and acknowledged blocks

| | |
| --- | --- |
| Power losses, on average 5 s apart | 28 |
| Directories verified after a loss | 974 |
| with damage | 0 |
| with an epoch both raw and as a slice (between sealing and pruning) | 840 |
| with a temporary file (during an atomic write) | 16 |
| Acknowledged requests, and checks after a lost connection | 16,800 and 41 |
| Acknowledged blocks lost, counters that fell, bans, warnings in the logs | 0 |

At the end all 144 networked nodes held 19 slices and had pruned every sealed epoch. The four nodes with no peers returned
the exact chain.

## Rebuild

A newcomer rebuilt that chain to a file on the data volume, from droplets alone.

| Download limit | Losses | Output at the restarts | Result |
| --- | --- | --- | --- |
| 10 MB/s | 27, on average 6 s apart | empty each time | exact, once the losses stopped |
| 2 MB/s, then 10 MB/s | 2 after 38 s each, then 4 about 5 s apart | 27.4 MB, ending in a torn record that the restart removed | exact |

No check of its directory found damage.

## What it showed besides

- **The first series tested no resumption.** The output is synced every 30 s or 256 MiB, so losses 6 s apart always found
  it empty. That was the reason for the second series.
- **Small epochs finish late.** With 8 KiB droplets the link's window is larger than one epoch's ripple, so the node works on
  all 16 open epochs at once. It had fetched 68% of the history before it delivered the first block, and a crash then
  loses all of that. This is within "the epochs in flight", but a node that crashes every few seconds makes no progress.
- **`saved_height` stayed behind** on 140 of the 144 nodes, although none had a raw epoch left. It is a gapless prefix, and in
  that build an epoch that came from droplets after a restart was never marked as saved.

## Limits

On these volumes any `fsync` also persists every earlier creation and rename, and no 4 KiB block is half written. A missing
directory sync and a torn sector are therefore covered only by the in-memory tests.

## As built: crashes

A crash loses only unsynced headers and bodies; other files are replaced atomically. A failed write drops nothing: if a
pack's sync fails, the headers of the previous tip are kept as a partial segment. A header is durable before its block is
delivered, so a restart never continues a consumer's chain on another branch of a fork. A
[saved](../docs/durability.md) epoch is pruned only once its headers and slice are durable and the slice has been read back.

Data can outlive its headers, after a crash or damage. Up to the durable tip, their replacements must
[link by hash](../docs/recovering.md#pins). Beyond it, or if its record is lost too, they may be on another branch.

| Data | Check against the new headers |
| --- | --- |
| A raw body | It is held only once it matches its header. A process verifies each body of an earlier process at its first read. |
| A raw certificate | It is verified before the header is stored. One that fails is removed, with the later certificates and shards of its interval. A file of an earlier release is verified at its first use. |
| A shard of certificates | It is removed if another block has its last height. |
| A slice, a manifest, the saved and verified marks | They are removed if another block seals their epoch, or at the next start without a halt if `headers/` was replaced. For a slice of an earlier release, the first start records that block's id. A process verifies each manifest before it first serves the epoch, and removes one of another branch with its slice. A slice that a valid manifest contradicts is served until the node has rebuilt its epoch and encoded it again. If that shows the manifest to be false, `blobs/false-manifest` ends such rebuilds. A slice that had no recorded id is listed in `blobs/unchecked-slices`, and is encoded again once its whole epoch is raw. Until then, each process checks its slot 0 against the headers before it first serves, scrubs or prunes it, and removes it if they refute it. |
| A segment | It is replaced unless it is identical. |
