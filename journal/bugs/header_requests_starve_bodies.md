# A follower of a distant source got every header and no body

- **Found by:** a model that tested other fixes on real processes. 0.1.0 has it too.
- **How it showed:** with a block each 200 ms and a round trip of 500 ms to the only holder, `held_height` stayed null, and nothing was reported.
- **Cause:** headers earn no trust, so the peer admitted one request. Each time that ended, there was a newer header, which is requested first.
- **Fix:** a peer on probation that has supplied a few new headers three times admits two requests. A second request for headers near the tip never
  takes the last request that a trust window admits.
- **Rejected:** counting headers as verified responses. A liar would gain a large window for a few bytes.
- **Cost:** a liar that relays three tips can have two unverified responses instead of one. A single verified response gave it three already.
- **Tests:** `headers_of_a_fast_chain_leave_a_distant_source_time_for_bodies`, `checks/regressions/header_requests_starve_bodies.py`.
