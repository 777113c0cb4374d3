# Made-up addresses kept storage nodes from holding unsaved history

- **Found by:** a model tester of the fix for [storage_peers_leave_raw_majority](storage_peers_leave_raw_majority.md), which caused it. No release has it.
- **How it showed:** 3 full nodes held unsaved history beside 8 `storage` nodes, and one host made up addresses. No `storage` node acted as a
  full one, so losing the three lost every block.
- **Cause:** `storage` nodes outvoted the raw holders unless all known addresses were too few to save the epoch, and made-up ones counted.
- **Fix:** they outvote them only if the connected and the previously reached holders may save it, within the address caps.
- **Cost:** as in 0.3.0, a `storage` node that has reached few holders acts as a full one while most of its full peers keep an old epoch raw.
- **Tests:** `untried_addresses_do_not_keep_a_storage_node_from_acting_as_a_full_node`, `checks/regressions/made_up_addresses_hide_unsaved_history.py`.
