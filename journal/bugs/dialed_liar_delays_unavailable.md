# One dialed liar delayed the report of an unavailable block by an hour

- **Found by:** a model that tested the fix of [slow_link_false_unavailable](slow_link_false_unavailable.md), which caused it.
- **How it showed:** 8 honest peers had dialed a seed. One liar connected, left, was dialed and dripped. A read got no 503.
- **Cause:** the link counted as congested if most outbound groups were slow, and the liar was the only one.
- **Fix:** over a third of all connected groups must be slow too.
- **Cost:** on a slow link, a node with over twice as many idle peers as busy ones reports a block after 60 s again.
- **Tests:** `sole_outbound_peer_that_drips_is_no_congested_link`, `checks/regressions/dialed_liar_delays_unavailable.py`.
