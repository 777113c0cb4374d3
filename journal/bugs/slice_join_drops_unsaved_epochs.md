# A slice join dropped unsaved epochs

**Found by** a model that tested durability. With manifests, a replacement node kept 8 of 18 unsaved epochs, and acknowledged
blocks were lost.

**Cause.** Retention had a budget of 8 epochs. Only a rebuild that lacked droplets went past it, and a slice join needs no
rebuild.

**Fix.** An unproven epoch is kept raw without a budget if most dialed holders keep it raw, or if finished discovery shows
too few holders. A joiner is not ready until it has those of the first kind. Retention stops, with `tail_alarm`, while the
disk is nearly full. Inbound peers do not vote, since liars choose to connect.

**The flaky test.** `a_slice_with_no_holder_is_minted_and_can_then_be_copied` expected two copied epochs in a network that
could never save them. The joiner rightly fetched them raw, and a wholly raw epoch counts as verified, not as copied. So the
assertion held only until retention ran. The test keeps its assertion in a network that saves the epochs, and the unsaved
case has its own test.

**Cost.** A network that cannot save keeps all history on every node, and a join into it downloads all of it before it is
ready.

**Tests.** `a_joiner_keeps_every_epoch_that_most_holders_keep_raw`,
`a_slice_joiner_stores_unsaved_epochs_raw_before_it_is_ready`,
`low_disk_space_stops_retention_with_an_alarm_until_space_is_freed`; `checks/regressions/slice_join_drops_unsaved_epochs.py`.

**A bug in the fix.** If the holder of a slice had dialed the joiner, the one raw holder that the joiner dialed was a majority, and
a saved epoch was fetched raw instead of copied. One subnet now counts only if it is the majority of all connected holders too,
the claims are too few to save the epoch, and the node has known of no further peer for a second
(`one_dialed_raw_holder_is_no_majority_beside_an_inbound_holder_of_a_slice`).
