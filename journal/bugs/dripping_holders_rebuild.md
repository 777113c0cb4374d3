# Dripping holders kept the solver from starting

- **Found by:** a model that tested lying peers.
- **How it showed:** 120 honest slices sufficed for elimination, but a rebuild beside 20 dripping holders gave no block and
  no report.
- **Cause:** an epoch counted as stalled only if no proven peer offered a useful droplet and nothing was about to arrive. A
  peer that had sent one droplet and dripped the next stayed such a peer for ever.
- **Fix:** a peer with a request past its timeout does not count for that, and the solver ranks it lower. Each epoch also has
  a deadline on progress (`history/rebuild/progress.rs`), past which it is stalled whatever is pending. Its expired requests
  are then replaced, the solver runs, and it ranks each address group by its fruitless requests. While a rebuild waits on a
  half idle link, one slow idle peer a second is measured again.
- **Failed attempts:** without that probe, `peers_that_were_overloaded_replace_dripping_ones` took 75.8 s of its 75 on one
  seed. All honest peers kept the estimate of an overload that had ended, so the dripping ones looked fastest. Seeds 1 to 12
  took 64 to 78 s before any change, and take 64 to 67 s now.
- **Found later:** the deadline ran only while the link's window had room, and silent connections under new keys kept it full.
  It now also runs while all of the epoch's requests are at unproven inbound peers. The test is
  `holders_under_new_keys_that_fill_the_window_delay_the_report_for_a_bounded_time`.
- **Cost:** in that test the download ratio rose from 1.06–1.16 to 1.10–1.26. If only dripping peers send, they look like a
  slow local link, and the solver starts after 57 s. Other simulated figures are in
  [header_hedge_stall](header_hedge_stall.md).
- **Tests:** `solver_starts_although_proven_holders_drip_the_droplets_that_peeling_needs`,
  `holders_under_new_keys_delay_neither_the_solver_nor_the_report_without_limit`,
  `checks/regressions/dripping_holders_rebuild.py`.

## The last slow seeds

On seeds 1 to 80, the test's scenario took a median of 66 s, and two seeds exceeded its 75 s: 79.3 and 82.9. With 12 seeds, about one change
of the random sequence in four therefore failed the test. In each slow run the last epoch requested nothing for about 8 s, beside idle honest
peers, until several dripping responses end together. These changes were tried first:

| Change | Result |
| --- | --- |
| Guess: the holders still announce their load | Wrong. All announce `Idle`. |
| A request is late by the time of the fastest idle peer, on a half idle link | No effect on five slow seeds |
| Peers on probation are probed too | No gain on them |
| One recovered peer starts a probe of all | One of the five: 78.0 to 71.4 s |
| A probe's sample replaces the estimate. The average had left a recovered peer eight times too slow. | Four gain 4 to 11 s, and seed 8 goes from 73 to 78.2 s. Seeds 101 to 150: one over 75 s instead of two. |
| Also: a cancelled request that has not started takes none of the link's window | That one, seed 130: 81.9 to 70.2 s. Seed 8 is unchanged. |
| Also: a peel that waits only for late droplets yields to elimination | No effect on seed 8 |

A trace of the estimates confirmed the next guess. Dripping requests fill the window, so the link's capacity expires to their rate. The link then is
not half idle, which stopped the probes, while 29 idle honest peers kept an estimate of 28 s for a droplet of 0.1 s. Each row adds to the one above:

| Change | Seeds over 75 s, of 80 | Worst, s | Cost |
| --- | --- | --- | --- |
| None, at 6c708d48 | 3 | 81.0 | |
| A probe's sample replaces the estimate | 2 | 78.2 | |
| A probe that is four times as fast as its estimate starts two more | 2 | 78.2 | |
| Probes also run while the window has room | 0; and 0 of 160 further seeds | 71.0; 74.7 | `thin-peers` takes 0.5 s more on four seeds |
| There only after a wait of 10 s, and marks of the timer do not accumulate | 0 | 71.2 | Sweep seed 940015 downloads 1.08 instead of 1.05 |
| There only one probe at a time: **kept** | 0 | 70.1 | 1.06; `thin-peers` as before |

Counting the best idle peer's rate as attainable changed nothing. The run of 74.7 s shows what is left: a plan of full rank waits up to 10 s for dripping
members, since lateness follows the rate that they set themselves. The test now has 80 seeds.
