# Verdicts that permit a deletion

**Problem.** Release 0.3.0 lost data through a prune, `verify --archive` and `drain`, each time because a verdict rested on less than it seemed
to. So every such verdict was asked four questions. A verdict must cover all that the store requires, its evidence must be recent, and it
must rest on no manifest key. [Drains](drain.md) have their own entry. The answers come from reading the code; those in bold are fixes, each with a test.

| Verdict | Data is hidden | Evidence is old | Witnesses have not connected | A key is stolen |
| --- | --- | --- | --- | --- |
| Prune after a challenge | The check reads every body, and fails on a missing one. The prune first reads the own slice back. | Samples count for at most 10 minutes and the proof for 60 s, on a clock that runs during a suspend. The prune consumes it. | Only verified holders count, so fewer connections give no proof. | [**Copies count only with true hashes.**](bugs/storage_nodes_prove_false_slices.md) |
| Prune of part of an epoch, after its rebuild | The proof is of the whole epoch, which the node has just decoded. | A droplet can be hours old. Its sender must be connected, [**and still announce the epoch**](bugs/withdrawn_holder_proves_rebuild.md). | The same. | **Copies do not count.** The challenge of the open decoder hashes them. |
| Prune by a node that has only a saved mark | There is none. No message carries a mark, and one that is stored or copied from a late mount deletes nothing. Each prune takes a new proof. | | | Neither does a key's `archived` statement or its retraction. |
| Prune of certificates | It replaces only the heights of a bundle that it has decoded. | Visits count for 10 minutes, and a fetch ends 8 s after its last new shard. | [A witness counts from its dial.](bugs/unjoined_witnesses_leave_shard_proof.md) | The bundle is decoded, its root computed again, and each certificate verified. |
| A reader's discard of bodies | A reader refuses a directory that has a slice, another role's bodies or a fault. | It needs no evidence: no peer counts a reader. | | |
| Discard of a provisional copy | It needs an estimate for each stored slice. A hidden one would be deleted too; no peer has ever counted it. | [**The audit must have ended within 10 minutes.**](bugs/old_mark_discards_provisional_copy.md) | An audit that verifies too few estimates nothing, and the joiner waits. | The audit counts copies. The discarded slices rest on the same keys. |
| `saved_height` | It is a gapless prefix, and ends before a missing scheduled certificate. | [**It falls while an audit finds an epoch at risk.**](bugs/saved_height_outlives_holders.md) | Only verified holders raise it. | [**An audit's mark counts no copy.**](bugs/audit_marks_forged_copies.md) |
| `verify --archive` | It names the heights that it has checked. A gap is an error, and the tail and unscheduled certificates get a `keep:` line. | A resumed check takes proofs of the last day, and proves one epoch and all certificates again. **It takes none of release 0.3.0.** | As for both prunes. | [**Slices are hashed**](bugs/verify_accepts_false_droplets.md), [**and bundles decoded.**](bugs/verify_accepts_false_shards.md) |
| `verify --network` | It needs a recent tip or `--until-epoch`, and checks no certificate. | The same as `--archive`. | Only verified holders count. | It has no bodies, so it believes the manifests and prints how many epochs rest on them. It therefore releases no archive, and the manual says so. |

## What remains

- **A pause between a verdict and its deletion.** A process that is stopped after it has queued the prune deletes when it resumes. No check can close that window.
- **Liars that pass a challenge**, [whole droplet](bugs/verify_counts_stalling_holders.md) included, count toward the 40%. So does a holder that denies having copied its slice.
- **Validators' manifests are trusted**, as their headers are. A copy under one is sampled like an encoded slice, so a quorum that signs a false manifest can still cause a loss.
- **Unverified claims can outweigh duplicate ids** beyond the first 100, and a forged copy is such a claim. The [loss bound](../docs/durability.md#loss-bound) counts false announcements toward the 40%.
- **`saved_height` [misses a loss of under a fifth](bugs/saved_height_outlives_holders.md#what-remains)** until an audit. Marks that release 0.3.0 stored for forged copies stay until then.
- **After a fork,** [nodes of the abandoned branch](bugs/abandoned_holders_count.md) count for `verify` if that branch is the longer one and the genesis file lacks the pin.
- **Full nodes of 0.3.0 still prune on forged copies.** Upgraded ones keep the epoch, and offer it raw.
  A second model failed to refute that no fix exists. A script could show it with that release's binary, but the verdict and the deletion are both in that binary.

## The safe paths still end

`checks/regressions/prunes_end_among_liars.py` and `mixed_releases_prove_copies.py` start a network from an archive and a key, so that every holder of the first epoch is a copier.

| Script | Network | Result, on five loaded cores |
| --- | --- | --- |
| `mixed_releases_prove_copies` | 140 nodes, every second one of fbac5cc6 | All prune within 40 s, `verify --archive` exits 0, and both releases rebuild. |
| `prunes_end_among_liars` | 140 nodes and 580 mock peers: 75% undialable, a third lying, and 200 dead addresses | The same within three minutes, after [one fix](bugs/dead_addresses_prolong_shard_proof.md), and before proofs needed whole droplets. |

Both lower `min_saved_slices` to 110, about the least with which a bundle can be saved, since 200 honest dialable nodes would take a network of 1,200.

`prunes_end_among_liars` missed its 240 s on the code of 579949a1, because [proofs forgot holders that had answered](bugs/prunes_end_among_liars.md).
