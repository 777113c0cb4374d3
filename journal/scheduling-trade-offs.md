# Planning, stalls and peers: three trade-offs

Each alternative runs on the real protocol through `RebuildPolicy`. All figures are the simulator's, with `--tick-ms 2`:

```sh
cargo run --release -p cistern-rebuild-policies -- --tick-ms 2 --seeds 1,2 \
    --policies shipped,quotas,fast-quotas scenarios/varied/{skewed-uplinks,few-peers,one-epoch}.toml
```

A cell has the seconds to ready for each seed, then the mean download ratio and mean degree. The degree is the number of symbols
that decoding reads for each one, so it is the XOR cost. Two seeds resolve only differences of more than about 5%.

## Lowest degree first, or per-peer quotas

Every 250 ms the quota planner peels the rest of each epoch on the graph, always taking the singleton whose holder would finish it
first. A second form reserves symbols only for the fastest quarter of the offers.

| Scenario | Lowest degree (chosen) | Quotas | Quotas for fast peers |
| --- | --- | --- | --- |
| `skewed-uplinks`: the peers are the limit | 17.5, 15.0; 1.045; 3.1 | 18.3, 15.1; 1.051; 5.8 | 17.2, 14.6; 1.042; 5.2 |
| `few-peers` | 15.6, 15.5; 1.029; 4.0 | 16.5, 19.0; 1.028; 5.5 | 16.7, 15.8; 1.028; 4.7 |
| `one-epoch` | 8.5, 8.3; 1.062; 2.4 | 10.2, 11.0; 1.101; 4.9 | 9.2, 11.2; 1.077; 3.8 |

Quotas were expected to win where the peers are the limit. They gain 2% at best, for 1.7 times the XORs. The likely reason is that
the ripple has quotas already: a fast peer is free more often, and takes any singleton that is left. A reservation also makes a
symbol wait for its peer and its dependencies while the link has room.

## Hedging, or replanning at a deadline

The alternative sends no hedge and no probe. It cancels a request at 2 or 4 times the larger of the typical latency and its peer's
service time, and gives the symbol back to the ripple (`--policies shipped,deadline2,deadline4`).

| Scenario | Hedging (chosen) | Deadline of 2 | Deadline of 4 |
| --- | --- | --- | --- |
| `blocking-stallers`: they stall only the next epoch | 18.3, 19.2, 17.9; 1.036 | 18.0, 18.3, 19.1; 1.040 | 25.5; 1.027 |
| `slow-downlink`: the newcomer has 10 Mbit/s | 59.4; 1.092 | 58.9; 1.084 | 61.1; 1.087 |
| `../slow-link`: its link drops to a tenth | 41.7, 41.7; 1.021 | 41.8, 41.8; 1.026 | not run |
| `one-epoch` | 8.5, 8.3; 1.062 | 9.9, 9.3; 1.059 | not run |
| `skewed-uplinks` | 17.5, 15.0; 1.045 | 19.4, 15.4; 1.045 | not run |
| The first case of [rebuild-liveness](rebuild-liveness.md) | 68.0, 67.1; 1.149 | 81.5, 68.4; 1.141 | not run |

The wrong guess was that a short deadline would lose against the blocking stallers and on a slow link. It ties in both, with a mean
degree that is 5 to 30% lower. It loses up to 16% at the end of a rebuild, where a peer that is slow but on time holds the last
symbols, and 20% on one seed after an overload.

## How many peers

| Outbound connections | 200 | 300 | 400 (chosen) | 480 |
| --- | --- | --- | --- | --- |
| `skewed-uplinks`, 420 peers | 27.2, 21.3; degree 4.4 | 19.1, 16.4; 3.4 | 17.5, 15.0; 3.1 | 16.9, 14.8; 3.0 |
| `many-peers`, 840 peers | 59.8, 53.4; 3.6 | 35.8, 31.9; 2.8 | 25.7, 23.8; 2.6 | 25.6, 22.9; 2.5 |

480 is the connection limit, which leaves none for other dials, and gains 2%.

## How fast to replace them

`many-peers`, whose limit is 17.4 s:

| Slower than | At most, each second | Seed 1 | Seed 2 | Download ratio |
| --- | --- | --- | --- | --- |
| never | | 32.0 | | 1.047 |
| 4 typical latencies (before) | 1 in 24 | 32.1 | 28.8 | 1.045 |
| 2 | 1 in 24 | 32.5 | | 1.048 |
| 1 | 1 in 24 | 30.1 | | 1.052 |
| 1 (chosen) | 1 in 8 | 25.7 | 23.8 | 1.056 |
| 1 | 1 in 4 | | 23.9 | 1.057 |

The old rule gained nothing over never replacing. The new one saves 17 to 20% for 1% more bytes, so it applies only while the link,
the decoders and memory all have room. `stampede-quarter.toml`, where no substitute is better, took 35.8 s against 35.9.

## What is left in the varied scenarios

`docs/performance.md` has their figures. `many-peers` was the worst with stallers and poisoners, at 1.96 times its limit.

- `skewed-uplinks` spends about 1.5 s finding peers and 2 s on its last symbols, of 17 s. Its limit also counts the dense droplets,
  which peeling cannot use.
- `long-round-trips` needs about 6 s to fill its link, first to find peers. A window of 3 s instead of 1 s, or an initial one of 8 MiB,
  gained 0.3 s of 28.5. Eight idle hedges in each tick instead of one gained nothing.
- `blocking-stallers`, 18.3 s: keeping suspects off the first epoch gave 19.2 s, half the slack 19.9 s, and lagging at 1.5 latencies
  17.7 s at a ratio of 1.041 instead of 1.037. None was adopted.
- `many-epochs` downloads 1.13 times its history, almost all of it the proofs and padding of 8 KiB symbols.
- **Open: greedy peers.** With 80 of them instead of the 16 of `greedy-liars`, they fill every uplink, and an equal share would take
  about 80 s. The newcomer got half of that share and had half of the history after 90 s. Three quarters of its requests to honest
  peers were refused as busy; it obeys the retry time, and they do not.

## Earlier figures on processes

Before the last changes to scheduling and serving, the slowest newcomer on an idle machine, median and range of three runs:

| Scenario | Cistern | `d449e94` | `download_ratio` |
| --- | --- | --- | --- |
| `home-link.toml` | 37.6 (37.3–37.6) s | 38.0 (37.9–39.4) s | 1.040 |
| `poison.toml` | 19.5 (19.2–19.6) s | 20.9 (19.4–20.9) s | 1.032 |

One run each, on a shared machine:

- `stampede.toml`, before the serve queue had probes and joiners shared symbols: the newcomers' p99 was 68.7 s, 2.10 times
  the limit, and returning nodes took 32.1 s (p50) to 46.7 s, with the 32 cores 94% busy.
- `stampede-quarter.toml` did not finish in 120 s on 20 cores with a load average above 500. On 32 idle cores it takes 37 s.
