# Manifest keys: statements, checks and blame

**Problem.** Real validators' signers sign only blocks. Without manifests a join downloads 14 TB instead of 164 GB. Other keys must
sign, for 55,000 epochs now and 300,000 later, and a stolen one must cost no data.

## One mechanism for manifests, archived ranges and bundle roots

These were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| The validators' drafts and signature gossip, with other keys | Relays pass 34 signatures a second, so three keys take 80 minutes for 55,000 epochs. A new key changes every manifest: 900 MB for each node. |
| A threshold signature of one Merkle root over a range | Signers with different archives, or different downtimes, must agree on each range. Every manifest needs a path for each root. |
| A log for each key, fetched by sequence number | Without compaction a joiner verifies one signature an epoch. With it, a liar can omit an entry unnoticed. |
| A signed head that lists the hashes of all pages | 37 KB for each key and topic at 300,000 epochs, sent again with each epoch. |
| **Each key signs pages of 256 digests alone; nodes count** | |

A key takes 215 signatures for 55,000 epochs and 1,172 for 300,000, and 1.8 and 10 MB on disk for each topic. Memory has only ranges.
Each new epoch resends its page, 4 KB on average beside a manifest of 16 KB. A page's version is its number of entries, so peers
describe all versions by ranges of indices. Since manifests carry no signature, replacing or disabling a key is only a recount.

An archived range must end, and a fork changes digests. An expiry would need clocks and a running signer. A generation for each key and
topic needs neither. The first plan retracted whenever the signer ran without its archive. Two nodes with one key would then have
alternated without end, so a process declares and retracts an epoch once, and retracts only what it has found saved.

A request names its key, so an unknown signer never arrives, and a bad signature is a lie. Slice hashes with another digest are no lie:
a stolen key can sign two, and peers change their genesis files at different times.

A first version verified stored hashes only when their epoch became attested. A thief who replaced an attested digest would have gone
unnoticed by the true holders until their scrub, up to 3.6 days.

## What a joiner can test

A slice of 2 GB of history has 96 droplets, and the whole join may take 1.15 times that.

| Test | Cost in droplets | Used |
| --- | --- | --- |
| Slot 0, which is a symbol with its proofs | 0 | Always |
| A sparse droplet of degree *d*, from the plain droplets of other ids | *d* − 1 | In about √*n* of *n* epochs. A fixed share of 2% would dial 12,000 holders at 14 TB. |
| A dense droplet, from its 512 neighbors | A rebuild, about 1,500 among liars | Where 4% of the join covers that: about 11 epochs at 14 TB |
| The same with a small probability in a short join | 16 times the slice, for 1 joiner in 600 | No: one run of 300 joiners in three breaks the bound |
| 256 bytes of a dense droplet, solved from that range of 1,024 other droplets | 1, and over 86 connections | No: a range of a droplet has no proof, so liars can both fake a match and force the rebuild |
| 1 KiB with a proof from each neighbor | 3, and 512 connections | No: only the holder of a plain copy has the proof, and 300 nodes have under 30% of those |

So in a short history a forged dense droplet is found only by a node that encodes that id, or that decodes with it. That needs an id
with no honest holder from before the theft. The forger's holders of it count toward the 40% in any case.

Download over the slice, 20 joiners among 400 holders and 200 that corrupt half of their responses (simulated, 200 ids):

| History | Validators: median, worst of each seed | Keys |
| --- | --- | --- |
| 2.2 GB, five seeds | 0.997; 1.007, 1.009, 1.009, 1.067, 1.069 | 1.026; 1.038, 1.040, 1.058, 1.111, **1.238** |
| 10 GB, one seed | 0.992; 1.004 | 1.008; 1.030 |

The median time to ready moved by 0.1 s. The joiner at 1.238 spent 3 droplets on tests, and the fetch engine repeated 28 requests of its copy.
With the provisional copy, and tests in one epoch of √*n* + 1, eight seeds gave medians of 1.022 to 1.031 and worst values of 1.031 to 1.146.
The seed of 1.238 gave 1.044.

## Blame

An honest node can hold a false droplet that it copied under stolen keys, and a rebuilder would ban it. Asking for its manifest proves
nothing, because keys can sign two. So a node declares up to which epoch its slices may be such copies, and is then dropped instead.
Liars can declare that too. A drop keeps them from being a source for 10 minutes, and counts against their address as a ban does. They
are still banned for slot 0, which every copier verifies. With bans instead, `scenarios/false-manifest.toml` had 124 of honest nodes in one group.

A report names a slice beside the epoch. The receiver then encodes 12 droplets instead of 12,288, which a small box cannot hold. A true
report costs every node one epoch, at about the same time. A budget for each subnet alone bounds nothing among 13,000 lying subnets, so
a fruitless check also pauses all reports for an hour. Liars can thus delay a true report by a few hours, but not a node's own comparison.

A joiner with a small slice has no budget for a report. One that drew a forged id lost its only holder, ignored true reports for 37 s, and
drew one forged id after another. So a joiner checks a report outside the budget once the holders of an id have failed. Liars can thus
move the one check an hour from after the join into it.

Nodes keep serving a disabled key's statements and its one refuted manifest. Otherwise a newcomer could not check the report, and would
download all history instead of waiting for a new key.

## Signing

Four default epochs under `--memory-limit 512MiB` peaked at 380 MB. One epoch took 8.9 to 12.5 s on one thread of a loaded host in the
development profile, and 10.1 s with `sign-manifests`. [manifest-format.md](manifest-format.md#cost-of-signing) has release figures.

## As built: checks

No output depends on a manifest, and only a sample checked against raw bytes or headers counts toward a deletion. Stolen keys can
make joiners store false droplets. These checks against the headers find that:

| Check | When | Download |
| --- | --- | --- |
| The node's own slice | Whenever it has the whole epoch, or a manifest arrives for a stored slice | None; the epoch if they differ |
| The plain droplet of a copy | Every epoch, before it is stored | None |
| One sparse droplet of a copy | About √*n* random epochs of a join of *n* | 1 to 8 droplets |
| All 12 droplets of a copy | One random epoch in 5,000, in a join of 3,200 or more | The epoch |
| A slice that a peer reports | Within the budget below | The epoch |

The tests of a join download at most 4% of its slices. An epoch is not announced while it is tested. A test that gains nothing for 30 s
ends without a verdict. While only an archive has an epoch, no node downloads it whole for a check.

## As built: blame

| Event | Effect |
| --- | --- |
| A source differs from the keys' manifest | It is *dropped*: disconnected, and not used as a holder for 10 minutes. It is banned if the headers later confirm the manifest. |
| A peer sends a false droplet that it has declared a copy | It is dropped, not banned, unless that is the plain droplet. |
| The headers refute a manifest | The node durably disables its signers, raises `manifest_key_alarm`, and reports the epoch and slice to its peers. |
| A decoded bundle with a signed root has a false certificate | The same, without a report. The node removes its shard of it. |
| A peer reports a manifest | The node checks it itself. After a report that refutes nothing, it checks none for an hour, and none from that subnet for a day. A joiner pays from its 4%, unless it lacks manifests or the holders of an id have failed. |

With fewer enabled keys than the threshold, slice joins wait for a new key; a full rebuild still works. Copied slices stay and are
served. One is replaced when a check refutes it, or when a new manifest contradicts it and a rebuild of its epoch agrees.
