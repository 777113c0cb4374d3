# Keeping every certificate

Release 0.1.0 kept the certificates of checkpoints, handovers and the last 256 blocks: 34 of 544 in one chain, after
`verify --archive` had allowed deleting the archive. Three things make certificates unlike bodies. No header commits to
them, a block can have several valid ones, and nothing proves that a block has none.

## Options

Only the last row was built. The others were rejected on paper.

| Option | Result |
| --- | --- |
| Put them in the epoch | The layout is frozen, and nodes with different quorums would encode different droplets. |
| All on each node | 200 bytes are 0.01% of a 2 MB block, but 2.5% of an 8 KB one. The cap leaves 0.3%. |
| Each node keeps a share | An adversary removes all holders of one certificate unless the share is over 40%. |
| Code each certificate alone | No agreement on a set is needed, but 4-byte shards cannot carry a proof, so liars need an error-correcting decoder. |
| As few data shards as fit the cap | Reads need fewer peers, but with 5 a proof from 200 holders downloads 40 times the certificates. |
| **All where they fit; else 64 of 1,024 Reed-Solomon shards under a Merkle root** | A proof downloads 3 times the certificates, plus 400 bytes a holder. A false shard has another root. |

Sparse heights do not fit in the 256 ranges of an announcement, and a digest does not say which side lacks something. Nodes
announce one sum that grows with each height instead. A delivery that waited for every peer with a higher sum could be
stalled by one liar, so it first waited only while over 40% of connections claimed more. [Witnesses](witnesses.md) replaced that.

## Costs

Optimized development builds of adjacent commits, run alternately on a shared host with a load average of 100 to 340.

| Measurement | Before | After |
| --- | --- | --- |
| `varied/blocking-stallers.toml`, time to ready, s | 19.6, 22.1, 20.5 | 20.6, 20.5, 17.3 |
| Its download ratio | 1.041, 1.044, 1.037 | 1.041, 1.041, 1.037 |
| Import of 200 blocks of 2 MB, CPU s | 0.52, 0.61, 0.44 | 0.52, 0.46, 0.42 |
| Of 1,600 blocks of 225 KB | 0.52, 0.58, 0.48 | 0.59, 0.68, 0.66 |
| Of 8,000 blocks of 2.5 KB | 0.41, 0.42, 0.47 | 1.34, 1.34, 1.26 |

Import lost its [batch screening](import.md), which accepts some signatures that a peer would refuse. Certificates also
displace repair droplets: 32 MiB epochs of certified 100 KB blocks had room for one, and have none.

On 300 processes, 4,020 certified blocks of 8 KB took 1.60 MB a node raw and 0.82 MB coded, with a cap of 1.53 MB. The nodes
started from directories of 0.1.0, and one imported the archive again. After the loss of the 40% with the rarest slices, a rebuild was
byte-exact. In a network that has become too small for a proof, a newcomer that got certificates raw keeps them, over the cap.

## What failed

- Early nodes of a 220-node network never pruned. A starting node announced a sum of 0 until its first tick, peers with an equal
  sum were not told again, and surveys skipped peers with 0. Surveys now ask every peer.
- Seeds prune last, since inbound peers count only once they are known to be dialable.
- A delivery gave up after 30 s with a warning, and `rebuild` exited 0 without certificates that it knew of. Waiting on every
  claim of 40% instead would let a chance excess of liars among one node's peers stop it for good, so that takes a majority.
- A repair of an output file was planned as soon as headers arrived. Records without their certificates did not fit, and the
  file was refused.
- One flipped bit deleted the 255 certificates of a file. It is now kept, and each entry that still verifies is stored again.

## New blocks after a checkpoint

Optional certificates leave a segment when it completes, so a follower got the last headers before a checkpoint without
them, and delivered those blocks before any claim told it so. A certificate file deleted under a running node also read as
empty. Header responses near the tip now carry the optional certificates, and such a file gives one error. Certificate
breaches in the black-box check fell from 3 in 12 runs to 0 in 20; the two changes were measured only together. The
first version read the file for each request. The two newest records are now cached, and checked by their summaries.
