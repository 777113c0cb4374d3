# Lone newcomers on processes, by release

## Before 0.2.0

`cistern-testnet run scenarios/NAME.toml`; the slowest newcomer.

| Scenario | Commit | Limit, s | Ready, s | `download_ratio` | Holders' CPU, s |
| --- | --- | --- | --- | --- | --- |
| `home-link`: 250 Mbit/s, stallers | 937f378 | 34.4 | 37.1 (37.0–37.3) | 1.033 (1.032–1.033) | 91 (87–92) |
| | ddf3207 | 34.4 | 37.2 (37.2–37.4) | 1.030 (1.030–1.031) | 81 (81–84) |
| `poison`: 600 Mbit/s, every lie | 937f378 | 18.0 | 19.8 (19.3–28.4) | 1.050 (1.041–1.050) | 139 (134–167) |
| | ddf3207 | 18.0 | 19.4 (19.3–19.4) | 1.050 (1.044–1.051) | 107 (102–110) |
| `fat-pipe`: 5.1 GB, 2 cores | 5581c12 | none | 4.01 (3.97–4.11) | 1.010 (1.010–1.011) | |

The two commits ran alternately, so their difference is what the fixes of 0.2.0 cost. Shaped links bypass that release's limit on
receive buffers. At 937f378, a newcomer peaked at 418 to 473 MiB in `home-link`, and 742 to 880 MiB in `poison`. With the fixes, about
one run of `poison` in three has a newcomer that is 6 to 9 s late. The cause is unknown.

## 0.3.0

The current figures are in `docs/performance.md`. They are from other seeds and another processor, so they do not show whether `poison` became slower. One of its three runs was 4 s later than
the best, and one of `home-link`'s was 3.6 s later. The cause was not traced, and the twenty runs that would count such outliers were not made.

At 95e28305 the same seeds ran on 8 and 10 cores that compilers and other networks also used. `home-link` took 39.6, 37.1 and 90.0 s, and `poison` 28.1, 23.1 and 22.8 s, with no violation.
