# Import

## Problem

`import` should reach 2 GB/s on 2 cores in bounded memory. An epoch's layout and droplet graph depend on all of
its headers, which a stream reveals only after the bodies. Nothing may be stored before a certificate covers
it, which can be 255 blocks later.

## Choice

Read the record prefixes first and seek over the bodies. Once an epoch's headers are certified, one thread
reads each of its bodies into a pooled buffer, hashes and proves it in one pass, and XORs the symbols into the
slice. A thread holds one body and one slice, and the threads work on different epochs. Peak resident memory
was 17 MB for a 232 MB file with 32 MiB epochs.

Not built: hashing each body once to verify it and again to prove its ranges.

A pipe cannot seek, so its bodies wait in a spool: in memory as far as `--memory-limit` allows, and beyond that in
unnamed files in the data directory.

## The first version

`taskset -c A,B cargo bench -p cistern-node --bench executor -- import`: 3.2 GB of 2 MB blocks, each with a
certificate, input cached, `fsync` included. The thread counts ran alternately. The machine was a shared
32-core EPYC VM at a load average of 40 to 65, and the two cores were not reserved.

| Threads | File, GB/s | File, CPU s/GB | Pipe, GB/s |
| --- | --- | --- | --- |
| 1 | 0.86, 1.97, 2.03 | 0.40 to 0.47 | 0.73, 0.65, 0.72 |
| 2 | 3.87, 2.88, 4.29 | 0.40 to 0.41 | 1.05, 1.03, 0.92 |
| 4 (chosen: two per core) | 5.28, 3.02, 5.16 | 0.35 to 0.39 | 1.12, 0.81, 1.02 |

Three earlier runs with 4 threads gave 3.92, 2.59 and 2.64 GB/s. Repeating a finished import takes 13 to 52 ms,
because it compares the headers and skips the bodies of epochs whose slice is held.

Two cases missed the target:

- A pipe gives about 1 GB/s at 0.8 to 1.2 CPU s/GB, with its producer on the same cores. Holding an epoch in
  memory would save the copy to the spool file, at the memory cost above.
- Small blocks that each have a certificate. 220 imports of 1,000 blocks (232 MB, `ledger_tool.py generate
  --distribution skewed --epoch-bytes 33554432`) took 47 s, which is 1.1 GB/s. In the profile, signature checks
  take over 30% and BLAKE3 22%, and the signature checks run on one thread at a time.

Eight imports that were each killed three times at random and then finished had the same slice files, byte for
byte, as an uninterrupted one.

## Pipes and certificates

`cistern import` on two cores of a shared machine (load average 200 to 400), with `cat` on the same cores for a pipe.
Every block has a certificate of 3 signatures. The table has the best of three runs, in GB/s; the same binary varied by
15% between series, so only a pair `old → new` compares.

| Change | 1.4 GB of 2 MB blocks, pipe | 0.9 GB of skewed blocks (mean 227 KB), file | 40,000 blocks of 2.6 KB, file |
| --- | --- | --- | --- |
| Before | 0.95 | 1.26 | 0.02 |
| The hash of `decoder.md` | 1.10 | 1.30 | |
| Spool in memory; `verify_batch` on all cores | 1.10 → 1.91 | 1.30 → 2.16 | 0.05 |
| A private pipe; prefetch in the hash | 1.73 → 2.08 | 2.37 → 2.33 | |
| One term for each key; bodies freed before the `fsync`; ids cached | 1.37 → 1.51 | 1.73 → 1.94 | 0.04 → 0.08 |

In each row the pipe's changes affect only the first column, and the signatures' mostly the others.

On an idle Zen 3, medians of three runs of `experiments/measure_commands.py` before and after all changes, in GB/s:

| Mean block | File | Pipe |
| --- | --- | --- |
| 2 MB | 3.52 → 3.84 | 1.48 → 1.90 |
| 225 KB | 1.50 → 2.78 | 0.79 → 1.64 |
| 2.5 KB | 0.015 → 0.092 | 0.014 → 0.086 |

**The private pipe.** A read holds the pipe's lock while it copies and takes page faults, and the writer spun on that lock
for 20 to 28% of all samples. Moving the pages to a second pipe with `splice` removed the writer's spinning from the profile.

**Signatures.** This screening was removed when nodes began to [keep every certificate](certificates.md). The store kept only the certificates of checkpoints and of its last 256 headers. Those are verified singly.
The others prove nothing that the next checkpoint does not, but a damaged one should still be reported. For each signature:

| Method | µs |
| --- | --- |
| `ed25519_dalek`, singly | 36.5 |
| A precomputed table for each key | 27.5 |
| `ed25519_dalek::verify_batch`, 24 to 384 signatures | 15.6 to 13.4 |
| **One equation with one term for each key** (its curve operations alone) | 7.1 |

A batch can accept a signature that its own signer built with a point of small order, and that a peer would refuse. So no
certificate that was only screened is stored, and if a batch fails its records are verified one by one, which also names the
fault. Decompressing each `R` is now the largest cost, at 30% of the samples for 2.6 KB blocks.

**Header ids.** The store checked each raw body against an id for which it hashed 256 headers, a fifth of the samples for
2.6 KB blocks. It now keeps the ids of one segment. A rebuild of those blocks from raw bodies went from 8,300 to 39,000
blocks/s, and `POST /v1/blocks` from 3,900 to 5,500 (`experiments/measure_commands.py`, one run each).

**Not changed.** `POST /v1/blocks` verifies each signature singly on one thread, since its 200 vouches for every certificate.
With large blocks it gave 0.3 GB/s with a flat profile: copies, the hash, the write and the slice, beside the client.

## Raw bodies

An import that ends within an epoch stores those bodies raw. A later import encodes the epoch from them and
its own input, and removes them. It removes only bodies that an import has read, since the node may have the
only copy of a block that the ledger submitted.

The first version left such submitted bodies alone and stored only the slice. A test showed the flaw: the node
needs the whole raw epoch to check that the network has saved it, so it could never have pruned that part.
The import now stores the rest of such an epoch raw too.
