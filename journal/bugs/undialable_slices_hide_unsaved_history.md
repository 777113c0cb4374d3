# The slices of undialable nodes hid unsaved history

- **Found by:** a model tester of the fix for [undialable_full_nodes_hide_unsaved_history](undialable_full_nodes_hide_unsaved_history.md), which was incomplete.
- **How it showed:** 12 dialable `storage` nodes had 5 of the 10 required slices, and 40 undialable ones had others. None kept an epoch raw, so losing the
  three full nodes lost all 97 blocks. No peer lied. With a firewall instead of a false `--advertise`, a seed acted as a full node briefly and the history survived.
- **Cause:** a `storage` node ignored a raw offer if its connected peers claimed enough slices, although undialable ones count toward no proof.
- **Fix:** only peers that it has dialed can show that the holders may suffice. Its count of possible holders leaves out a peer that has no address, or whose dial has failed.
- **Cost:** a node with few dialable peers runs a census for a raw offer that it ignored before, and is more exposed to [one false offer](one_raw_offer_changes_storage_role.md).
- **Left:** a full node still counts such peers as possible holders, so it exceeds its raw budget only once most holders keep the epoch raw, or after an audit.
- **Tests:** `slices_of_undialable_peers_do_not_hide_unsaved_epochs_from_a_storage_node`, `checks/regressions/undialable_slices_hide_unsaved_history.py`.
