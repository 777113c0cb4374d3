# A new directory got no common history from the abandoned branch

- **Found by:** a model tester (clients, leads, operator's tools and long histories).
- **How it showed:** after a fork, the new directory that the manual advises stopped fetching as soon as it had compared its tip with that
  of an old node. Deleting the old nodes then lost the blocks below the fork, if the ledger had pruned them.
- **Cause:** a peer on another certified branch got no request at all, since its data could differ without being a lie.
- **Fix:** the verdict on such a peer names the end of the blocks that both branches are known to have, and a bisection with known blocks
  finds the rest. The peer's announcement is restricted to the bodies and the whole epochs below that height, and so are the requests for
  headers, certificates and shards. It is marked provisional, so it counts as no holder, and its manifest statements are ignored. A batch
  that crosses the fork still lowers the anchor.
- **Cost:** up to one header request for each halving of the chain's length, per connection. False data of such a peer earns no ban, since
  requests from before the verdict get it too, so the 33rd false response ends all requests, or the third of a peer that had supplied nothing.
- **Left:** the common blocks of the epoch that contains the fork, if the old nodes have pruned it.
  The operator posts those from a stream of an old node. Their droplets follow the abandoned epoch's graph and verify only against its headers, which
  the new directory refuses. The expected failure is `new_directory_gets_the_pruned_blocks_below_a_fork_from_the_abandoned_branch`.
- **Tests:** `new_directory_gets_common_history_and_its_certificates_from_the_abandoned_branch`,
  `peer_of_a_cleared_branch_offers_only_the_epochs_below_the_fork`, `headers_of_an_abandoned_branch_lower_the_anchor_below_the_fork`,
  `checks/regressions/abandoned_branch_withholds_common_history.py`.
