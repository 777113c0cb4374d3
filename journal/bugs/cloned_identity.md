# Nothing explained why a copied directory had no peer

**Found by.** A model that tested an earlier release.

**Symptom.** A copy of a data directory dialed its original, and stayed without a peer and without a message.

**Cause.** A dial that found the node's own key was taken for a dial to itself.

**Fix.** Unless the address is known to be its own, the node logs the remedy and lists it in `dropped_peers`. A peer
that one key reaches from two IP addresses names the remedy in the reason with which it closes the older connection.

**Rejected.** Taking a new key: the node cannot rule out that the address is a port forward to itself.

**Tests.** `copied_identity_is_reported_and_the_own_address_is_not` and `peer_of_both_copies_names_the_shared_identity`
in `peers/tests/reachability.rs`, and `checks/regressions/cloned_identity.py`.
