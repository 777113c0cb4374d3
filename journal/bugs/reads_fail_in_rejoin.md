# Reads missed their 30 s during a rejoin (partly open)

- **Found by:** a model, with `scenarios/simulated/reads-in-rejoin.toml`: 70 of 631 reads failed.
- **Cause:** each droplet waited behind the joiners', and the last symbol of a read was tried by only one or two routes at a time.
- **Fix:** [a tier for reads, and more plans as a read ages](../full-uplinks.md#reads).
- **Cost:** in that scenario, joiners get about 10% less from the dialable holders while the reads are cold.
- **Tests:** `reads_exceed_full_slots_up_to_a_third_of_the_responses`, `reads_and_proofs_get_a_third_of_history_however_many_or_few_the_joiners_are`,
  `later_plans_take_long_routes_that_the_second_one_avoids`.

## Still open

The slowest reads take 26 to 30 s, so single ones still fail. The whole scenario needs about 35 core-minutes, and has not run. `burst_of_cold_reads_passes_a_stampede` is the expected failure:
with 8 reads a second in the quarter, 91 of 113 fail.

A slow read verifies 100 to 250 symbols for a block of nine. Its plans keep changing to routes of 10 to 20 droplets, so the reads together probably fill their tier's share of the dialable uplinks.

Each row is one run of the full size, which was stopped early. The first row has neither of [the fixes for followers](unbounded_slots_starve_followers.md), and the others have both. The first two rows show how much
runs differ, unless those fixes cost the reads a second, which was not tested. `experiments/read-tail-trials.patch` has the reader's switches.

| Variant | Reads | p50, p90, slowest, s | Failed |
| --- | --- | --- | --- |
| As built, earlier | 221 | 10.8, 18.3, 26.0 | 0 |
| As built | 54 | 12.3, 20.7, 28.6 | 0 |
| A read's own requests do not end its congested mode, and one that is silent for 1.5 typical latencies is replaced | 169 | 11.5, 20.6, 30 | 1 |
| The same after one latency, and silent requests do not count toward the 64 | 107 | 11.7, 19.2, 26.1 | 0 |
| Instead, a waiting request costs at most 60 or 150, so that plans stay short | 79 | 12.6, 23.1, 29.1 | 0 |
| That with 44 requests | 84 | 13.1, 22.7, 30 | 2 |
| At most 35 or 80, and no long further plan | 81 | 12.2, 22.4, 30 | 3 |
| Holders give reads four times their share, and up to half of the responses | 152 | 9.7, 15.6, 22.9 | 0 |

Only the last one gains, and it is not kept. Any liar that claims the epoch gets that tier: with four times the share, the crowd of `false_pooled_droplets_and_false_offers_delay_no_joiner_much` takes 41 to 47 s on
four seeds, against 26 to 29 and a bound of 33.6. With twice the share it takes 30 to 33 s. A larger share needs a way to tell a reader from such a liar, for example by the bytes that it has supplied.
