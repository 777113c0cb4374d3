# Three uploads within the limit were refused

- **Found by:** a model that tested the fix of [`concurrent_posts_refused`](concurrent_posts_refused.md).
- **How it showed:** three ledgers each posted 10 MB at 2 MB/s under a limit of 16 MiB, so 30 MB of the 32 MiB for all
  bodies. 7 and 9 of 18 requests got 503, against 12 in the previous release.
- **Cause:** half of that space was an overflow, which one body took whole, whatever its size. The other two exceeded the
  other half, and their wait evicted an upload.
- **Fix:** one pool grants bytes by the banker's algorithm (`api/body_space.rs`). A grant waits only if the bodies could not
  all finish afterwards, by their declared lengths. A declared length still reserves nothing.
- **Not chosen:** lending the unused overflow can deadlock the bodies that borrow it.
- **Cost:** none.
- **Related:** [chunked bodies](three_chunked_posts_refused.md) needed another fix.
- **Tests:** `bodies_whose_lengths_fit_together_never_wait`, `grant_that_could_deadlock_waits_until_another_body_ends`,
  `checks/regressions/three_posts_refused.py`.
