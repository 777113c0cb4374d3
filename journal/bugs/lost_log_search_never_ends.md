# The search for an epoch that no peer has never ends (open)

- **Found by:** a model that read the [fetch of lost logs](copy_during_prune_stays_damaged.md). A partly damaged epoch causes the same search.
- **How it showed:** in the protocol's test network, with a lost log and 200 peers without a slice, the node had 154 connections and dialed 418 times in the eleventh minute. Without the
  loss it had 11, and dialed once. It was not tried on real processes.
- **Cause:** `PeerNeed::Checking` holds while any partly raw or lost epoch has a slice, and replaces each peer that holds none.
- **Failed attempt:** the need ended once `has_lost_holders` found too few possible holders. The node still dialed 417 times, because a dropped peer counts as an address that remains
  to be dialed. A fix needs a delay that grows while a search finds no holder, and must still notice a peer on which the ledger has restored the epoch.
- **Test:** the expected failure `search_for_a_log_that_no_peer_has_slows_down`.
