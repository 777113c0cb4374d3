# A node behind its pin was drained at once

- **Found by:** a model that tested the operator's tools, durability, leads and field reports.
- **How it showed:** with a pin above its tip, the only holder of 40 blocks exited 0, though its successor had never run.
- **Cause:** an unlinked pin publishes an empty chain, and the custody ended at the published tip.
- **Fix:** the custody comes from the store, and an unlinked pin prevents exit 0. See [the custody](../drain.md#the-custody).
- **Cost:** a node with headers is not drained until a peer has linked them to its pin.
- **Tests:** `bodies_of_a_hidden_chain_are_handed_over_once_it_returns` and `node_behind_its_pin_is_not_drained`.
