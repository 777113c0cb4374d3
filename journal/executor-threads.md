# Executor threads

## Problem

The I/O thread must never hash, XOR or wait for a disk. A rebuild has 0.9 CPU s/GB in all, of which TLS takes
0.4. A test network runs 2,400 processes on one machine, so an idle node cannot afford a large thread pool.

## Choice

One queue per kind of waiting, so that no job waits behind another kind: `chain`, `decode`, `slice`, `state`,
`serve`, and `output` for each stream. A thread starts with its first task and parks on a condition variable
without spinning. Only the maintenance thread exists in a node that has done nothing.

- An epoch's decoder stays on one thread, which keeps its jobs in order. For a slice write or a delivery that
  thread only hands over the encoder or references to the symbols, so a slow disk or consumer never stops it.
  The outcomes of those two jobs can therefore arrive after those of later decode jobs.
- Every job that touches the store ends by comparing the store with the last report. Damage that a read finds
  reaches the protocol in the same way as a write, before the job's outcome.
- A damaged header range is reported as a tip that moved back. Ordinary header sync then fetches the range,
  and the tip returns. This needs no repair protocol. Its cost is that the node is not ready in between.

Not built: one shared pool (tokio's blocking pool, rayon). It has no order per epoch, and in it a read for a
peer can queue behind `fsync` calls.

## Measurements

`taskset -c A,B cargo bench -p cistern-node --bench executor -- rebuild headers`: 12 epochs of 2 MB blocks
(3.2 GB), droplets planned over 300 slices, no network. Decoding, verification, the slice, its `fsync` and the
output are included. The machine was a shared 32-core EPYC VM at a load average of 40 to 490, and the two
cores were not reserved, so CPU time is more reliable than wall time. Ranges cover all runs.

| Output | Runs | CPU s/GB | GB/s |
| --- | --- | --- | --- |
| `/dev/null` | 11 | 0.32 to 0.45 | 1.2 to 3.2 |
| pipe of 1 MiB, read by `dd` on the same cores | 7 | 0.50 to 0.75 | 0.9 to 2.1 |
| pipe of 64 KiB | 4 | 0.67 to 0.74 | 1.5 to 1.9 |

The 1 MiB pipe halves the benchmark's voluntary context switches (66,636 against 134,196, one run each). The
expected CPU gain did not show: in three alternating pairs it took 0.68, 0.68 and 0.75 CPU s/GB against 0.67,
0.70 and 0.68. It stays because it is one call, and lets the writer run further ahead of the consumer.

The pipe costs 0.14 to 0.37 CPU s/GB, against an estimate of 0.15. With TLS, that puts a rebuild at or over its
budget. `vmsplice` would remove the copy, and was not tried: the pipe would then refer to pooled pages, and a
consumer that splices them onward could still hold them when the pool reuses them, which gives wrong output.

7 million headers in batches of 4,096, verified and stored, in three alternating pairs:

| Policy | Seconds |
| --- | --- |
| sync before a slice, a prune or a submission's reply, and every 60 s (chosen) | 14.1, 6.4, 6.9 |
| sync after each batch | 18.7, 27.3, 23.1 |

Three earlier runs of the chosen policy took 6.4, 6.3 and 7.2 s. The work is on one thread; the 14.1 s run had
7.7 s of CPU time.
