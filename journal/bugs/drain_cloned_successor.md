# Another node with the same key passed for a named successor

- **Found by:** a model that tested the operator's tools, durability, leads and field reports.
- **How it showed:** a drain to a copied data directory exited 0 once the original had sent the data back.
- **Cause:** a dial found the successor's key, and any connection with that key then counted.
- **Fix:** only the dialed connection counts, and the node closes and refuses others with that key.
- **Cost:** one more handshake. Two addresses of one node are no longer two successors.
- **Tests:** `another_node_with_the_key_of_a_successor_does_not_pass_for_it`.
