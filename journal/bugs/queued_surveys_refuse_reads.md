# Reads that wait for another read's survey get 503

- **Found by:** a model tester, on real processes of 14a71fa.
- **How it showed:** a node with a round trip of 400 ms to 132 honest holders got 128 reads at once, 97 of them in intervals with coded
  certificates. In two runs, 1 and 3 reads got 503 after 35 s, and the log said that the peers neither supply nor deny the certificates.
  The same reads succeeded four at a time.
- **Cause:** all reads share one survey of shards, which covers only adjacent intervals and takes at least a round trip. The
  `DELIVERY_TIMEOUT` of a read also runs while its interval is queued and no peer was asked, and only raw certificates renew it.
- **Fix:** a bundle that is recovered for one stream restarts the timeout of each other one that needs a survey, until a survey of its own
  interval has failed. The 128 reads of the script then all succeeded, in 73 s.
- **Cost:** a read whose shards cannot be decoded gets its 503 up to 30 s after its turn.
- **Left:** a failed survey takes 10 s and restarts no timeout, so a read behind three of them still gets 503.
  `read_behind_undecodable_intervals_is_delivered_before_its_timeout` is an expected failure.
- **Test:** `checks/regressions/queued_surveys_refuse_reads.py`, with a round trip of 500 ms, at which 19 reads got 503.
  The Rust test is `recoveries_for_other_reads_renew_the_wait_of_a_read_until_its_survey_has_failed`.
- **Closed:** each interval has its own fetch, and a read gets 503 only after that has failed. Design: [certificate-shards](../certificate-shards.md).
