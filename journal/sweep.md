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

### All sixty seeds

Each seed ran once at 95e28305 with `run --tick-ms 5 --max-address-count 512`, twenty at a time on 32 cores, for at most 560 s: ten CPU hours. No run had a violation.
The median meets its target of 1.3 only without the eight unfinished seeds; p90 misses 1.8, and 940036 times out. Seeds 940015, 940040 and 940044 are no longer
untuned: [trials](thin-uplinks.md) ran on them. Release 6f1e2f3 had 60 s for each of the eleven cheapest, and finished four.

Unfinished, with the virtual seconds reached: 940002 (266), 940020 (182), 940033 (371), 940038 (175), 940042 (220), 940046 (225), 940057 (200), 940059 (288).

A limit counts the true bytes that liars did send, so it differs between commits: 940044 went from 185 to 98 s, and its limit from 57 to 39 s.

| Seed | Ratio | Ready, limit, s | Download | Lag | Ratio at 6c708d48 | At 6f1e2f3 |
| --- | --- | --- | --- | --- | --- | --- |
| 940035 | 10.23 | 308, 30 | 1.03 | 5 |  |  |
| 940036 | 5.00, timeout | 313, 63 | 1.03 | 26 | 5.00 |  |
| 940029 | 2.83 | 170, 60 | 1.04 | 5 |  |  |
| 940000 | 2.81 | 243, 87 | 1.04 | 17 |  |  |
| 940015 | 2.78 | 202, 73 | 1.06 | 23 | 2.50 |  |
| 940040 | 2.74 | 36, 13 | 1.05 | 9 | 2.78 | 3.73 |
| 940054 | 2.62 | 141, 54 | 1.03 | 2 | 2.82 | 3.49 |
| 940044 | 2.49 | 98, 39 | 1.10 | 13 | 3.26 |  |
| 940045 | 2.34 | 298, 127 | 1.03 | 11 |  |  |
| 940012 | 2.20 | 40, 18 | 1.04 | 2 |  |  |
| 940018 | 2.18 | 131, 60 | 1.07 | 5 |  |  |
| 940019 | 2.01 | 133, 66 | 1.02 | 11 | 1.77 |  |
| 940026 | 1.90 | 17, 9 | 1.01 | 1 |  |  |
| 940047 | 1.88 | 105, 56 | 1.05 | 25 |  |  |
| 940001 | 1.85 | 198, 107 | 1.06 | 25 |  |  |
| 940025 | 1.68 | 90, 54 | 1.09 | 10 | 2.20 |  |
| 940003 | 1.50 | 142, 95 | 1.23 | 2 |  |  |
| 940056 | 1.41 | 111, 78 | 1.06 | 21 | 1.35 |  |
| 940041 | 1.38 | 79, 57 | 1.03 | 12 |  |  |
| 940013 | 1.37 | 154, 112 | 1.05 | 3 |  |  |
| 940037 | 1.35 | 195, 145 | 1.04 | 2 |  |  |
| 940024 | 1.35 | 205, 152 | 1.14 | 3 | 1.36 |  |
| 940007 | 1.31 | 85, 65 | 1.03 | 20 |  |  |
| 940031 | 1.31 | 173, 132 | 1.02 | 32 | 1.32 |  |
| 940039 | 1.30 | 162, 125 | 1.08 | 6 |  |  |
| 940008 | 1.29 | 201, 156 | 1.07 | 32 | 1.28 |  |
| 940050 | 1.29 | 76, 59 | 1.06 | 2 |  |  |
| 940048 | 1.28 | 80, 62 | 1.03 | 19 |  |  |
| 940052 | 1.27 | 79, 62 | 1.06 | 6 |  |  |
| 940017 | 1.26 | 85, 67 | 1.10 | 3 |  |  |
| 940021 | 1.24 | 80, 64 | 1.02 | 2 |  |  |
| 940023 | 1.24 | 51, 41 | 1.06 | 4 |  |  |
| 940014 | 1.23 | 83, 68 | 1.02 | 3 | 1.24 |  |
| 940034 | 1.22 | 268, 219 | 1.07 | 4 | 1.20 |  |
| 940051 | 1.20 | 249, 208 | 1.04 | 18 |  |  |
| 940058 | 1.20 | 110, 92 | 1.05 | 7 |  |  |
| 940006 | 1.17 | 102, 87 | 1.04 | 9 |  |  |
| 940027 | 1.16 | 84, 73 | 1.04 | 19 |  |  |
| 940032 | 1.16 | 97, 84 | 1.12 | 3 |  |  |
| 940009 | 1.16 | 72, 62 | 1.07 | 2 |  |  |
| 940055 | 1.15 | 69, 60 | 1.06 | 1 |  |  |
| 940022 | 1.15 | 451, 394 | 1.04 | 1 |  |  |
| 940030 | 1.15 | 94, 82 | 1.06 | 0 | 1.15 |  |
| 940049 | 1.15 | 79, 68 | 1.02 | 2 | 1.17 | 1.21 |
| 940011 | 1.13 | 72, 64 | 1.03 | 7 | 1.11 | 1.11 |
| 940010 | 1.12 | 72, 64 | 1.04 | 2 |  |  |
| 940004 | 1.10 | 49, 45 | 1.03 | 2 |  |  |
| 940016 | 1.10 | 67, 61 | 1.05 | 2 |  |  |
| 940005 | 1.07 | 65, 61 | 1.02 | 1 |  |  |
| 940028 | 1.05 | 64, 61 | 1.01 | 4 |  |  |
| 940053 | 1.05 | 67, 64 | 1.02 | 2 |  |  |
| 940043 | 1.04 | 63, 60 | 1.02 | 2 |  |  |

Where the time went at 6c708d48, as shares of the honest uplinks:

| Seed | Pattern |
| --- | --- |
| 940015 | Fast holders send their slices early, and the rate falls from 17 to 3 MB/s. New bodies take 50%, and droplets 21%. |
| 940044, 940025 | Greedy liars take 26 and 34%, and the joiners 13 and 19%. |
| 940040, 940036 | The limit assumes that fast joiners share everything. Their uplinks are about 80% idle. |
| 940054 | With 384 MiB, the downlink is 35% used, and outstanding requests swing between 26 and 240. |

940035, the worst, has 22 joiners of 4 Gbit/s on holders of 0.7 Mbit/s. It was not traced.
