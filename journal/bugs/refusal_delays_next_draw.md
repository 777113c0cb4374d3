# A refusal delayed the next source of a late body

- **Found by:** the simulator's test `stalling_liars_stop_no_verified_progress`, on seed 302.
- **How it showed:** three liars in turn dripped a body. The fourth source refused it at once, and the node asked no other for over 5 s. It verified nothing toward that block in 30 s.
- **Cause:** while dripping requests are pending, sources are drawn one timeout apart, also if the last one has already refused.
- **Fix:** a refusal ends that delay if every other request for the need has expired.
- **Cost:** none was measured. A refused request carries no data, and its sender gets a backoff.
- **Left:** the node had retracted its first request from an honest source, because a liar that had delivered before offered the body. Such a liar still costs a timeout.
- **Test:** that one, which is unchanged.
