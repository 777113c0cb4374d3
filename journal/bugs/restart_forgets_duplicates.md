# A restart, or a disconnect while behind, hid duplicates

- **Found by:** a model that read the fix of [reached_peers_hide_duplicates](reached_peers_hide_duplicates.md). It showed in the
  protocol's test harness, and was not run on processes.
- **How it showed:** with `min_saved_slices` 6, a node does not prune beside 12 distinct ids and 40 disconnected holders of one id. It
  did after a restart. It also pruned beside duplicates that had disconnected while they were still joining.
- **Cause:** a disconnected peer counted only if this process had seen it announce the epoch.
- **Fix:** every other reached peer that is not temporary is *unconfirmed*. The rule must hold in three cases: all unconfirmed peers are
  holders, none is, and only those of overrepresented ids are. An id is overrepresented with more holders than twice the mean plus 4.
  While the rule fails for excess duplicates, the node dials 16 unconfirmed peers a second.
- **Rejected:** storing the announcements. 0.1.0 discards an address book of another format, and its own books have none. Requiring the
  bound for every subset of the unconfirmed peers was computed to fail for a restarted node of a healthy network: of 2,160 random ids,
  the subset of the most frequent ones looks skewed.
- **Cost:** a duplicate that has left, or never finishes its join, counts until a dial to it fails. A node keeps about 50 bytes for
  each peer that it has met.
- **Tests:** `disconnected_duplicates_count_after_a_restart_until_a_dial_fails`,
  `duplicates_that_disconnected_while_they_were_behind_count_unless_they_are_temporary`,
  `unconfirmed_peers_count_as_duplicates_and_outweigh_none`, `unconfirmed_peers_with_random_ids_stop_no_prune`.
