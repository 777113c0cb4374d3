# Decoder speed

## Problem

The decoder gave 2.87 GB/s on one core against a target of 3, and the default epoch was its best case. On a shared EPYC
(Zen 5) at a load average of 90, `cargo run --release -p cistern-erasure-baselines -- workloads` gave 2.68 GB/s for 2 MB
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

GB/s without and with a slice. The first line is the median above. The others are the fastest of 8 repetitions of each
16 droplets, taken one after another at a load average of 230:

| Version | 256 MiB epoch | 32 MiB epoch |
| --- | --- | --- |
| Before | 2.68, 2.41 | 1.56, 1.45 |
| 1 alone: the whole XOR, then the hash | 3.58, 2.75 | 2.26, 1.98 |
| 1 to 3 without the prefetch | 2.80, 2.99 | 2.59, 2.27 |
| **1 to 3** | 4.20, 3.77 | 2.73, 2.58 |
| The hash alone, from cache | 5.84 | 3.89 |

Change 1 alone took the 2 KB blocks from 0.69 to 2.5 GB/s. The same binary varied by 10% between runs, probably with the
load on the core's other hardware thread. `docs/performance.md` has the figures of an idle machine.

## Why not the crate's own SIMD code

Its `platform::hash_many` is hidden and declared unstable, takes only whole chunks with consecutive or equal counters, and
has no place for the XOR. The portable kernel (`fearless_simd`, no `unsafe`) measured 8.3 GB/s against that assembly's 8.7
with AVX-512, and 3.5 against 3.5 with AVX2. `fearless_simd` uses AVX2 on processors before Ice Lake even if they have
AVX-512; that cost was not measured. Whole bodies and headers are still hashed by the crate, and the tests compare the two
for every chunk length at every vector width.

## What did not help

- **Interleaving without a prefetch** is slower than no interleaving, as the table shows. The guess that the hardware
  prefetcher follows a slow stream was wrong.
- **Other prefetches:** into L2, 4.49 GB/s at 2 KiB ahead, 3.84 at 4 KiB and 3.98 at 16 KiB; every second line only, 3.19;
  into L1, 4.51 at 1.5 KiB and 4.63 at 3 KiB (one series).
- **Two independent sets of 16 lanes,** to hide the 2-cycle vector latency: 8.5 to 8.9 GB/s against 8.3 in a prototype.
- **Interleaving the four G functions by statement,** and a separate path for whole blocks: no gain beyond the noise.
- **Neighbor generation and allocation** were each under 1% of the profile, and were left alone.

## What remains

The decoder is at about 72% of its hash alone. The loads and the transposition before each compression do not overlap the
previous one, and a symbol's last pass is mostly empty. Verifying two symbols together would fill it, at the cost of a
decoder that no longer judges one droplet at a time.
