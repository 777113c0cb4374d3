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

### Results

`sweep --seeds 940000..940060 --max-cost 20 --tick-ms 5 --max-address-count 512`, on ddd2fdb1 with the common budget for lying addresses.
There was no violation and no timeout. Six seeds are too few for percentiles, but three miss the p90 of 1.8. [thin-uplinks](thin-uplinks.md) has their causes.

| Seed | Ratio | Ready, limit | Download | Network |
| --- | --- | --- | --- | --- |
| 940011 | 1.12 | 71, 64 s | 1.02 | 5 joiners of 68 Mbit/s; no liars |
| 940014 | 1.20 | 81, 68 s | 1.03 | 13 of 32 Mbit/s |
| 940024 | 1.33 | 202, 152 s | 1.13 | 1 of 28 Mbit/s |
| 940015 | 2.50 | 184, 73 s | 1.05 | 1 of 458 Mbit/s; median uplink 0.7 Mbit/s; corrupting and withholding liars |
| 940040 | 2.78 | 36, 13 s | 1.05 | 2 of 1.2 Gbit/s; 0.9 Mbit/s; colluding and stalling liars |
| 940044 | 3.26 | 185, 57 s | 1.03 | 1 of 5 Gbit/s; 2.5 Mbit/s; greedy and mislabeling liars |

Skipped, with their costs: 940000 (114), 940001 (136), 940002 (363), 940003 (148), 940004 (101), 940005 (192), 940006 (201), 940007 (50),
940008 (34), 940009 (174), 940010 (99), 940012 (77), 940013 (72), 940016 (165), 940017 (147), 940018 (98), 940019 (48), 940020 (71), 940021
(102), 940022 (84), 940023 (60), 940025 (33), 940026 (113), 940027 (156), 940028 (110), 940029 (160), 940030 (56), 940031 (27), 940032
(103), 940033 (55), 940034 (49), 940035 (69), 940036 (40), 940037 (201), 940038 (164), 940039 (68), 940041 (109), 940042 (69), 940043 (140),
940045 (108), 940046 (134), 940047 (35), 940048 (107), 940049 (25), 940050 (81), 940051 (59), 940052 (71), 940053 (93), 940054 (33), 940055
(170), 940056 (49), 940057 (59), 940058 (248), 940059 (78).

At 8f139df, 27 of the seeds 930000 to 930035 ended within 14 minutes on two cores, with a p50 of 1.8, a p90 of 3.5 and one timeout. The limit of
930018 and 930024 assumes [perfect sharing among joiners](bugs/weakened_tests.md).
