# Reads that wait for another read's survey get 503

- **Found by:** a model tester, on real processes of 14a71fa.
- **How it showed:** a node with a round trip of 400 ms to 132 honest holders got 128 reads at once, 97 of them in intervals with coded
  certificates. In two runs, 1 and 3 reads got 503 after 35 s, and the log said that the peers neither supply nor deny the certificates.
  The same reads succeeded four at a time.
- **Cause:** all reads share one survey of shards, which covers only adjacent intervals and takes at least a round trip. The
  `DELIVERY_TIMEOUT` of a read also runs while its interval is queued and no peer was asked, and only raw certificates renew it.
- **Fix:** none yet.
- **Test:** `checks/regressions/queued_surveys_refuse_reads.py`, with a round trip of 500 ms, at which 19 reads got 503.
