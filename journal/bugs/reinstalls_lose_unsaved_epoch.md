# Reinstalls lost an unsaved epoch

**Found by** the project's own journal, and reproduced by a model. 140 nodes were each reinstalled once, a chosen 40% left,
and an acknowledged epoch was gone.

**Cause.** Each joiner kept 8 of 21 unsaved epochs raw, and was ready about a minute before it held any.

**Fix.** The same as in [slice_join_drops_unsaved_epochs](slice_join_drops_unsaved_epochs.md). The script now waits for all
epochs on every node, not for 8.

**A failed attempt.** The vote first ignored suspects. Slow honest holders become suspects, and the joiner was then ready
with no raw copy.

**Cost.** An epoch that only a minority keeps raw is fetched after the node is ready, since one liar could else keep it
unready.

**Tests.** `a_node_keeps_every_epoch_that_one_peer_offers_in_a_network_that_is_too_small`,
`a_joiner_is_ready_only_once_it_stores_the_epochs_that_most_holders_keep_raw`;
`checks/regressions/reinstalls_lose_unsaved_epoch.py`.

**A bug in the fix.** In fuzz seed 29, two withholding liars were most of a node's dialed holders, and kept it unready for good.
Readiness now waits at most 120 s without a new body
(`holders_that_withhold_the_epochs_that_they_offer_delay_readiness_for_a_bounded_time`).

**A fast rolling reinstall** was suspected to remove every raw copy. In `checks/regressions/fast_rolling_reinstall.py` each reinstall
starts the moment that the previous node is ready. In networks of 2, 3 and 6 nodes, with and without manifests, every node had all 18
unsaved epochs raw in its first ready status.
