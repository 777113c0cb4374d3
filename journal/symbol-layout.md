# Symbol layout

**Problem.** A wrong droplet must fail at its first use, so each symbol has to verify alone against the headers.
That puts proofs inside symbols, and every byte of proof or padding is downloaded and stored by everyone.

**Choice.** Symbols are cut greedily from the concatenated bodies, at the ledger's split points, and the symbol
size is the smallest at which the epoch fits (`docs/coding.md`). The data comes first and the proofs after it, so
a symbol's data is one contiguous range and the whole layout is `k + 1` offsets.

Measured with `EpochLayout::new`, `k = 1024`, on one core of a shared EPYC:

| Epoch | Block bytes | Symbol bytes | Proofs and padding | Time |
| --- | --- | --- | --- | --- |
| 256 MiB | 2,000,000 | 264,512 | 0.32% | 0.8 ms |
| 256 MiB | 600,000 | 263,424 | 0.35% | 0.8 ms |
| 256 MiB | 16,384 | 262,144 | 0.00% | 1.5 ms |
| 256 MiB | 200 | 262,200 | 0.02% | 52 ms (1.3 million headers) |
| 64 MiB | 250,000 | 66,784 | 1.69% | 0.8 ms |
| 32 MiB | 250,000 | 34,016 | 3.21% | 0.7 ms |
| 8 MiB | 250,000 | 9,440 | 13.72% | 0.6 ms |

The overhead is about 1 KiB a symbol whatever its size, so small test epochs have a floor on their download
ratio that the default does not have.

**Considered, not built.**

- Using the upper bound as the symbol size needs no search, but adds 1,728 bytes to each default symbol (0.65%)
  where the search adds about 840.
- A prefix sum of body lengths replaced a list of pieces from the start: with tiny blocks that list would have an
  entry per block, and each step of the size search would walk all of them.

**Two traps.**

- Binary search finds the smallest size only if packing is monotone. Proof lengths are not monotone, but one more
  chunk adds 1,024 bytes and saves at most 704 bytes of proof, so it holds for the reference ledger. The
  specification fixes the search itself, so that implementations agree for any ledger.
- No symbol holds an empty body, so no symbol check covers its hash. `EpochLayout::new` checks those headers.

The vectors in `crates/code/tests/code/vectors.rs` were computed by a separate Python implementation of
`docs/coding.md`, with a linear search for the size. The Rust code matched them on the first run.

## Small epochs and the storage cap

The check of the coding parameters let the slice alone take 1.5%. Imports of 134 MB in blocks of 16,000 bytes stored 0.28%
in headers, and these slices:

| Epoch, MiB | 5 | 8 | 16 | 32 | 64 |
| --- | --- | --- | --- | --- | --- |
| Slice, % | 1.342 | 1.291 | 1.229 | 1.187 | 1.183 |

| Option | Result |
| --- | --- |
| Smaller symbols | Not possible: their size is part of the wire format. |
| Refuse such a genesis in `node` | An existing network could add no node. |
| Refuse by the worst-case symbol size | It refuses 8 MiB epochs of 40 KB blocks, which keep the cap. |
| Pack an epoch on trial, refuse in `init-network`, and warn in `node` | Chosen. It predicts 1.64% where 1.62% was measured. A genesis file from another tool can still break the cap. |
