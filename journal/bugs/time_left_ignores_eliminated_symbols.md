# The time left was too long in a rebuild by elimination

- **Found by:** CI.
- **How it showed:** two joiners rebuilt from holders with 1 Mbit/s each, and the time left of one erred by 36%. The bound is 25%.
- **Cause:** the rate counted the bytes credited to peers and the retained droplets. No peer is credited with a symbol that a combination of droplets
  resolves, and those droplets stop being retained. So the rate of a joiner that eliminates missed about an eighth of each epoch.
- **Wrong guess:** that one commit had made the rebuild uneven. The defect is older: eight builds erred by 0.24, 0.24, 0.24, 0.23, 0.41, 0.28, 0.29
  and 0.36, in commit order.
- **Fix:** the rate counts those symbols too. The worst error fell from 0.36 to 0.24 with seed 0 (p90: 0.22 to 0.11), and from 0.31 to 0.18 with seed 5.
  Seeds 1 to 4 stay at 0.13 or less.
- **Left:** the margin of seed 0 is small. An eliminating joiner advances unevenly within an epoch, and the estimate is rounded up to a second.
- **Cost:** none. Only the status changes: the trace hashes of all six seeds are the same.
- **Test:** `time_left_is_within_a_quarter_for_slow_holders_and_for_a_returning_node`.
