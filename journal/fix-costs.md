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
