# One fetch for each interval, and one proof for keeping a shard

## The problem

Eight open bugs had three causes.

| Cause | Bugs |
| --- | --- |
| A joiner kept only a shard after a sample of 96 peers, which is weaker than the proof for a prune, and nothing ever checked a shard again | [lying seed](bugs/lying_seed_replaces_certificates.md), [restored certificates](bugs/restored_certificates_not_fetched.md), [checkpoint](bugs/checkpoint_shard_blocks_newcomers.md) |
| All reads shared one survey, whose timeout also gated the fetch of raw certificates | [queued reads](bugs/queued_surveys_refuse_reads.md), [joiners](bugs/joiners_prolong_shard_search.md) |
| A survey did not know the size of a shard, and dropped a holder with its data | [eviction](bugs/survey_evicts_honest_shards.md), [dripping](bugs/dripping_shards_fill_response_cap.md), [memory](bugs/certificate_prune_memory.md) |

## The design

- **Adoption is a decoding followed by a prune.** The store has no call left that keeps a shard without the proof. The fetch
  that decoded a bundle goes on to prove it, so no peer is asked twice.
- **Holders are recorded apart from data.** One bound of 18 MiB covers all fetches, against 18 MiB for each of four surveys. The
  largest bundle fits in it, and the best selected one is evicted last, so some fetch always advances.
- **The size of a shard is a local fact:** the scheduled heights times the length of the checkpoint's certificate. The link's
  window counts that instead of 1,200 bytes. A dripping peer keeps its turn under a download limit for 13 s with certificates of
  4.4 KB and for 1 s with 200 bytes, instead of 20 s.
- **An audit replaces the rule of 64 addresses.** It compares the node's own root with those of its peers.

## Options that were rejected

None of these was built. The numbers are arithmetic for 27,000 intervals of 1.7 MB.

| Option | Why not |
| --- | --- |
| Take the size of a shard from the first responses | Liars answer first. A small size would let 96 real shards overload a slow link. |
| Audit every pruned interval once after the upgrade | 96 shards of each are 70 GB for each node. Where peers have pruned an interval, they proved it without this node. Where they hold it raw, the node has few pruned intervals, and a sample finds them. |
| Call a shard useless if its holders are no majority | In a mass join most witnesses have nothing yet, and every old node would store all certificates raw. Only peers that hold the heights in another form count against it. |
| Fetch raw certificates as soon as the connected peers have too few shards | A restarted node has 8 peers. One raw holder among them would undo the prune of each interval that is read. |
| Adopt every interval that the schedule lacks, with no claim | Without a schedule, a sparse ledger lacks certificates in every interval, and would keep 400 connections for good. The schedule says what is needed, and a claim only where to ask. |

## Costs and wrong guesses

- A joiner moves up to 400 shards of an interval instead of 96: 290 GB instead of 70. It also writes each bundle raw once. Signed
  roots of bundles [replace both by one shard](bundle-roots.md).
- The code was expected to shrink, and grew from 1,130 lines to 1,370. The sampling vote, the two kinds of offers and the renewal of
  timeouts went; the audit and the second request for dropped data are new.
- A request now names one interval instead of up to 16, so small shards take more messages.
- The first version stopped pruning at 256 KiB of excess. The old survey had hidden that by covering 16 intervals, and
  `restored_certificates_not_fetched` never saw 0 bytes. A round of prunes now continues until one fails.
- It also reported a block unavailable 8 s after it had first asked for raw certificates, although shards kept arriving. That time
  now starts when the fetch fails.
- Its audits followed the number of audited epochs, which a repeated audit does not change. Every Rust test passed on the audit at the start, and only
  `restored_certificates_not_fetched` failed.

## Results

One run of each script, on 4 cores with the dev profile. The earlier figures are from the files of the bugs.

| Script | Before | Now |
| --- | --- | --- |
| `joiners_prolong_shard_search` | 21 s, or 503 | 11 s |
| `dripping_shards_fill_response_cap`, with holders of 0.2.0 | 23, 40 and 81 s | 6 s each |
| `late_certificates_after_repair` | 1.64% | 1.44%, with no repair droplet |
| `survey_memory_beside_rebuild` | 57 of 64 MiB | 55 MiB |

With 230 holders of this build, the set-up of the second script timed out twice on saturated cores, where release builds of 0.2.0 started. The
cause was not found. Besides the profile, one suspect is that each response polls eight fetches over all peers, where it polled one survey.

## As built: shards

A node keeps [certificates](../docs/certificates.md) by *interval* of 256 heights.

| An interval's certificates | A node keeps |
| --- | --- |
| fit under the storage cap | All of them. [Repair droplets](../docs/monitoring.md#coverage) leave space for scheduled ones that are still missing. |
| exceed it | One Reed-Solomon shard of their *bundle*, of which any 64 recover all. Until the bundle is saved, it keeps all too: `unsaved_certificate_bytes`. |

## As built: saving and pruning

A bundle is saved once the peers that send a shard of its Merkle root satisfy the [rule for epochs](../docs/durability.md), are most of
the *witnesses*, and keep 64 distinct shards after any 40% loss. A witness is a dialable peer that holds the blocks and is not
catching up. `verify --archive` applies that rule to each certificate of the archive's sealed epochs.

A node replaces certificates by a shard only after it has made that proof itself. It starts to prune once
`unsaved_certificate_bytes` exceeds 256 KiB. Without a [signed root](bundle-roots.md#as-built-signed-roots), a joiner decodes and verifies each bundle, stores it raw,
and then prunes it like any other node. In a network that has shrunk below the rule, it therefore keeps all those certificates.

- A block can have several valid certificates. If a proof fails beside other roots, the node fetches its peers' certificates, and
  keeps the longest and then the least of each block. So all nodes reach one bundle.
- Certificates that arrive later form a further bundle. Instead of pruning for a fifth bundle of an interval, nodes decode the
  others, and keep all certificates and the old shards until one merged bundle is saved. Where most witnesses have pruned a fifth
  already, the bundles stay separate. A read uses any number of bundles.

## As built: fetching

Each interval has its own fetch, so one that fails delays no other. Peers are drawn by subnet, and shards that decode to valid
certificates beat any number of false ones.

| Purpose | Starts when | Peers asked |
| --- | --- | --- |
| Read | A stream needs a certificate that is pruned, or is missing and claimed as a shard | 96, and one more for each that fails |
| Adoption | A scheduled certificate is missing, and a peer claims a shard of its interval | The same |
| Verification | The node samples or verifies a copy, or its key must sign one | The same |
| Proof | The node prunes, or runs `verify --archive` | All |
| Audit | 20 s after a start, and with each [audit](../docs/monitoring.md#coverage) of an epoch: one random pruned interval | All |

Up to 16 reads and 8 other fetches run at a time. After about 10 s without success, a fetch also asks three peers that hold the
certificates raw. It fails once no further subnet has sent a shard for that long. A block is not reported unavailable until 8 s
after its own fetch has failed. Where at most 40% of the witnesses claim more certificates, a failed adoption is repeated after
15 s, and twice as late each further time, up to 30 minutes.

An audit finds the node's shard useless if fewer than 64 peers hold the same bundle, or over 40% of the witnesses hold its
certificates in another form. The node then stores them raw again, from any peers that can supply them, and each restored interval
makes it audit eight more. So one `import` or POST restores lost certificates on the nodes that reach it; `POST /v1/audits` starts
that at once.

## As built: limits

- Reading a coded certificate takes 64 peers. A proof takes a shard from each of about 265 [visited](holder-visits.md) peers, which is four times the bundle.
- Only pruned intervals have a signed root. A newcomer downloads and verifies the certificates of all others: those that fit under the
  cap, and all of them while a network starts from its archive.
- All fetches together keep up to 18 MiB and a 32nd of `--memory-limit` of shards. Beyond that the node drops the data of the
  bundles with the fewest holders, and requests it again once one of them is to be decoded.
- Under `--download-limit`, one subnet for each 2 KB/s is asked at a time. One that drips keeps its turn for as long as 1.5 shards
  take at that rate.
- Liars that send forged shards can delay the report of an unavailable block by 10 s for each of their subnets.
- Certificates of over 64 KB each are never pruned. A shard alone exceeds the cap where certificates are over a tenth to a fifth of
  the body bytes.
