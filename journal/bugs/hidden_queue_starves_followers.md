# Joiners on fairly queued uplinks halved the rate of new blocks

- **Found by:** a model, in the second run of the stampede on 500 machines.
- **How it showed:** all 2,411 holders fell 15 blocks behind and lost readiness, once joiners filled every uplink.
- **Cause:** echoes pass the queue of such a link, so servers ran all requests at once, and a piece had the share of one connection among 17 to 72. Followers also had only about six sources.
- **Fix:** a node that lags [bounds the number of its responses](../full-uplinks.md#links-that-hide-their-queue), and subscribes to more peers.
- **Cost:** while it lags, a fast uplink with slow clients may idle.
- **Test:** `node_that_lags_shares_a_full_uplink_among_few_responses_although_echoes_pass_its_queue`.
