# An upgraded joiner takes missing certificates for absent ones

**Found by** a model that tested upgrades. **Partly fixed.**

**Symptom.** On a dense ledger without a schedule, a node of 0.2.0 got 600 blocks from a seed that had stripped their certificates,
and was then upgraded. Its other seed was down. After 25 s it wrote 596 records without a certificate, as 0.2.0 itself does.

**Cause.** The blocks of an old directory became [first-hand](../certificate-schedule.md) once no peer claimed more certificates, so
that a sparse ledger returns what it holds. An unreached seed and an unmet claim each counted for 25 s, and a node without seeds
concluded at its start. All three are conclusions from silence.

**Options.** The directory has the same certificates as one of a ledger that certifies only checkpoints and its tip, so no local
check separates them.

| Rule | Verdict |
| --- | --- |
| Refuse every inherited block without a certificate | Never wrong, but a sparse ledger's nodes stop returning their own blocks at the upgrade. |
| Accept only a directory with optional certificates in every interval | A liar strips to that pattern, and a ledger that certifies only checkpoints is refused. |
| Half of the seeds, as for the clock | The liar of the symptom is half. |
| Every seed, or a conclusive draw of 16 subnets | Built, and deleted after an independent check by a model. With the honest seed down, one lying seed steers the draw. It is a vote on absence. |
| **Every seed announces the blocks with no further certificate, and no peer claims one** | Chosen. It has no timeout, and a claimant that leaves still counts until a restart. |

The address book of 0.2.0 records whether a seed was ever reached. That separates a joiner that was restarted without `--peer`, which
must wait, from the first node of a network, which returns the blocks that were posted to it while all its followers are down.

**Cost.** A sparse node answers 503 for its inherited blocks while a seed is dead, or while a liar
claims more. The response names the schedule, which its ledger needs in any case.

**Two later fixes.** A damaged address book loaded as an empty one, and so as "never had a seed". It is now unknown, and so is a
missing one beside a saved epoch, which only peers can cause. A marker keeps that state once a new book is saved. The
confirmation was also final: the node went on delivering gaps while an honest peer was filling them. A verified certificate of an
inherited block now revokes it durably.

Rejected: a run of certificates on consecutive blocks as proof of a dense ledger. A ledger whose archive is sparse and whose live
blocks are all certified has that run, and so has each intact directory of 9c8b573. Both must return what they hold.

## Still open

The node delivers without certificates if all its seeds lie, or if it has no `--peer` and its directory shows none, and in both cases
only while no peer has claimed or supplied a further certificate.

The requirement is that a sparse ledger's old directories return what they hold without a schedule. Take a dense ledger, and the
sparse one with the same headers that certified only what this node holds. No header commits to a certificate. No release recorded
whether a block was posted, imported or fetched, or whether a join was complete: `state` has verified and saved epochs, and
`holdings` has what was stored. The two directories therefore have the same bytes, and a lying seed sends what the honest seed of the
sparse ledger sends. The sparse node must deliver, so this one does. Only a declared schedule separates them. 0.2.0 gave the same answer.

A second model failed to refute that. The script below could show the case with the liar as the only seed, but no release could pass both it and `sparse_ledger_upgrade.py`.

**Test.** `checks/regressions/upgraded_joiner_omits_certificates.py`. The protocol test is
`silence_makes_no_inherited_block_first_hand`.
