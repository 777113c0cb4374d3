# A default drain omitted the peers that had dialed the leaving node

- **Found by:** a model that attacked the first fixes of the drain. Release 0.3.0 has it too.
- **How it showed:** 40 honest peers on slow links had the node as their seed, and none of its bodies. 20 liars that never dialed it ended the drain in 2 s.
- **Cause:** only outbound peers were drawn, and the dialer skips an address whose owner is connected.
- **Fix:** all dialable inbound peers count while the node has under 96 outbound ones. Beyond that, their subnets are drawn with the share of the reached
  subnets that the outbound ones are. An inbound peer is pending while its address is dialed.
  They count [only as dissent](drain_counts_undrawn_liars.md) while addresses remain to be drawn.
- **Rejected:** counting all of them, since 320 inbound liars would veto in any network. The [draw of clocks](../drawn-peers.md), whose probability counts
  reported addresses: liars could lower it with made-up ones while the dialer, which prefers reached addresses, connects to all of them.
- **Cost:** liars in hundreds of dialable subnets that all dial one node can delay its default drain. They are then most of the peers that it has reached.
- **Tests:** `dialable_peers_that_have_dialed_the_node_are_witnesses_too`.
