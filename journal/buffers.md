# Buffer pool

**Problem.** Every byte of a rebuild lands in a buffer of about 260 KiB, which lives until its epoch is written.
The allocator maps and unmaps such sizes, so each one pays for fresh 4 KiB pages. Symbol sizes differ by epoch,
so a pool of equal blocks does not work, and an idle node must give its memory back.

Filling 2,048 buffers of 263,000 bytes, three runs on a heavily loaded shared EPYC virtual machine with
transparent huge pages set to `madvise`:

| Source | s/GB |
| --- | --- |
| `Vec` | 1.20, 1.10, 0.87 |
| pool, fresh 32 MiB slabs with `MADV_HUGEPAGE` | 3.44, 0.12, 0.07 |
| pool, reused | 0.06, 0.06, 0.04 |

The 3.44 is the first run in the process. Its cause was not established; compaction or the hypervisor backing
the pages are the candidates. It is a reason to call `release_idle` only when idle.

**Choice.** First fit in address order within slabs, with coalescing, and sizes rounded up by at most 1/32. The
rounding puts all default epochs in one size class, so one epoch's holes fit the next epoch's buffers, and
coalescing handles a change of class.

| State | In use | Resident (whole process) |
| --- | --- | --- |
| five epochs of different symbol sizes replacing each other in scattered order | 257 MiB | 269 MiB |
| one live buffer, after 514 MiB were used and `release_idle` | 0.25 MiB | 2.9 MiB |

## Scratch files

A decoder's payloads beyond its share of the memory go to a file.

| Option | Result |
| --- | --- |
| Map the file as one more slab (0.1.0) | The decoder needed no error paths. But a safe function returned `&mut [u8]` of a file that its caller could still change, `fallocate` fails on exFAT, ntfs-3g and ext3, and a full btrfs raised SIGBUS despite it. |
| Write zeros instead of `fallocate` | Not built: copy-on-write needs new blocks for each overwrite, and a bad sector still raises SIGBUS. |
| `pread` and `pwrite` of whole payloads, with a CRC in memory | Chosen. Without the CRC, a flipped bit on disk would get an honest peer banned. |

Retained droplets leave memory before symbols, because dense XORs and the output read the symbols. The file is created
at the first spill, so a stalled epoch without liars needs no disk.

`low-memory.toml` (limit 384 MiB), release builds run alternately on a busy shared host. The builds also differ in other
changes and in link-time optimization, which only the first has.

| Scratch file | CPU s | Time to ready, s | Peak MiB |
| --- | --- | --- | --- |
| Mapped | 5.3, 5.5, 5.1 | 6.5, 6.3, 5.8 | 348, 355, 347 |
| `pread` and `pwrite` | 4.7, 4.7, 6.2 | 5.3, 8.4, 9.3 | 345, 348, 353 |

A first run took 47 CPU s, which looked like the cost of the copies. It was a dev build, whose profile showed nearly all
decoding time in the XOR loop.

Two 64 MiB epochs from 100 slices, too few to peel, were rebuilt on exFAT (FUSE), ntfs-3g, ext3 and btrfs, both in memory
and wholly in the scratch file. With btrfs filled during the download, the node reported the scratch file, banned nobody,
and finished once space was freed.
