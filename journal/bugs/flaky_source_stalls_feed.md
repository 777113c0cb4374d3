# `feed` never posted beside a source that failed one request in 200

- **Found by:** a model tester (clients and leads).
- **How it showed:** a node 600 blocks behind got no block in 30 s.
- **Cause:** one failed request discarded the batch of up to 16 MiB, and the replay of up to 255 headers before it.
- **Fix:** `feed` and `export` repeat each request by itself, for up to 120 s.
- **Cost:** the converted part of a batch waits while the source is down.
- **Tests:** `export_and_feed_repeat_only_the_requests_that_failed`, `checks/regressions/flaky_source_stalls_feed.py`.
