# Verifying certificates

## Problem

With 101 signatures a block, a certificate took 4 ms of CPU time, and a rebuild verified each bundle on one thread. The goal was 2 ms
with the same verdicts. Nodes ban the sender of an invalid certificate, so one signature on which releases disagree would split a network.

## Options

Milliseconds for 101 signatures: the least and the median of 300 certificates, over several alternating series. One core of a shared
EPYC at a load average of 50 to 90, release profile. `cargo bench -p cistern-ledger -- 101_signatures` times the chosen code.

| Option | Least | Median |
| --- | --- | --- |
| `ed25519-dalek`'s `verify` | 3.0 to 3.6 | 3.1 to 4.5 |
| Its `verify_batch`, which has other verdicts | 1.3 to 1.5 | 1.4 to 2.0 |
| Tables, each entry read when it is added | 2.5 to 2.7 | 4.7 to 5.0 |
| Tables, with x86 prefetch instructions | 1.6 to 1.7 | 1.7 to 2.4 |
| **Tables, with 32 entries copied before they are added** | 1.6 to 1.8 | 1.7 to 2.3 |
| The 9,700 point additions alone | 1.3 | 1.3 to 2.1 |

A batch accepts a signature whose signer added a point of small order to `R`. Excluding those takes a subgroup check for each `R`, which
costs more than the batch saves. The tables compute the same point as `verify`, and compare the same bytes. A property test covers keys
and signatures with each torsion component.

The first version of the tables gained nothing in a whole import: 5.3 to 9.9 CPU s for 2,000 certificates, against 7.9 to 8.5. The guess
that additions would decide was wrong. The tables of 101 keys take 4 MB, and each addition waited for its own cache miss.

With the chosen code, a dev build of `cistern` took 3.1 to 3.2 CPU ms a certificate in an import and 3.7 to 4.0 in a rebuild, on
two loaded cores. The release build of 0.2.0 took 3.8 to 4.1 and 4.7 to 5.0.

A key gets its table after 16 signatures, and a process has at most 192, which is 8 MB with that of the base point. What remains is the
additions. Affine table entries would save 2 of their 9 field multiplications, but the library does not export them.

## Eight signatures at once

A release build on 32 cores still took 4.2 to 4.6 CPU ms a certificate in whole commands. The guesses were a second verification and
spinning threads. A profile of an import showed neither: 51% field multiplication, 10% other point arithmetic, 19% cache misses on the
tables, and 8% coding and hashing certificate shards. The microbenchmark had reported its least times; busy neighbors slow the multiplier.

| Option | Result |
| --- | --- |
| Affine entries on `fiat-crypto`'s field (computed) | About 1.35 times faster |
| One batch for 256 certificates, and 128 random subset sums to exclude torsion (computed) | About 49 additions a signature for 100, but only with 25,000 signatures in one batch, and with a new trait method |
| **Affine entries, and one signature in each lane of AVX-512 IFMA** | 0.32 ms least and 0.57 ms median, on an overloaded core |

The library exports neither coordinates nor vector additions, so the field and the addition are ours. They can only accept: a signature
that the lanes do not confirm is verified again by the library, so a defect cannot ban an honest peer. A property test compares the
points with the library's, with torsion too. Other CPUs keep the scalar tables, and so do not reach 2 ms on a busy machine.

On 32 idle cores, 97aaa04f took 3.8 to 4.0 CPU ms in an import and 4.0 to 4.3 in a rebuild, against 5.6 to 5.8 and 4.6 to 4.8 for 0.2.0. That
run did not print its processor's flags. The next machine of the same kind had no IFMA, which is the probable cause: the lanes have not been timed on many cores.
A later run without IFMA gave [the same figures](../docs/performance.md#signatures-and-handovers). In the first one, rebuilds with seeds 1 to 3 took 8.8, 9.4 and
13.3 s on the standard ledger, and 9.2, 8.7 and 8.4 s on the reference ledger. The slow one also took half as much CPU time again, and did not recur.

## Threads

`Store::verify_certificates` uses the rayon pool from 16 KiB of certificates on. Splitting each certificate instead would also speed up
header sync and POST, but would wake the pool at each new block on every node.

## One inversion for a certificate

Each eight signatures had their own field inversion, which was a sixth of the time with IFMA. A certificate now has one. On three loaded Xeon cores,
alternately, an import went from 0.76, 0.73 and 0.72 CPU ms a certificate to 0.65 three times, and a rebuild from 0.82, 0.79 and 0.80 to 0.71, 0.69 and 0.75.
A ledger with handovers also keeps its last parsed set. That saved about 0.01 s in 2,560 certificates, which is within the noise.

Without IFMA, signatures take about 6.9 s for the 2,560 certificates of a [rebuild](handover-rebuild.md), or 2.7 ms each, and 87% of that computes points from the
scalar tables. Bundles take another 0.3 ms. The target of 2 ms needs four lanes of AVX2 or NEON, which were not built.
