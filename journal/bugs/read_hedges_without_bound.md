# A partial read replaced its plan until it lost its holders

- **Found by:** a model that ran the script of [concurrent_reads_download_again](concurrent_reads_download_again.md) on one core.
- **How it showed:** 3 of 6 runs downloaded 12 to 22 times the bytes of the blocks, and the others 5 times.
- **Cause:** when all holders slowed down at once, every request lagged. Each new plan avoided them all by a longer peel, up to 190
  droplets for 7 symbols, and cancelled started responses to make room. Those exceeded the limit on abandoned responses, so the node
  closed two thirds of its connections. It then had no plan, and rebuilt the epoch.
- **Fix:** a plan avoids lagging requests only while it fits in memory beside them, and the pending and planned requests stay within 32,
  or twice the plan that waits for them. Overdue and expired requests are replaced as before.
- **Result:** 20 repetitions on one network and one core took 4.4 to 9.1 times the bytes. Before, 3 of 6 there took over 14 times.
- **Cost:** a read whose only alternative to a liar is a long peel waits for the request's timeout, about 2 s plus four latencies.
- **Test:** `read_does_not_replace_its_whole_plan_while_every_response_lags`.
