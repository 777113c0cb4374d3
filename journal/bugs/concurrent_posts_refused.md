# Two uploads within the limit were refused

- **Found by:** a model that tested the clients.
- **How it showed:** of two ledgers that posted 15 MB each under a limit of 16 MiB, one got 503.
- **Cause:** the upload that took the overflow kept its part of the shared budget, so the other one waited and evicted
  it.
- **Fix:** the overflow covers a whole body, so its holder releases that part.
- **Cost:** none.
- **Tests:** `two_slow_uploads_within_the_limit_are_not_refused`, `checks/regressions/concurrent_posts_refused.py`.
