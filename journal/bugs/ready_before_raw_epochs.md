# A node that had its slices was ready before its raw epochs

**Found by** a model that tested the fix of [reinstalls_lose_unsaved_epoch](reinstalls_lose_unsaved_epoch.md). An imported node, or
a restarted slice joiner, reported `ready` just after its start without the unsaved epochs, and then became unready. A script
that waits for `ready` would replace the next node.

**Cause.** Readiness used a review of the peers' offers from before they had announced any.

**Fix.** The node reviews the offers again before it ends its join, also when the wait for its first peers ends.

**Tests.** `a_node_that_has_its_slices_is_not_ready_before_it_has_reviewed_the_first_offers`;
`checks/regressions/ready_before_raw_epochs.py`.
