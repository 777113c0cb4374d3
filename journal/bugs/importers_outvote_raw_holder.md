# Ready nodes without bodies outvoted a raw holder (fixed for holders that have announced)

- **Found by:** a model that tested the fixes of [minority_raw_holders_not_awaited](minority_raw_holders_not_awaited.md).
- **How it showed:** beside four importers and one raw holder, a replacement was ready with 0 of 3 unsaved epochs. After the raw holder
  had left, `rebuild` found height 32 unavailable.
- **Cause:** the wait depended on a vote of the holders. In a network that cannot save, nobody has pruned, so a vote against the wait
  proves nothing.
- **Fix:** where the known peers are too few to save an epoch, a joiner that has copied its slice awaits every offer of it
  (`durability/offer_wait.rs`). Offers outlast their connections, and a partly raw epoch stands for an offer from before a restart.
  Only a verified body renews the timeout of 120 s; a new offer or key does not.
- **A failed attempt:** nodes that mint their slices waited too. A third of liars then delayed nodes that returned after a seal
  (`false_raw_offers_do_not_keep_a_returning_node_from_droplets`: ready after 19 s instead of under 12 s). Such a node has
  either stored the epoch raw or decoded it, so the raw holder's departure leaves it rebuildable, [without a bound](unsaved_history_not_raw.md).
- **A failed attempt for the late holder:** a joiner awaited every copied epoch that the known peers cannot save, with no offer. The test of the
  late holder then passed. But each start beside importers alone took 120 s, `abstention_lets_dead_seed_delay.py` and three tests of
  readiness failed, and a holder that connects after 121 s was still missed. Until it connects, its network looks like one without a raw
  holder, so only a joiner that is never ready there would be safe. Withdrawing readiness at the offer was not built: the operator may have acted
  on it already, and one liar could make every such node unready.
- **Cost,** only while the known peers are too few and the node lacks the epoch:
  - One liar without the bodies delays each start of a slice joiner by 120 s.
  - The only peer with the bodies can delay it by 10 minutes, plus the time of the stored epochs and one more at 64 KiB/s. One default epoch
    takes about 70 minutes at that rate. An honest holder on a slow link looks the same.
  - In a large network, a joiner that has learned too few addresses waits until its discovery has found enough.
- **Open:** a raw holder that has not announced its bodies when the joiner is otherwise ready. If it is no seed, the joiner cannot know of it.
  If it is an unreached seed that ready holders outvote, it looks like a dead seed, which must not delay the join
  (`checks/regressions/abstention_lets_dead_seed_delay.py`). A holder that pauses for over 120 s, or sends under 64 KiB/s, looks like a liar.
  False addresses or claims that make the network look large enough also leave the decision to the vote.
- **Tests:** `checks/regressions/importers_outvote_raw_holder.py`, `a_slice_joiner_waits_for_a_sole_raw_holder`,
  `a_slice_joiner_waits_for_an_inbound_raw_holder_that_restarts`, `verified_bodies_renew_the_wait_for_an_outvoted_raw_holder`,
  `new_offers_and_keys_do_not_renew_the_wait_for_an_outvoted_raw_holder` and
  `a_joiner_that_restarts_within_an_epoch_waits_for_its_raw_holder_to_connect`. Two older tests asserted that an outvoted holder is not
  awaited, and now assert the timeout. `a_slice_joiner_waits_for_a_raw_holder_that_connects_late` is an expected failure.
- **Closed** by [`cistern drain`](../drain.md), which replaced these waits and their tests.
