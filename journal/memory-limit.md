# Holding the memory limit under any scheduling

## Problem

`low-memory.toml` once peaked at 429 MiB against its limit of 384, in a dev build on a busy host. Release builds peaked at
358 to 364 MiB.

## Reproduction

Every 0.3 to 2 s, a script moved a random third of the newcomer's threads to idle priority on a core with a busy loop, and
sampled `RssAnon` and `RssFile` every 50 ms. Three runs of a release build peaked at 351 to 364 MiB, and the first run of a
dev build at 422.

In that run anonymous memory grew by 73 MiB within 0.3 s, at the download's rate, while the first epoch's scratch file was
still mapped and being read. So the next epoch was filling before the first was freed.

## Causes

1. **The redraw.** A new node draws its final slice id when its first epoch is complete, and so encodes that slice again from
   all symbols, on another thread. The protocol counted only the slice's 1.2%. This fits the trace, since nothing else reads
   the scratch file after the output. Such an epoch now stays in the budget until its slice is written.
2. **A closed decoder counted as free at once,** although the job waits behind the decoder's other jobs while other epochs
   decode on other threads. It now counts until `Outcome::DecoderClosed`.
3. **The first epoch had no limit,** because later ones only get what it leaves. That fails if a new stream ranks first when a
   later epoch is mostly fetched. The last such epoch is now closed.
4. **With no room for the scratch file,** or a full one, the solver used anonymous memory. Now it asks for nothing without a
   file, reports the cause as a local fault and is retried, while peeling continues. A decoder that would overflow its file
   starts again.

Causes 2 to 4 come from reading the code. Each has a deterministic test.

After the fixes, three starved runs of a release build peaked at 349 to 356 MiB, and three of a dev build at 349
to 359. One of the latter was not ready within the scenario's 120 s, like the run that reproduced the fault.

## Not chosen

A barrier that stops all decode threads until a close has run would need no protocol change. It would also stop them behind a
long solve when memory is plentiful.

## A slow consumer

On an earlier build, `fat-pipe.toml` with 1.4 GB of history and a limit of 384 MiB peaked at 343 MiB, and at 342 MiB with a
consumer that read 0.08 GB/s (medians of three runs).

## One budget for everything

A fixed margin of 56 MiB stood for the program and for four queues of 16 to 32 MiB each. Sampling `smaps` and `ss -m` in
`small-memory.toml` showed 13 MiB of code, 6 of heap, 64 of pool and up to 21 in sockets.

| Cause | Fix |
| --- | --- |
| An epoch that is decoded on disk had no bound on its requests | Requested bytes are bounded. The kernel's [receive buffers](bugs/peer_socket_buffers.md) follow them. |
| A cancelled response counted its received bytes, but held its whole buffer | It counts in full. |
| Free pages stayed resident in slabs of another size or partition | The pool releases them when it grows past its share. |
| Up to nine threads each read a whole body, and a client could ask for one | Threads take turns with large bodies, which are served only in pieces. |
| Each open epoch has a graph of 6 to 10 MiB. Newcomers in `stampede.toml` had 37 to 53 MiB of heap | The budget subtracts them. |

| Scenario | Limit, MiB | Peak before | Peak after | With sockets, before | After |
| --- | --- | --- | --- | --- | --- |
| `small-memory.toml` | 64 | 85, 89, 84 | 43, 43, 44 | 93 | 44, 45, 45 |
| `fat-pipe.toml`, 2 GiB of history | 384 | 350, 356 | 304 | 358 | 306 |
| `large-blocks.toml` | 128 before, the least after | 408 | 196 | | 197 |

`small-memory.toml` now takes 12 to 13 s instead of 5, since only 12 MiB can be requested at once.

A fixed share for sockets was not enough. A joiner at 128 MiB that was short of CPU time had 86 MiB resident and 55 MiB
unread. Bounding requests by that share would slow long paths, so the pool now releases idle pages for every response that
has not started. That joiner then peaked at 114 and 97 MiB with sockets. `fat-pipe.toml` at 384 MiB took 1.9, 2.2 and 1.4
CPU s/GB with this, and 2.1, 1.8 and 1.9 without.

Keeping 128 MiB with 32 MB blocks would take reads, streams and outputs that pass a body in parts. That was not built, and
the limit is refused instead. The decode budget at 1 GiB fell from 872 to about 780 MiB.

A wrong guess: a liveness test failed after the change, and the lower bound on cancelled responses looked guilty. Removing
that bound changed none of 12 seeds. The cause was old speed estimates.

## The default

`sysinfo` reads the machine's memory and the cgroup's limit. Its `System::cgroup_limits` reads only the root cgroup, so
the node asks for its own process's, which covers systemd units and ancestors.

## As built: the memory limit

`--memory-limit` bounds resident memory and the kernel's socket buffers together, so a container of that size
suffices. The page cache is not counted, since the kernel can reclaim it. A fast rebuild needs four times the epoch size;
an epoch that does not fit is decoded on disk.

| Machine | Default limit |
| --- | --- |
| Up to 4 GiB | Half of its memory, at most 1 GiB |
| Larger | A quarter, at most 4 GiB |
| With a cgroup limit, such as `docker run --memory` or `MemoryMax=` | At most three quarters of that |

Several nodes on one machine each take this default, so give them a limit.

A node holds up to seven whole blocks, so the least limit depends on the genesis file. With default epochs it is 64 MiB
for a `max_block_bytes` of 2 MB, and 284 MiB for 32 MB. A lower default is raised to it if the machine and the cgroup
have that much. With less, the node exits 2 and names the least.

The node sizes each receive buffer itself. On a kernel without `SO_BUF_LOCK`, sockets that wait to be accepted are outside the
limit, and a fast transfer from a distant host needs a `net.core.rmem_max` of 4 MiB.
