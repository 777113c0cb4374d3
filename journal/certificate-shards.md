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
