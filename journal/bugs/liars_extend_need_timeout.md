# One host extended the timeout of a header or body

- **Found by:** the `stalls` cases of `cistern-sim fuzz`, in 9 of 600 seeds.
- **How it showed:** a node verified nothing toward one header or new body for 30 to 75 s, beside 8 to 16 honest peers.
- **Cause:** liars controlled three terms of a need's [timeout](header_hedge_stall.md). Three dripping bodies of 200 KB looked like
  a queue on the local link. One slow refusal set the typical speed while no other peer was measured. An oversized response
  extended the time of every later draw too; that was read in the code.
- **Fix:** the queue counts only while the link runs at over half of its measured capacity, or is
  [congested](slow_link_false_unavailable.md). The typical speed extends a timeout only once three address groups are measured. An
  oversized response extends only its own timeout.
- **Cost:** a node whose link has just slowed down requests more duplicates until it has measured that.
- **Tests:** `stalling_liars_stop_no_verified_progress`, `oversized_response_does_not_delay_the_later_draws`.
