# One lying neighbor made followers omit the certificates of a backlog

**Found by.** The model that fixed [backlog_omits_certificates](backlog_omits_certificates.md), as a limit of that fix.

**Symptom.** One host repeated each node's tip without `Syncing`. After a POST of 600 blocks, outputs lacked certificates.

**Cause.** One settled peer closes a backlog. Its neighbors then count as settled too, so the honest majority denied
certificates that were still spreading.

**Fix.** A batch of over 20 headers is *new* if over 40% of the witnesses lacked it in the last 25 s. Its denials are
suspended until 25 s have passed without a certificate of it or of an earlier new batch (`new_batches.rs`). No announcement
shortens that. The wait does not count toward the 35 s after which a read fails, and dials no witnesses.

A liar could still split a batch into parts of 20: followers then lacked 190 of 200 certificates. Smaller batches now fill a
leaky bucket of 20 headers, which drains at twice the highest rate of a live chain. What overflows it forms a new batch, together with what
the bucket held. The same followers lack 19. A plain count of the last 25 s would have overflowed on every chain with a block each second.

**Rejected.** Closing a backlog only once 40% of the peers are settled. The flag names no height, so a ledger that keeps
posting batches would keep every node `Syncing`, and the network would have no witness.

**Cost.** With three or more peers, the blocks of a new batch that really have no certificate wait 25 s. That includes a backlog that
is posted in small requests. Certified blocks, small batches at the rate of the chain, and joins wait no longer than before.

**Second fix.** Where nine in ten of the last 256 blocks have a certificate, a missing one is suspect. There the denials of every small
batch are suspended too, for 5 block intervals and 25 s at most. Four followers lacked 14 certificates of 15 such blocks before, and none now
(`small_batch_without_certificates_waits_only_on_a_chain_that_certifies_nearly_every_block`, `checks/regressions/stripped_small_batch.py`).
On such a chain, a new block that really has no certificate is delivered that much later.

**Left.** A node that connects while the certificates spread cannot tell that the batch is new. On a sparser chain, a liar can strip them from
the first 20 headers, and from two more in each block interval. In both cases the node's peers are honest, have the blocks and deny the certificates, exactly as if the ledger had
posted none. Only time tells the two apart, and no bound holds for the time that a certificate takes to spread:
these are cases of [a certificate whose holders the node does not hear](omission_lasting_pause.md).

**Failed attempt.** The wait was applied to every batch of two or more headers. On a chain with a block each second and a certificate on
every fourth, a follower of four honest peers then stayed 29 blocks behind, and was ready in 0 of 15 samples; without it, 1 block and
15 of 15. A shorter wait that fits into the 20 blocks of readiness would delay every such block, and still omit what spreads more slowly.

**Not built.** A follower could claim the intervals of its new batches, so that a node that connects just then waits too. Each follower would
then be a claimant for all others after every large POST. They would spend their budgets on each other, dial hundreds of witnesses, and answer
503 after 35 s, and nodes of 0.1.0 too.

**Tests.** The tests about a new, a split and small batches in `certificates/spreading.rs`,
`checks/regressions/backlog_lying_neighbor.py` and `checks/regressions/split_backlog_omits_certificates.py`. Two tests there asserted that a settled peer ends a follower's wait. One now
asserts the opposite, and the other asserts it for a joiner and for two peers.

Closed by the [certificate schedule](../certificate-schedule.md): a block waits for a scheduled certificate, and for no other.
