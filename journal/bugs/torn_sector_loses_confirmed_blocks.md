# A destroyed sector lost blocks that were confirmed earlier

- **Found by:** a model that tested the operator's tools and disk faults.
- **How it showed:** with random bytes in a sector that one POST overwrites, a node lost the first body of the epoch, the last body, or the last
  5 headers. The power loss was emulated; a disk with powersafe overwrites loses nothing.
- **Cause:** the synced length shares a sector with the first body, and each append to a log or to the tip shares one with the previous frame.
  A start after a kill also overwrote all frames of the tip in place.
- **Fix:** those confirmed bytes are copied to a `.sectors` file while their sector is durable, like PostgreSQL's full-page writes. An open
  restores a sector only if its frames are invalid and the copy makes them valid, so a stale copy is harmless. The start replaces the tip
  atomically. No released format changes, and earlier releases ignore the files.
- **Not chosen** (by calculation): padding to a sector at each sync takes 2 KiB on average, 12% of a block of 16 KiB and 20 times one of 100
  bytes, which breaks the cap. Release 0.3.0 would also scan every padded log at each start, and stop at padding in the tip.
- **Found on the way:** with failed writes in two successive processes, all three copies of the superblock could be in flight, because a copy
  that looked valid counted as durable. If the copies differ at the open, the one that protects an overwrite is now synced first.
- **Cost:** two more pages and `fsync` calls for each POST, and one of each for a follower's block
  ([ratios](../write-amplification.md#sector-backups)). A running node keeps 8 KiB for the tip, and 12 KiB for each incomplete log that it has written.
- **A full disk:** the first fix wrote without a backup if it could not create one. Such a write now fails, which refuses at most the preallocated
  256 KiB that a full disk could still take. A prune appends to no log. A start on a full disk compares the tip with the device instead of overwriting it,
  and the truncation of dead bytes frees whole sectors before its backup.
- **Repairs:** the repair of a frame header, or of a frame from the page cache, overwrote its neighbors' sectors. It now first writes the repaired sectors
  to a backup of its own, since an append may be in flight. That costs three more `fsync` calls, and a pass over the log's index, for each repair.
- **Left:** a repair on a full disk still overwrites, because the damage would otherwise cost every later frame at the next start for certain. A device
  that destroys more than the sector in flight can destroy a backup too. Without direct I/O, a start on a full disk trusts an `fsync` of the tip.
- **Tests could exist,** as a second model read: `neighbors_survive_a_destroyed_sector_during_a_repair` on a full disk, or with a larger destroyed unit. A backup file that is
  allocated in advance might fix repairs up to its size, but no fix covers a device that can destroy any sector.
- **Tests:** `torn_sectors.rs` and `destroyed_sectors_at_any_write_lose_nothing_confirmed`, whose disk fills every sector in flight with random
  bytes; `confirmed_bodies_survive_a_destroyed_sector_on_a_full_disk`, `confirmed_headers_survive_a_destroyed_sector_on_a_full_disk`,
  `neighbors_survive_a_destroyed_sector_during_a_repair`; `one_copy_survives_failed_updates_of_two_processes_and_a_power_loss`; `checks/regressions/torn_sector_loses_confirmed_blocks.py`.
