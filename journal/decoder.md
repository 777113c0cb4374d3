# Decoder speed

## Problem

The decoder gave 2.87 GB/s on one core of the benchmark machine against a target of 3, and the default epoch was its best case. On a shared EPYC
(Zen 5) at a load average of 90, `cargo run --release -p cistern-erasure-baselines --example erasure-baselines -- workloads` gave 2.68 GB/s for 2 MB
blocks, 1.56 with 32 MiB epochs, and 0.69 for blocks of about 2 KB.

**Roofline.** On that core the `blake3` crate's assembly hashes 16 chunks at once at 8.7 GB/s, and a single chunk at 0.60:
a compression takes equally long for one lane and for 16. A 257-chunk symbol needs 17 passes of 16 compressions, and about
37 more for its tree, which allows 7.2 GB/s. A 33-chunk symbol needs 3 passes and about 12, which allows 4.8. The XOR reads
2.5 symbols for each droplet and needs almost no vector time, so it could be free.

## Changes

1. **One tree node in each lane** (`ledger/src/reference/node_hasher.rs`). The crate's public interface hashes one aligned
   subtree at a time, so each end of a range costs up to four extra passes, and each small body at least one. Now all
   chunks of a symbol are hashed 16 at a time, whatever their body, and then each level of all its trees.
2. **The XOR inside the hash** (`code/src/decoder/reduction.rs`). Before each compression the hash asks for one more
   kilobyte, and the decoder computes it and prefetches the sources 3 KiB ahead.
3. **The own slice in the same pass.** The symbol is XORed into the slice's droplets before it is verified, and a second
   time, which undoes that, if it is wrong.

GB/s without and with a slice. The first line is the median above, from an earlier run, and overstates
the gain (see the alternating runs below). The others are the fastest of 8 repetitions of each
16 droplets, taken one after another at a load average of 230:

| Version | 256 MiB epoch | 32 MiB epoch |
| --- | --- | --- |
| Before | 2.68, 2.41 | 1.56, 1.45 |
| 1 alone: the whole XOR, then the hash | 3.58, 2.75 | 2.26, 1.98 |
| 1 to 3 without the prefetch | 2.80, 2.99 | 2.59, 2.27 |
| **1 to 3** | 4.20, 3.77 | 2.73, 2.58 |
| The hash alone, from cache | 5.84 | 3.89 |

Change 1 alone took the 2 KB blocks from 0.69 to 2.5 GB/s. The same binary varied by 10% between runs, probably with the
load on the core's other hardware thread.

Old and new alternately on that machine, three runs each, medians and ranges in GB/s:

| Epoch | Old | New |
| --- | --- | --- |
| 256 MiB of 2 MB blocks | 3.96 (3.20–4.22) | 4.41 (3.85–4.63) |
| The same with a slice | 3.56 (2.46–3.71) | 4.09 (3.19–4.21) |
| 32 MiB | 2.12 (2.11–2.24) | 3.02 (2.18–3.28) |
| 256 MiB of 2.4 KB blocks | 0.92 (0.89–0.93) | 2.55 (2.37–3.30) |

## The kernel lost on Zen 3

The idle benchmark machine turned out to be a Zen 3 without AVX-512, and there the first version was a regression. That the
kernel equalled the assembly with AVX2 forced on Zen 5 was misleading, probably because Zen 5's vector latency hides the
extra instructions. Medians of three runs, in GB/s:

| Version | 2 MB blocks | 32 MiB epoch | 2.4 KB blocks |
| --- | --- | --- | --- |
| Before | 2.79 | 2.17 | 1.21 |
| The kernel | 2.41 | 1.91 | 1.89 |
| One shuffle for each byte rotation, and aligned spills (a noisier machine: 2.72 before) | 2.36 | 1.90 | 1.89 |
| The same with the whole XOR first | 1.93 | 1.77 | |
| **The crate's assembly for uniform batches** | 2.72 | 2.24 | 1.89 |
| The same with a prefetch 8 KiB ahead | 2.67 | 2.39 | |

So on Zen 3 the default epoch gained nothing, and misses 3 GB/s. The interleaving is worth about 0.09 s/GB there, but the
compiled kernel loses more than that to the assembly. It spills with 16 registers, and its transposition has twice the
shuffles; two attempts at a shorter portable one compiled to scalar moves. A hand-scheduled AVX2 kernel with the XOR inside
is the next thing to try.

## The crate's own SIMD code

Its `platform::hash_many` is hidden and declared unstable, so the crate's version is pinned. It takes only whole chunks with
consecutive or equal counters, and runs 16 compressions without a pause for the XOR. It is therefore used only below AVX-512,
and only for such batches. The portable kernel (`fearless_simd`, no `unsafe`) measured 8.3 GB/s against that assembly's 8.7
with AVX-512. `fearless_simd` uses AVX2 on processors before Ice Lake even if they have AVX-512; neither they nor ARM were
measured. Whole bodies and headers are still hashed by the crate, and the tests compare the two for every chunk length at
every vector width.

## What did not help

- **Interleaving without a prefetch** is slower than no interleaving, as the table shows. The guess that the hardware
  prefetcher follows a slow stream was wrong.
- **Other prefetches:** into L2, 4.49 GB/s at 2 KiB ahead, 3.84 at 4 KiB and 3.98 at 16 KiB; every second line only, 3.19;
  into L1, 4.51 at 1.5 KiB and 4.63 at 3 KiB (one series).
- **Two independent sets of 16 lanes,** to hide the 2-cycle vector latency: 8.5 to 8.9 GB/s against 8.3 in a prototype.
- **Interleaving the four G functions by statement,** and a separate path for whole blocks: no gain beyond the noise.
- **Neighbor generation and allocation** were each under 1% of the profile, and were left alone.

## What remains

With AVX-512 the decoder is at about 72% of its hash alone. The loads and the transposition before each compression do not overlap the
previous one, and a symbol's last pass is mostly empty. Verifying two symbols together would fill it, at the cost of a
decoder that no longer judges one droplet at a time.

## The kernel was removed

The kernel, the XOR inside the hash and the slice in the same pass were measured together against the crate's `hazmat` interface, which hashes
the aligned subtrees of a range after the whole XOR. `erasure-baselines workloads`, alternately on a loaded Zen 5 with AVX-512, GB/s with a slice:

| Epoch | Kernel | Library |
| --- | --- | --- |
| 256 MiB of 2 MB blocks, the main job | 2.78, 2.62 | 2.79, 3.05 |
| 256 MiB of 230 KB blocks | 2.73, 1.96 | 2.01, 1.69 |
| 256 MiB of 2.4 KB blocks | 2.14, 1.78 | 0.76, 0.66 |
| 32 MiB of 2 MB blocks | 2.10, 1.71 | 1.25, 1.34 |

It gains nothing for the main job, as on Zen 3, so `experiments/blake3-kernel.patch` has it now. That removes 600 lines, an unsafe prefetch, and the
use of an unstable interface that pinned the crate's version. The cost is 0.9 CPU s/GB for blocks of 2.4 KB, and 0.25 for small epochs. A
chain of such blocks that certifies each one verifies 400,000 certificates for each GB, which cost far more.
