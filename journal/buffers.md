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

**Scratch files.** `BufferPool::from_scratch_file` maps a file as one more slab, so the decoder and the transport
do not know which kind of memory a `Buffer` has. The caller creates and preallocates the file, which keeps I/O
and its errors out of this crate.
