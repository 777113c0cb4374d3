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

The guess that table builds matter was wrong, so the simpler variant stays. An earlier three runs of it gave 13.3, 14.0
and 13.4 s. A profile of the second variant has 39% in the dense tables, 19% in BLAKE3 and 17% in sparse XOR. Peak
memory is 1.06 GB. The target of 10 s/GB was **not met** under this load, and no run on an idle host was made.
