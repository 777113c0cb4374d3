# The Ledger trait

## Problem

No crate and no format may assume a header layout, a hash or a fixed validator set. Yet two hot paths run
through the trait: 7 million headers in a sync, and one range check for every byte of history.

Figures are from one core of a shared 32-core EPYC with AVX-512, at a load average of 7 to 14.
`cargo bench -p cistern-ledger` repeats the measurements of the chosen code. The alternatives were short
prototypes and are not kept.

## Shape

- The trait holds only encodings and cryptography. Links, timestamps, required certificates and the
  classification of batches exist once, in `ChainVerifier` and `verify_batch`. A new ledger cannot get the
  difference between a lie and a conflict wrong.
- It is used as `dyn Ledger`, with opaque bytes for the compact header, the certificate and the validator
  state. Associated types would have put a type parameter on every crate and wire message.
- A compact header is a `SmallVec` with 64 inline bytes. A `Bytes` slice of the input would not allocate
  either, but one retained header would pin a whole batch or a multi-megabyte record buffer.
- The rotating ledger differs in hash, field order, byte order, header length and validator state. It needed
  no change to the trait.

## Lie, conflict or overlap

A block id commits to all ancestors, so one id comparison at the end of the overlap classifies a batch. If the
ids differ, the batch's next certificate decides, checked against the **current** validators. Checking against
the validators of that height was rejected: any retired quorum could then halt every node. The cost is that a
true fork below the latest handover is reported as a lie.

## Header verification: 5.2 to 6.4 s for 7 million, against a goal of 4 s

Six runs over 7,000,065 headers in batches of 256, with 3 of 4 signatures each. One batch takes 202 µs, of
which the certificate takes 156 µs. The rest is 0.18 µs a header, 1.3 s in all. The guess that allocation and
hashing would decide the result was wrong: signatures do.

| Ed25519 verification | µs a signature, six runs |
| --- | --- |
| **`ed25519-dalek` `verify`** | 37 to 49 |
| `ring` | 45 to 68 |
| `aws-lc-rs` | 35 to 47 |
| own equation, `EdwardsBasepointTable` for each key | 29 to 45 |
| own equation, radix-256 tables, 1.3 MB a key (three runs) | 31 to 32 |
| `ed25519-dalek` `verify_batch` of 3 | 27 to 35 |

The best options save about a quarter of the signature time, about 1 s in a sync. That does not pay for
hand-written signature verification. Batch verification can also disagree with single verification on
signatures that a validator crafts, so one validator could make honest nodes ban each other. Skipping
checkpoint certificates has the same flaw: a node would serve a certificate that it never checked. The
remaining option is to verify certificates on several cores; it is not built. A later change batches only
the certificates that a node does not store or serve ([import](import.md)).

## Range proofs

A proof is the chaining values of the maximal subtrees outside the range. Each maximal subtree inside it is
hashed by one `blake3::hazmat` call. The proof length has a closed form in the bits of the first and last chunk
index, and takes 5 to 6 ns. Proving keeps only the children of subtrees that a boundary cuts, so it hashes each
byte once: 0.18 CPU s/GB for 259 KiB ranges, against 0.15 for the plain hash in the same run.

The subtrees of 1 to 8 chunks at both ends of a range cannot fill 16 SIMD lanes. A prototype hashed the range
level by level with `blake3::platform::hash_many`, which ignores subtree boundaries.

| Verification, CPU s/GB, median of 3 | 259 KiB ranges | 65 KiB | 33 KiB |
| --- | --- | --- | --- |
| **one call a subtree** | 0.195 | 0.303 | 0.431 |
| level by level | 0.173 | 0.208 | 0.262 |
| `blake3::hash` of the same bytes | 0.158 | 0.159 | 0.158 |

At the default symbol size the prototype saves 0.02 CPU s/GB. `hash_many` is marked "undocumented and unstable,
for benchmarks only", and using it would force an exact `blake3` version on every application that embeds a
node, so it is not used. Reconsider it if networks with small epochs become CPU-bound.

## Checks against an independent implementation

A 700-block chain with skewed sizes from the Python implementation verified here, and a 1,000-block chain from
`generate_chain` verified there, with equal last block ids. Of 25 re-encodings of a genesis file, 19 (BOM and
CRLF among them) gave the expected result. The other 6 are invalid TOML or have a missing or mistyped value, and
each is refused with its line and cause.

## A first height other than 0

| Option | Result |
| --- | --- |
| Start the store and the protocol at that height | Segments, packs, intervals, prefixes and every recovery path assume 0. Each missed one would be a fault that only such chains have. |
| Pad the chain with empty blocks | Right for a first height of 1. At 5 million, one epoch has 5 million blocks, and outputs contain records that the chain lacks. |
| **Count from 0 inside, and convert in commands and in the HTTP API** | The inner crates are unchanged. |

The cost is messages: about 70 format strings name a height. A type that displays with the offset would have to pass through every
crate, or read a global in libraries. `HeightOffset::convert_text` instead converts the numbers that follow `height`, `heights` or `block`
where text leaves the process. An audit found two messages that needed that word added. A new message that names a height in another
way shows it counted from 0. So do the text of `fork-evidence`, which the store parses again, and a certificate schedule.

## No least interval

In a trial, an interval of 1 ms was never ready, and one of 1 s refused a valid block. The chain rule now takes the least interval, and the
protocol is given half of the expected one. Its proof of readiness is unchanged, with an assumption about 20 blocks in place of a rule
for each. Estimating the pace from recent headers was rejected: a node that is cut off cannot see the pace rise.

## The standard ledger

It checks a handover's keys with its certificate, not in `expand_header`. The rotating ledger decompresses them each time that a segment
is read. Its limit on validators is a genesis value, because the largest record prefix sizes manifests and the reads of an output file.
