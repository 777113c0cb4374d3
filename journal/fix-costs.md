# What the fixes of 0.3.1 cost together

Each file in `bugs/` has the cost of its own fix. This compares fbac5cc6 with e5f63bf3, which has most of them, on 32 idle EPYC cores:
`cistern-testnet run scenarios/NAME.toml --seed 5101`, three alternating runs each. None had a violation.

| Scenario | Figure | fbac5cc6 | e5f63bf3 |
| --- | --- | --- | --- |
| `poison` | Slowest newcomer, s | 19.6, 19.6, 19.3 | 19.5, 19.8, 19.8 |
| | Median `download_ratio` | 1.04, 1.04, 1.03 | 1.03, 1.04, 1.04 |
| `stampede` | Slowest newcomer, s | 44.4, 47.7, 40.0 | 41.6, 45.9, 40.4 |
| | Slowest returning node, s | 32.9, 31.3, 26.6 | 30.7, 37.4, 29.2 |
| | Returning nodes' median `download_ratio` | 1.14, 1.15, 1.14 | **1.27, 1.26, 1.27** |
| | Holders' CPU, s | 554, 600, 535 | 550, 590, 514 |

Only the returning nodes' download lies outside the noise. It is the [whole droplet from each holder](bugs/verify_counts_stalling_holders.md#cost) that a proof now needs.
Commit 0e3f5ab0 removed about 40% of that increase in the simulator, and was not timed on processes.

## The later fixes

This compares d4ea747a with ce49dfe0, in release builds on 32 idle EPYC cores, with `CISTERN_PORT_MAPPING=false`:
`cistern-testnet run scenarios/NAME.toml --seed 7303`, three alternating runs each and no warm-up. None had a violation or a joiner that was never ready.

| Scenario | Figure | d4ea747a | ce49dfe0 |
| --- | --- | --- | --- |
| `poison` | Slowest newcomer, s | 19.7, 19.5, 19.4 | 19.4, 19.4, 19.5 |
| | Median `download_ratio` | 1.037, 1.041, 1.035 | 1.035, 1.031, 1.033 |
| | Holders' CPU, s | 139, 136, 133 | 125, 132, 136 |
| `home-link` | Slowest newcomer, s | 36.8, 37.2, 37.1 | 37.2, 37.2, 37.1 |
| | Median `download_ratio` | 1.030, 1.029, 1.031 | 1.032, 1.029, 1.030 |
| | Holders' CPU, s | 87.7, 92.8, 91.6 | 91.8, 93.8, 99.0 |
| | Newcomers' peak memory, MiB | 404, 420, 418 | 431, 443, 435 |
| `stampede` | Slowest newcomer, s | 43.6, 41.2, 42.4 | 42.8, 43.0, 40.7 |
| | Slowest returning node, s | 30.1, 28.9, 27.8 | 26.3, 28.8, 25.3 |
| | Newcomers' median `download_ratio` | 1.072, 1.072, 1.073 | 1.071, 1.073, 1.070 |
| | Returning nodes' median `download_ratio` | 1.145, 1.160, 1.161 | 1.154, 1.161, 1.148 |
| | Holders' CPU, s | 573, 571, 574 | 555, 568, 585 |

No time to readiness and no download ratio is worse outside the noise. In `home-link`, the holders' median CPU time is 2% higher, with overlapping ranges,
and the newcomers' peak memory is 4% higher, with disjoint ranges. Three runs establish neither. In `stampede` the cores were 92 to 97% busy.

### No link limit

`fat-pipe` with the same seed and `TMPDIR=/dev/shm`, as committed (`cores = 2`) and with `cores = 8`, on another machine. None had a violation.

| Scenario | Figure | d4ea747a | ce49dfe0 |
| --- | --- | --- | --- |
| `fat-pipe`, 2 cores | Ready, s | 5.84, 4.18, 4.08 | 4.06, 4.32, 4.71 |
| | Steady GB/s | 1.16, 1.31, 1.39 | 1.43, 1.29, 1.17 |
| | CPU s/GB | 1.85, 1.43, 1.40 | 1.36, 1.44, 1.59 |
| | `download_ratio` | 1.010, 1.008, 1.010 | 1.010, 1.011, 1.010 |
| | Holders' CPU, s | 40.6, 27.9, 27.8 | 27.4, 27.7, 30.3 |
| `fat-pipe`, 8 cores | Ready, s | 2.85, 2.63, 2.68 | 2.49, 2.71, 2.95 |
| | Steady GB/s | 2.34, 2.47, 2.38 | 2.57, 2.34, 2.20 |
| | CPU s/GB | 1.90, 1.71, 1.87 | 1.64, 1.80, 1.89 |
| | `download_ratio` | 1.010, 1.010, 1.010 | 1.010, 1.010, 1.010 |
| | Holders' CPU, s | 23.9, 23.4, 24.2 | 22.7, 24.0, 26.5 |

All ranges overlap. The runs last 2.5 to 6 s and vary by 10% or more, so a smaller cost would not show. One newcomer spreads its requests over 180 honest holders,
so this does not test the load limit of 551a5d79 on a single busy server.

### POST latency

One node without peers on ext4, blocks of 100 KB, sequential requests on one connection: 300 of one block, or 200 of ten. All returned 200.
Sparse means a certificate on every tenth block and on checkpoints.

| Request | Figure | d4ea747a | ce49dfe0 |
| --- | --- | --- | --- |
| One block, schedule | p50, ms | 3.05, 2.72, 3.30 | 3.15, 2.93, 3.47 |
| | p99, ms | 4.84, 5.02, 5.21 | 4.51, 5.89, 6.10 |
| One certified block, no schedule | p50, ms | 3.56, 2.66, 3.16 | 2.85, 3.02, 3.57 |
| | p99, ms | 5.67, 4.13, 5.28 | 5.91, 4.92, 6.00 |
| Ten certified blocks, schedule | p50, ms | 6.86, 6.53, 6.89 | 7.07, 6.71, 7.74 |
| | p99, ms | 9.81, 9.67, 9.73 | 10.27, 9.41, 11.34 |
| Ten blocks, sparse, schedule | p50, ms | 6.15, 5.32, 6.42 | 6.32, 6.12, 6.26 |
| | p99, ms | 8.71, 8.08, 9.39 | 8.88, 9.80, 9.69 |
| Ten blocks, sparse, no schedule | p50, ms | 7.02, 6.05, 7.26 | **7.63, 7.64, 8.58** |
| | p99, ms | 9.80, 10.57, 10.05 | 9.86, 10.80, 11.85 |

Only sparse certificates without a schedule have disjoint ranges: the median rises by 0.6 ms, or 9%. That agrees with the extra sync for each group that 3b406989 added
([the bug](bugs/interrupted_post_forgets_first_hand.md)), but that commit was not timed alone. A disk with slower syncs would pay more.
The medians with a schedule are 2 to 3% higher, with overlapping ranges.

## The last fixes

This compares b82c1f3b with e506c418, in release builds on 32 EPYC cores, with `CISTERN_PORT_MAPPING=false`:
`cistern-testnet run scenarios/NAME.toml --seed 8419`, three alternating runs each and no warm-up. None had a violation, a joiner that was never ready or a ban of an honest node.

| Scenario | Figure | b82c1f3b | e506c418 |
| --- | --- | --- | --- |
| `poison` | Slowest newcomer, s | 19.50, 19.59, 19.48 | 19.75, 19.45, 19.66 |
| | Median `download_ratio` | 1.031, 1.033, 1.033 | 1.035, 1.029, 1.032 |
| | Worst `download_ratio` | 1.036, 1.039, 1.044 | 1.048, 1.041, 1.044 |
| | Holders' CPU, s | 129.7, 123.1, 124.6 | **134.7, 134.2, 135.5** |
| | Newcomers' CPU, s | 30.5, 22.0, 22.6 | 23.7, 24.0, 24.3 |
| | Newcomers' peak memory, MiB | 623, 725, 639 | 754, 636, 660 |
| `home-link` | Slowest newcomer, s | 37.09, 37.14, 37.46 | 37.21, 37.41, 36.97 |
| | Median `download_ratio` | 1.030, 1.030, 1.029 | 1.031, 1.031, 1.031 |
| | Worst `download_ratio` | 1.032, 1.031, 1.032 | 1.032, 1.031, 1.033 |
| | Holders' CPU, s | 88.8, 94.0, 93.0 | **94.3, 99.0, 96.3** |
| | Newcomers' CPU, s | 12.3, 12.2, 12.2 | **12.9, 13.6, 13.0** |
| | Newcomers' peak memory, MiB | 441, 484, 436 | 478, 449, 501 |
| `stampede` | Slowest newcomer, s | 46.3, 42.4, 47.2 | 42.7, 47.5, 49.9 |
| | Median newcomer, s | 42.2, 40.7, 42.2 | 39.8, 42.2, 43.6 |
| | Slowest returning node, s | 31.9, 28.5, 29.5 | 28.1, 31.1, 30.0 |
| | Newcomers' median `download_ratio` | 1.072, 1.073, 1.078 | 1.072, 1.074, 1.074 |
| | Returning nodes' median `download_ratio` | 1.147, 1.159, 1.161 | 1.150, 1.164, 1.151 |
| | Returning nodes' worst `download_ratio` | 1.227, 1.214, 1.210 | 1.214, 1.224, 1.293 |
| | Holders' CPU, s | 626, 569, 691 | 553, 593, 623 |
| | Newcomers' CPU, s | 623, 513, 659 | 490, 517, 557 |
| `taskset -c 0,1 cistern-testnet demo`, with its own seed | Newcomer ready, s | 9.6, 10.6, 10.7 | 8.4, 9.7, 9.1 |
| | Whole command, s | 26, 27, 30 | 23, 28, 25 |
| All four | Wait of the virtual CPUs for the host's, s | 31, 24, 79 | 13, 74, 136 |

The ranges of all times to readiness overlap. The holders' median CPU time is 8% higher in `poison` and 4% higher in `home-link`, where the newcomers' is 6% higher
and their median `download_ratio` is 0.001 higher. These four have disjoint ranges. No commit was timed alone, so the cause is unknown.

In `stampede` the cores were 91 to 96% busy, and the slowest newcomer of each commit follows the wait for the host's CPUs. Both medians, 46.3 and 47.5 s,
are above the 42.8 s of ce49dfe0, which ran with another seed on another machine.

In a fresh checkout of e506c418, the README's `cargo run --release -p cistern-testnet -- demo` exited with 0 after 81 s, including the build.
Then `cargo install --locked --path crates/cli --root "$PWD/installed"` exited with 0 after 53 s.
