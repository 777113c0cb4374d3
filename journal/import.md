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

Not built: buffering an epoch in memory (256 MiB, and up to 510 MB of uncertified 2 MB blocks), and hashing
each body once to verify it and again to prove its ranges.

A pipe cannot seek, so its bodies are copied to unnamed files in the data directory, which are freed as their
epochs finish.

## Measurements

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

Two cases miss the target:

- A pipe gives about 1 GB/s at 0.8 to 1.2 CPU s/GB, with its producer on the same cores. Holding an epoch in
  memory would save the copy to the spool file, at the memory cost above.
- Small blocks that each have a certificate. 220 imports of 1,000 blocks (232 MB, `ledger_tool.py generate
  --distribution skewed --epoch-bytes 33554432`) took 47 s, which is 1.1 GB/s. In the profile, signature checks
  take over 30% and BLAKE3 22%, and the signature checks run on one thread at a time.

Eight imports that were each killed three times at random and then finished had the same slice files, byte for
byte, as an uninterrupted one.

## Raw bodies

An import that ends within an epoch stores those bodies raw. A later import encodes the epoch from them and
its own input, and removes them. It removes only bodies that an import has read, since the node may have the
only copy of a block that the ledger submitted.

The first version left such submitted bodies alone and stored only the slice. A test showed the flaw: the node
needs the whole raw epoch to check that the network has saved it, so it could never have pruned that part.
The import now stores the rest of such an epoch raw too.
