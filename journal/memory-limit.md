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
