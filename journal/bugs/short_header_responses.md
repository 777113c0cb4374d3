# One peer slowed header sync to 5 headers a second

- **Found by:** a model that tested lying peers.
- **How it showed:** a nearby peer answered each request with one correct header, and a newcomer did not finish 5,000 blocks
  in 60 s.
- **Cause:** a short response is no lie and no failure, so the fastest peer got the rest of the range again.
- **Fix:** the rest of a range after a short response counts as an [expired need](header_hedge_stall.md), so it goes to a
  drawn source.
- **Cost:** after an honest short response, the rest may go to a slower peer.
- **Tests:** `short_header_responses_do_not_keep_the_range_from_other_peers`, `checks/regressions/short_header_responses.py`.
