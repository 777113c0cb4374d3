# `export` gave up while it advanced

- **Found by:** a model tester (clients and connectors).
- **How it showed:** beside a source that failed one request in 200, it exited 1 after 120 s with 5,352 of 7,000 blocks.
- **Cause:** only a whole batch of 16 MiB without a failure reset the timeout.
- **Fix:** [each request has its own](flaky_source_stalls_feed.md).
- **Cost:** none.
- **Tests:** `export_and_feed_repeat_only_the_requests_that_failed`, `checks/regressions/export_gives_up_while_progressing.py`.
