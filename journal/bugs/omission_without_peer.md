# A node without a peer served blocks without the certificates of its seed

**Found by.** Admitted in the journal of an earlier round; a model wrote the script.

**Symptom.** A node got its blocks without optional certificates, and its only seed, which has them, was down. A stream from the
API ended cleanly without them.

**Cause.** With no witness, nobody contradicted the denial. Only the node's own output waited for a peer.

**Fix.** A read waits for a peer too, and answers 503 after 35 s, if the node has an unreached seed and has heard no peer since its start, or
if most witnesses that it dialed have left with certificates that it lacks. A node without seeds is not affected.

**Failed attempt.** Making every read wait for a peer failed [uncertified_block_waits](uncertified_block_waits.md), whose node had the same
certificates as its seed before that left.

**Cost.** A node that starts while all its peers are gone refuses the blocks that have no certificate, which 0.1.0 returned. That ends with
the first peer, or with a restart without `--peer` or with `--allow-missing-certificates`.

**Limit.** A node that had caught up and is then cut off does not know of certificates that are posted elsewhere afterwards, like a node whose
[holders are silent](omission_lasting_pause.md).

**Tests.** `read_without_a_peer_waits_only_if_the_node_may_lack_certificates`, `checks/regressions/omission_without_peer.py`.
`output_and_read_of_one_interval_do_not_share_a_denial` asserted the bug, and now has a peer that leaves before the reads.
