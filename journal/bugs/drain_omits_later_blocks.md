# A drain omitted the blocks that arrived after its start

- **Found by:** a model that tested the operator's tools, durability, leads and field reports.
- **How it showed:** the successor had 15 of the 210 bodies of the leaving node, whose other holder had failed.
- **Cause:** the custody ended at the tip of the first call, and the node kept following the chain.
- **Fix:** a leaving node fetches no later body, and whatever it stores in any other way joins the custody, as does a further certificate. See [the
  custody](../drain.md#the-custody).
- **Cost:** its consumers get no new unsealed block.
- **Tests:** `leaving_node_fetches_no_later_body_and_hands_over_any_that_it_gets`, `certificate_that_arrives_after_its_readback_is_read_back_too` and
  `last_bodies_are_released_by_a_proof_of_their_epoch_once_it_is_sealed`.
