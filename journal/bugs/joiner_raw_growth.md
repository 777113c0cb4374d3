# A joiner kept the epochs that were sealed during its join raw

**Found by** a model that checked a record of requests. Its directory grew to 11% of history, with no alarm.

**Cause.** The body that seals an epoch was no longer part of the tail, and its epoch was queued behind all missing history.
An epoch that lacks one body is neither encoded nor pruned.

**Fix.** The last bodies of such an epoch are fetched at once, outside the decode budget. If peers have pruned them and more
than two partial epochs wait, those are rebuilt before older history.

That fix had no bound. A joiner on overloaded cores completed epochs more slowly than they were sealed, and held parts of 9. A node
now starts no further unsealed epoch while 4 partial ones wait for droplets that peers offer, unless a consumer waits for those blocks.
The epoch that it had begun and one that awaits its proof come on top: the script ended with parts of 6.

That bound had two gaps, and the script ended with 9 epochs in one run beside other load. It did not count whole epochs that await
a proof, for which a joiner on busy cores needs minutes: in a trace, it had dialed 104 of 210 holders after 170 s. And since the fix of
[slice_claims_stop_new_bodies](slice_claims_stop_new_bodies.md), it counted nothing while under 200 holders were connected, as in 6 of
that trace's 14 samples.

A node that lacks available history now starts no unsealed epoch while it has 8 sealed ones raw, whole, partial or requested
(`is_join_budget_spent`). The limit applies only if the network may have saved one of the newest 8: most holders have pruned it, and the known
peers, with suspects and undialed addresses, are not too few. It deletes nothing, and a skipped epoch is fetched like any other history.

Two joiners with `--min-saved-slices 210` ran beside the script's 210 holders, of which 3 were paused, so that no proof succeeded. After 12 new
epochs, the one without this fix had 12 raw, and the one with it had 8.

**Cost.** A joiner with an output downloads such an epoch again when the output reaches it. One that is 4 epochs behind, or has 8 raw
epochs, relays no new bodies.

**Tests.** `a_joiner_completes_and_prunes_the_epochs_that_are_sealed_during_its_rebuild`,
`a_joiner_starts_no_unsealed_epoch_while_four_partial_ones_wait_for_droplets`,
`a_joiner_starts_no_unsealed_epoch_while_eight_raw_ones_await_a_proof`,
`eight_unproven_raw_epochs_stop_no_new_bodies_once_no_available_history_is_missing`; `checks/regressions/joiner_raw_growth.py`.
