# A joiner kept the epochs that were sealed during its join raw

**Found by** a model that checked a record of requests. Its directory grew to 11% of history, with no alarm.

**Cause.** The body that seals an epoch was no longer part of the tail, and its epoch was queued behind all missing history.
An epoch that lacks one body is neither encoded nor pruned.

**Fix.** The last bodies of such an epoch are fetched at once, outside the decode budget. If peers have pruned them and more
than two partial epochs wait, those are rebuilt before older history.

That fix had no bound. A joiner on overloaded cores completed epochs more slowly than they were sealed, and held parts of 9. A node
now starts no further unsealed epoch while 4 partial ones wait for droplets that peers offer, unless a consumer waits for those blocks.
The epoch that it had begun and one that awaits its proof come on top: the script ended with parts of 6.

**Cost.** A joiner with an output downloads such an epoch again when the output reaches it. One that is 4 epochs behind relays no
new bodies.

**Left.** The bound of 4 counts only partial epochs. On 5d9c1eb, the script ended with 9 epochs in one run beside other load: 3 whole
ones for which the joiner had not yet found 200 holders, and 6 others. On idle cores it ended with 6, and with 5 on e4f6b6a. Each is
one run, so they do not show whether a commit between the two made it worse. Counting the epochs that await a proof is left to try;
it must not stop a node whose network cannot save.

**Tests.** `a_joiner_completes_and_prunes_the_epochs_that_are_sealed_during_its_rebuild`,
`a_joiner_starts_no_unsealed_epoch_while_four_partial_ones_wait_for_droplets`; `checks/regressions/joiner_raw_growth.py`.
