# One fast clock made the seeds unready beside undialable nodes

- **Found by:** a model tester of the fix for [dialed_liars_block_ready](dialed_liars_block_ready.md), which caused it. In the same topology,
  that fix had left the original bug.
- **How it showed:** two seeds had eight peers that could not be dialed. One dialable node with a fast clock kept both unready.
- **Cause:** the draw was that node and the other seed, and could not grow. One of two is over 40%.
- **Fix:** a draw that is not conclusive disputes a clock only if over 40% of all clocks are later too.
- **Cost:** a slow clock that is confirmed stays so while 60% of all peers share its error and the later draw is not conclusive. The guarantee
  excludes that case. An adversary gains nothing, since it could drop the traffic of the later peers instead.
- **Tests:** `draw_overrules_peers_that_cannot_be_dialed_only_with_over_40_percent_of_all_clocks`, `checks/regressions/fast_clock_makes_seeds_unready.py`.
