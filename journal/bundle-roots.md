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
| Bundles that fit under the cap | Copy them whole under the root; code them too | Code them, if the genesis file has manifest keys and an interval has over 128 KiB. Whole copies would be served and delivered unverified. |

Where a holder has sent the node's index of another bundle, the sample takes that interval first. Another root proves nothing, but a
false one would always cause such a difference among honest holders. No peer is told of a false bundle, since a report's format names an epoch.

## Certificates under the cap, and an archive's start

The first version coded only what exceeded the cap. With 67 signatures on blocks of 2 MB, a joiner thus still downloaded 1.1 MB for each
interval, 30 GB in all, and verified it. It now copies 18 KB. The price is that a read of such a block's certificate asks 64 holders and
not one. Stored intervals get the lower budget from the scrub. Nodes without the keys, as all of 0.2.0, keep theirs whole, so the others prune only
once they are the majority; until then they keep the shard beside the certificates.

The volunteers of a new network had no holder and no signed root, so each fetched all certificates from the archive: 21 TB of its uplink
for 300 volunteers at 70 GB, beside 49 TB of slices. The archive's signer now signs the roots of the archived range first, which is safe for the
reason that archived slices are: the archive stays until `verify --archive` has proven the bundles saved. `ArchivedShard` names the slice id,
because the id in an announcement can be out of date. The archive encodes a whole bundle for each response. A cache would need 27 MB for each interval at
which some volunteer is, and was not built.

Under 64 holders would make each volunteer restore an archived interval raw, so those were not audited at first. That also exempted them after the archive had
stopped for good. They are now audited once the node has joined, and too few holders are excused only while a peer that claims to be an archive sends a random
certificate of the interval. The claim alone would be a veto. During an outage of the archive, volunteers therefore copy raw certificates from any other holder,
until a proof prunes them again.

With a tenth of the nodes of `scenarios/archive.toml` as processes on 3 cores, no events, and 67 signatures a block, all 30 volunteers ended with
one shard of each interval in two runs, and moved at most 1.08 times what they kept. They verified only the unsealed interval and the checkpoints.

## What failed

- The copy first waited only for a reliable archive. A crowd keeps it busy, so 6 of 30 volunteers fetched whole bundles once they had their slices.
- It then waited for any peer that claimed to be one, however long that refused. The wait now lasts 10 minutes from the end of the slice copy, and 10 s more
  for each copied shard.
- The first version gave a shard its index only at the prune. That replaced a shard which peers had counted, and a test of the store
  caught it. The index now applies from the first encoding, and changes only if the slice id has changed since.
- Setting up 300 nodes by encoding each one's shard did not finish: every call computes all 1,024. One pass now yields any number.

## Result

`scenarios/slice-join-certificates.toml`, one run on processes, with 4 saturated cores and the dev profile. Its 8 joiners moved 1.07
times what they kept at the median, and 1.12 at worst. They verified 0.46% of the certificates, nearly all of them checkpoints, in 1.6 CPU s
each. History ends on an interval there; up to 255 further certificates of the tail would add 1.6% at that size, and 0.004% at 14 TB.

With release builds, five runs at 6c708d48 and c48d0c06 on 3 and on 32 cores gave a worst ratio of 1.088 to 1.127, and 0.45% verified. **Starved holders miss both bounds.** With the dev
profile on 3 cores that builds and simulations shared, joins took 57 and 93 s instead of 6, moved up to 2.1 times what they kept, and verified up to 3.7%. The likely cause is that a joiner
decodes a bundle whenever no holder of its id is reliable. A third such run had no joiner ready after 180 s. In one, two of 200 stored nodes ended 0.3 MB over the cap, with about 2 MB of raw
blocks for a tail of 0.5 MB. That did not recur, and its cause is unknown.

## As built: signed roots

A node with a [manifest key](../docs/manifests.md) signs the root of each interval that it has verified and pruned to one shard, or
that it serves as an archive. For a node
that holds nothing of the interval, an attested root replaces the proof.

| The node | Gets | Verifies |
| --- | --- | --- |
| A slice joiner | One shard, from a holder of its slice id or an archive | Its Merkle path. It decodes one bundle in 512, and checks those signatures. |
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
