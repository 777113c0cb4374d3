# A pause of the process made available blocks unavailable

- **Found by:** a model that tested network faults. The simulator repeats it.
- **How it showed:** after `SIGSTOP` for 70 s, 2 of 15 joiners briefly set `unavailable_height`.
- **Cause:** the pause counted as time without progress. Every connection also timed out, and a redial waits up to 8 s, so for over
  5 s no peer claimed the block and every address counted as tried.
- **Fix:** a gap between two ticks counts as at most 2 s. For 10 s after such a gap or a request's timeout, a block has a
  potential source.
- **Cost:** after either, a block that no peer claims is reported after 15 s, not 5.
- **Tests:** `pause_of_the_process_does_not_count_toward_the_report`,
  `report_waits_for_the_redial_of_holders_that_left_during_a_pause`, `pause_of_a_joiner_makes_no_block_unavailable`.
