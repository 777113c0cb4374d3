# A killed follower served the certificates of another branch

- **Found by:** a model that tested the operator's tools.
- **How it showed:** a follower was killed on one branch of a fork, and restarted beside the other. Its only peer banned it, so
  it never became ready.
- **Cause:** certificates outlive unsynced headers, and [are verified](stale_certificates_after_fork.md) when those arrive again.
  The node served them before that.
- **Fix:** no response has a certificate above the stored tip.
- **Cost:** none.
- **Tests:** `certificates_that_outlived_their_headers_are_not_served`, `checks/regressions/certificates_beyond_tip_served.py`.
