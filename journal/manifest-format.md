# Manifests: format, distribution and cost

**Problem.** A joiner must verify 12 droplets an epoch without the epoch. Every holder must be able to prove its
slice, including the first holder of a newly minted id, within the 1.5% cap.

## Who keeps which part of the tree

These options were compared on paper; only the last was built.

| Option | Bytes an epoch | Why not |
| --- | --- | --- |
| Binary tree; each node keeps its own path | 320 | The path of a new id needs the sibling leaf, which only the holders of one other id have. A minted slice might never get a proof, and every later joiner of that id would rebuild. |
| Each node recomputes the tree | 0 | Ten times the CPU of a whole rebuild, and a slice joiner has no symbols. |
| Every node keeps all 32-byte slice hashes | 32,768 | 0.098% of a 32 MiB epoch before signatures, against a budget of 0.1% of a rebuild's traffic. |
| **Every node keeps all 16-byte slice hashes** | 16,384 | |

Any peer can then supply any other, so a manifest spreads like a block. Keying the slice hash by the epoch's last block
id removes the birthday attack that a block's author would otherwise have on 16 bytes.

A manifest is a file of its own, not part of the slice file. It arrives before the slice on a joiner and after it
everywhere else, and a separate file needs no rewrite of 3 MB in either order. The slice file's attachment holds the
node's 12 droplet hashes, so a request for them reads 384 bytes and not the whole slice.

The digest covers the epoch's heights, its last block id and the coding parameters. The signing command therefore needs
no header store and can start at any epoch that its node names: a lying node can make it sign only true statements.

## Signatures

A pool of unfinished signatures at every node cannot hold 55,000 epochs that validators sign on different days. Relays
keep only a duplicate filter, and the validators' own nodes keep durable drafts and resend them.

## Cost of signing

`cistern sign-manifests` on 4 default epochs (1.08 GB), one thread, user and kernel time. The 32-core host had a load
average of about 300, so every core was shared. The two variants ran at the same time.

| Variant | CPU s | CPU s/GB |
| --- | --- | --- |
| **Batches of about 128 slices** | 14.1, 11.0, 12.2 | 13.1, 10.2, 11.3 |
| Dense droplets in batches of their own (fewer table builds) | 13.0, 11.6, 12.1 | 12.1, 10.8, 11.2 |

The guess that table builds matter was wrong. A profile of the second variant had 39% in the dense tables, 19% in BLAKE3
and 17% in sparse XOR. Three changes followed:

1. Droplets are hashed in stripes of 16 KiB, as BLAKE3 subtrees, so their 3.2 GB an epoch never reach memory whole.
   Dense rows use GFNI, with the data as the instruction's matrix operand. These two were measured together.
2. The compiler had merged each 32-byte store of that kernel into a call to `memcpy`, 19% of a profile. That was fixed
   together with prefetches, a lower degree from which a row is dense, and an order of rows that shares neighbors.
3. Three-way XOR, and a padded copy of each stripe, changed nothing in a profile and were dropped.

CPU seconds for each GB, on the same 1.08 GB:

| Host | Threads | Before | After 1 | After 2 |
| --- | --- | --- | --- | --- |
| The development host under load, alternating | 1 | 13.9, 12.5 | | 7.2, 7.2, 6.3 |
| A fresh virtual machine, alternating | 1 | 14.0, 13.6, 13.8 | 11.8, 11.4, 10.7 | |
| The same | 32 | 39.3, 34.3, 31.2 | 22.7, 21.5, 19.9 | |
| Another fresh one | 1 | | | 11.6, 11.3, 11.0 |

The third "before" run of the first row was spoiled by its timer. One more run of "after 2" there, under a profiler and
a higher load, took 9.7. So the target of 10 is met on one host and **missed** on the other, for a reason that was not
found, and missed with many threads. BLAKE3 is now a third of the profile, the GFNI kernel 31% and sparse XOR 17%.
Peak memory on one thread fell from 1.03 to 0.68 GB.

## As built: signing by validators

A validator that has its raw key runs this beside its node. For imported history, replace `--follow` with the archive's files.

```sh
cistern sign-manifests --genesis genesis.toml --key validator-0.key --follow
```

It verifies every body, encodes all slices, and posts their hashes and a signature, never the key. It needs about 1 GB of memory;
`RAYON_NUM_THREADS` limits its cores. With files, it also holds the blocks between the end of an epoch and the next certificate. It exits
at the first error, or when its node's host has been silent for `--timeout-s`, so use a supervisor. With an external signer or another
ledger, sign the [digest](../docs/manifests.md#formats) and call `POST /v1/manifests` or `NodeHandle::submit_manifest`.

The node stores a *draft* and gossips signatures until a quorum has signed. Signatures of another `validator_height` or other hashes
form a separate draft; one validator can start eight for an epoch. The validators' manifest replaces that of the keys, and is
[trusted](../docs/threat-model.md): a source that differs from it is banned.
