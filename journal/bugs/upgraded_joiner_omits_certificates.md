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

**[Still open](../../docs/known-issues.md#wrong-answers).** If all seeds lie and no holder is connected, the node sees exactly what the follower of a sparse ledger sees. So does a
node that never had a seed and was fed by a peer that dialed it. Only a declared schedule separates those. A missing or damaged
address book loads as an empty one, so a joiner that restarts without it and without `--peer` also counts as never having had a seed.

**Test.** `checks/regressions/upgraded_joiner_omits_certificates.py`. The protocol test is
`silence_makes_no_inherited_block_first_hand`.
