# Liars ended a default drain by dialing the leaving node

- **Found by:** a model that attacked [the fix for inbound peers](drain_omits_inbound_peers.md), which had caused it. No release has it.
- **How it showed:** 200 liars among 600 subnets dialed the node, and ended its drain in 3 s, while no honest peer had a body.
- **Cause:** inbound peers were drawn with the share of the reached subnets that are connected. That is near 1 on a follower, which has reached few. The high
  estimate is safe for dissent, and not for agreement.
- **Fix:** an inbound peer's agreement counts only once discovery has ended and no address remains to be dialed. Its dissent counts as before.
- **Cost:** a seed whose peers are nearly all inbound waits for the end of discovery, and a liar that keeps reporting addresses can delay it.
- **Tests:** `inbound_peers_add_no_agreement_while_addresses_remain_to_be_drawn`.
