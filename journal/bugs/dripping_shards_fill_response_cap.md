# Dripping shards fill the cap on responses, and a read gets 503

- **Found by:** a model tester of the third fix of [shards_renew_no_wait](shards_renew_no_wait.md), on real processes. That fix caused it.
- **How it showed:** beside 230 holders, 110 subnets dripped their shards to a node with `--download-limit 250kbit/s`. Two reads of pruned
  certificates got 503 after 31 and 37 s. On 14a71fa they got 200 after 17 and 5 s. At 1 Mbit/s they took up to 20 s instead of 4 s.
- **Cause** (from reading the code): each liar takes one of 15 concurrent responses for 20 s, although the link is idle
  (`count_admitted_shard_requests`). That time extends `DELIVERY_TIMEOUT` only while a query waits for a denial, and the read of a
  certificate that the node has pruned has no query.
- **Fix:** up to 320 s for which the cap delays a survey do not count toward `DELIVERY_TIMEOUT`. Such a survey of pruned certificates is also
  decoded before its round ends. Without that, a read at 64 kbit/s had no answer after 300 s.
- **Rejected:** freeing a response's share while the link looks idle. An overloaded link, on which no TLS record completes, looks the same.
- **Cost:** the read still waits up to 20 s for each 15 lying subnets that it draws at 250 kbit/s, and for each 4 at 64 kbit/s.
  In one run the script's reads took 23, 40 and 81 s. Its timeout is 90 s, so it stays an expected failure.
  Liars can also delay the 503 for an undecodable certificate: a model tester measured 55 s beside 25 of them, and 355 s if they reconnect, against 35 s.
- **Tests:** `dripping_shards_do_not_make_a_pruned_certificate_unavailable_under_a_download_limit`,
  `checks/regressions/dripping_shards_fill_response_cap.py`.
- **Closed:** a request keeps its turn for the time of 1.5 shards of the locally known size, so a dripping peer costs about as much as one that sends a false shard. Design: [certificate-shards](../certificate-shards.md).
