# Undialable full nodes hide unsaved history from storage nodes (open)

- **Found by:** a model tester of the storage role. Release 0.3.0 has it too.
- **How it showed:** in a network with enough addresses and too few distinct slices, no `storage` node acted as a full one. Losing the three undialable full nodes lost every block.
- **Cause:** the role follows a raw majority of drawn peers, and undialable peers are never drawn.
- **Open:** no fix was tried. Any raw offer could count while the reached holders are too few, but one inbound liar could then change the role of a new node.
- **Tests:** `checks/regressions/undialable_full_nodes_hide_unsaved_history.py`, an expected failure.
