# Three chunked uploads within the limit were refused

- **Found by:** a model that tested the fix of [`three_posts_refused`](three_posts_refused.md).
- **How it showed:** three ledgers each posted 10 MB at 2 MB/s without `Content-Length`, under a limit of 16 MiB. 4 of 9 requests
  got 503, although 30 MB fit in the 32 MiB for all bodies.
- **Cause:** a chunked body claims `--api-request-limit` until it ends. One of three then waited to avoid a deadlock that could
  not happen, and any wait evicted a slow upload.
- **Fix:** after 2 s of waiting for its client, a body gives up the unused part of its claim. It is refused only if the space is
  really full while another body waits. That refusal also breaks any deadlock, so fast uploads still only wait.
- **Not chosen:** granting all chunked bodies optimistically would refuse fast uploads. A third share of space would break the bound.
- **Cost:** none.
- **Tests:** `slow_bodies_of_unknown_length_that_fit_together_are_not_preempted`,
  `preemptible_body_is_refused_instead_of_a_deadlock`, `checks/regressions/three_chunked_posts_refused.py`.
