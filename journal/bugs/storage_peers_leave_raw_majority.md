# A few raw peers were the majority among storage nodes

- **Found by:** a model tester of the raw window, in release 0.3.0.
- **How it showed:** among `storage` nodes, 4% of peers made a full node download all saved history and store it raw.
- **Cause:** "most holders keep the epoch raw" left `storage` nodes out of the total, since they keep nothing raw. The same count made a
  `storage` node act as a full one. It also took outbound peers for drawn ones, so two dialed liars were the majority at a seed.
- **Fix:** every [drawn](../drawn-peers.md) holder of a slice counts. For its own role, a `storage` node leaves the others out only if the
  [holders that it has reached](made_up_addresses_hide_unsaved_history.md) are too few to save the epoch, or an audit has found that. The choice of the raw window counts drawn peers too.
- **Cost:** among mostly `storage` nodes, a joiner learns that an epoch is unsaved from the known addresses or from an audit, and its
  readiness does not wait for that epoch. Those nodes then act as full ones, and so restore the majority.
- **Tests:** `few_raw_peers_among_storage_nodes_cannot_make_a_node_exceed_the_budget`,
  `few_raw_peers_among_storage_nodes_do_not_make_another_act_as_a_full_node`, `dialed_liars_cannot_make_a_seed_exceed_the_budget`,
  `checks/regressions/storage_peers_leave_raw_majority.py`.
