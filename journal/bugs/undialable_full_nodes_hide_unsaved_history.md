# Undialable full nodes hid unsaved history from storage nodes

- **Found by:** a model tester of the storage role. Release 0.3.0 has it too.
- **How it showed:** in a network with enough addresses and too few distinct slices, no `storage` node acted as a full one. Losing the three undialable full nodes lost every block.
- **Cause:** the role followed a raw majority of drawn peers, and undialable peers are never drawn.
- **Fix:** [any offer suffices](../undialable-votes.md#the-storage-role) once the node's own dials show the epoch unsaved. Beside made-up addresses, a census decides.
- **Cost:** a false offer causes one census in each audit interval at most.
- **Tests:** `storage_node_stores_unsaved_epochs_of_an_undialable_full_node`, `inbound_raw_offer_costs_a_storage_node_of_a_saving_network_only_one_census`,
  `checks/regressions/undialable_full_nodes_hide_unsaved_history.py`.
