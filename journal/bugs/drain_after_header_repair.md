# A drain omitted the blocks above a damaged header

- **Found by:** a model that tested the operator's tools, durability, leads and field reports.
- **How it showed:** with one damaged header at its start, a drain exited 0 with 26 of 600 bodies handed over.
- **Cause:** the published chain ends before the damage, and the end of the custody was never raised.
- **Fix:** the store reports the end of its hidden headers, and the custody is recomputed until the status is sent. See [the
  custody](../drain.md#the-custody).
- **Cost:** one scan of the certificate summaries for each second and each status of a drain.
- **Tests:** `bodies_of_a_hidden_chain_are_handed_over_once_it_returns`.
