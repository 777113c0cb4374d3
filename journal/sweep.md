# The sweep, and the simulator's speed

## Problem

The rebuild was tuned on a dozen scenarios with small epochs and live blocks, and collapsed on others. Tuning needs
hundreds of random networks at the user's sizes, and those were too slow to simulate.

## Drawing a network

Links, liars and joiners are drawn independently. The rest is fitted with the limit's own model:

- History grows until the predicted limit is 60 s and 200 round trips, so that start-up is a few percent.
- Joiners are removed while they would download over 80 GB, or take over 400 s. So 100 joiners occur only where the
  supply is between about 0.5 and 7 Gbit/s.
- Live blocks shrink until relay takes at most half of the uplinks.
- The timeout is five predicted limits, so ratios near 5 are lower bounds.

The prediction ignores liars that lie at a low rate or late, so a measured limit can be shorter: 27 s for seed 1058.

## Speed

The guess was that the link model dominates. It was a tenth; the rest was the protocol scanning its connections and its
address book. User CPU seconds, each change on top of the previous one, one run each on a host with a load average above
100 on 24 cores, so differences under 15% mean little:

| Change | Sweep seed 0 (482 nodes) | 30 s of `dunmere.toml` | 3 s of seed 1032 (2,257 nodes) |
| --- | --- | --- | --- |
| Before | 41.9 | 53.4 | 165, 2.8 GB |
| Each node runs ahead by its own latency (same trace hash) | 43.1 | 50.5 | |
| mimalloc | 36.3 | 40.7 | |
| A passed check for a stale tip stands for a block interval | 32.5 | 37.4 | |
| Contiguous address book, no eviction sort within the limits, memoized signatures | 13.4 | 24.9 | 53, 4.0 GB |
| Records shared between books | | | 72, 2.7 GB |
| Not kept: the book as a B-tree again | | | 119, 2.4 GB |

Running ahead was meant to keep a node's state in the cache, and gained nothing measurable on one thread. Shared records
cost time, but `4000-nodes.toml` took 11 GB without them, and a sweep runs a network on each core.

What remains in large networks is discovery: every node learns every address, and each handshake scans two books.
`--max-address-count` removes that cost, at some loss of fidelity.

The new book changed the random sequence, and the test of discovery on one address took 4.25 s against its limit of 4.
Over 24 seeds the median was 2.29 s before (1.75 to 3.55) and 2.28 s after (1.9 to 4.25). A first replacement limited the
mean of five networks to 3 s, but they differed only in their ports and shared their random sequences. With 100 independent
seeds the mean is 2.35 s in release 0.1.0 and 2.33 s now, and 0 and 4 networks take over 4 s; with other ports, 2 of 130 did in
0.1.0. The test now has ten seeds, the failed one among them, limits their mean to 2.75 s, and lets one exceed 4 s.

## The measured range

Seeds 940000 to 940059 were fixed before any of them was drawn, and nothing is tuned on them. Seeds 930000 to 930059 are for tuning.

The range has a cost of 5,700, and a unit takes 4 to 30 CPU s in a development build, so all of it needs about ten CPU hours.

Three tuning seeds at 61f97855, with `--tick-ms 5 --max-address-count 512`. All lose their time in the last epoch's tail, with idle links, so
a longer history would have a lower ratio.

| Seed | Joiners | Ratio | Where the time goes |
| --- | --- | --- | --- |
| 930003 | 4 of 33 Mbit/s, one epoch | 1.42 | The downlinks are full for 76 s of a limit of 65, which omits the live blocks. One joiner then takes 15 s more, and downloads 1.21 times. |
| 930005 | 20 of 1 Gbit/s, holders of 1.5 Mbit/s | 1.65 | 15 s until the joiners share at their full rate, and 18 s for the last symbols from slow holders. Followers lag by up to 12 blocks. |
| 930010 | 13 of 13 Mbit/s, one epoch | 1.31 | The downlinks are full for 170 s of 168, and the tail takes up to 45 s. Undialable followers lag by up to 24 blocks, with 46% of their uplinks idle. |
