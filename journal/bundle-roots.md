# Copying one shard under a signed root

**Problem.** With 101 signatures a block, 14 TB have 707 million. A joiner verified them all, about 8 CPU hours. Since it keeps only a
shard after the [proof of holders](certificate-shards.md), it also moved up to 290 GB of shards to keep 0.7 GB, beside a slice of 164 GB.

## The design

A signer signs the root of a bundle that it has verified and pruned. A joiner asks a holder of its slice id for the shard, and the
executor stores any shard with an attested root and a fitting index. No message is new.

| Question | Options | Choice |
| --- | --- | --- |
| Which shard | That of any peer; that of any holder of the id; an index that follows from the id | The third. With either other, liars that all offer index 0 make it spread through churn until fewer than 64 indices are left. |
| The index | The id itself; any that is congruent to it modulo `slice_count` | The second, which is the same by default. The first gives 200 ids only 200 indices, and a prune among 400 holders needs 224. |
| Old shards, whose index is random | Encode them again on every node; let joiners decode | Joiners. The first costs each node 47 GB, and the second each id. |
| What a signer may sign | Mark the copies; mark the verified bundles | The verified ones, so that a lost record causes a verification and never a false signature. |
| The sample | A probability for each copy; one in each 512 | The second. At 64 intervals, one unlucky sample is 1.6% of the signatures. A shorter chain has only the audit. |
| Bundles that fit under the cap | Copy them whole under the root | No. They would be served and delivered unverified. So 67 signatures on blocks of 2 MB still cost 1.1 MB and all checks for each interval. |

Where a holder has sent the node's index of another bundle, the sample takes that interval first. Another root proves nothing, but a
false one would always cause such a difference among honest holders. No peer is told of a false bundle, since a report's format names an epoch.

## What failed

- The first version gave a shard its index only at the prune. That replaced a shard which peers had counted, and a test of the store
  caught it. The index now applies from the first encoding, and changes only if the slice id has changed since.
- Setting up 300 nodes by encoding each one's shard did not finish: every call computes all 1,024. One pass now yields any number.

## Result

`scenarios/slice-join-certificates.toml`, one run on processes, with 4 saturated cores and the dev profile. Its 8 joiners moved 1.07
times what they kept at the median, and 1.12 at worst. They verified 0.46% of the certificates, nearly all of them checkpoints, in 1.6 CPU s
each. History ends on an interval there; up to 255 further certificates of the tail would add 1.6% at that size, and 0.004% at 14 TB.

## As built: signed roots

A node with a [manifest key](../docs/manifests.md) signs the root of each interval that it has verified and pruned to one shard. For a node
that holds nothing of the interval, an attested root replaces the proof.

| The node | Gets | Verifies |
| --- | --- | --- |
| A slice joiner | One shard, from a holder of its slice id | Its Merkle path. It decodes one bundle in 512, and checks those signatures. |
| One that no such holder serves, or a full rebuild | 64 to 96 shards, of which it encodes its own | Every signature |

A shard's index is congruent to the slice id, modulo the lesser of `slice_count` and 1,024, so copies stay as distinct as slices. Shards
that 0.2.0 pruned have random indices: the first joiner of each id decodes those, and later ones copy from it. With under 768 symbols
or over 1,024 ids for each 768, no shard is copied.

`copied_certificate_count` in the status has the certificates whose signatures the node has not checked. Every read checks them,
and `--verify-history` and `--join rebuild` check all. A false bundle [disables the keys](manifest-keys.md#as-built-blame) that signed it, and bans no peer.
A node that lacks the signed root disconnects the senders that declare a copy or claim signed roots, and bans the others.

Release 0.2.0 bans every sender of a false bundle, as it does of a droplet that was copied under a false manifest. The requirement is only
that no upgraded node bans an honest one. Hiding copies from 0.2.0 was rejected: at 5% churn a day, most shards are copies after two weeks, so
its nodes would lose the certificates of every network to spare a ban in one whose keys are stolen.
