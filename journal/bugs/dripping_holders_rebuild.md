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
