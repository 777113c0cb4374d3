# One dripping peer stalled a survey of shards

- **Found by:** a model that tested the newest code on real processes, in 1 of 2 runs.
- **How it showed:** with 105 honest holders up, a stream aborted after 39 s.
- **Cause:** a round of a survey awaited each request that was on time by its own peer's speed. The peer had lowered that with one
  slow response.
- **Fix:** a round does not await a request that is past the timeout for typical peers.
- **Cost:** none. A late response is still used.
- **Tests:** `dripping_peer_with_a_slow_record_does_not_stall_a_survey`, `checks/regressions/dripping_shards_read.py`.
