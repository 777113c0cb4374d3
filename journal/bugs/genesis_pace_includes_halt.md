# A halt of the chain inflated `block_interval_ms`

- **Found by:** a model tester (clients and leads).
- **How it showed:** after one halt of 20 minutes, `cometbft genesis` declared 1,400 ms for a chain of 200 ms, and a node was ready 30
  blocks behind.
- **Cause:** it took the mean of the newest 1,000 blocks.
- **Fix:** it takes the median of their intervals. Readiness needs every 20 blocks to take half of the declared time, so the
  result is also at most twice the mean of the fastest 20.
- **Cost:** 1,001 requests instead of 2. A first build sampled every tenth block, and missed a burst of 24 between its samples.
  A chain with long pauses between bursts gets the pace of its bursts, so its nodes are unready in the
  pauses.
- **Tests:** `interval_ignores_halts_and_is_at_most_twice_the_fastest_pace`, `genesis_ignores_a_halt_of_the_chain`,
  `checks/regressions/genesis_pace_includes_halt.py`.
