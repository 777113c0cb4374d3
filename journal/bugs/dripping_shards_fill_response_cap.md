# Dripping shards fill the cap on responses, and a read gets 503 (open)

- **Found by:** a model tester of the third fix of [shards_renew_no_wait](shards_renew_no_wait.md), on real processes. That fix caused it.
- **How it showed:** beside 230 holders, 110 subnets dripped their shards to a node with `--download-limit 250kbit/s`. Two reads of pruned
  certificates got 503 after 31 and 37 s. On 14a71fa they got 200 after 17 and 5 s. At 1 Mbit/s they took up to 20 s instead of 4 s.
- **Cause** (from reading the code): each liar takes one of 15 concurrent responses for 20 s, although the link is idle
  (`count_admitted_shard_requests`). That time extends `DELIVERY_TIMEOUT` only while a query waits for a denial, and the read of a
  certificate that the node has pruned has no query.
- **Fix:** none yet.
- **Test:** `checks/regressions/dripping_shards_fill_response_cap.py`, an expected failure.
