# A rebuild exited 0 without lost certificates of the tip's interval

- **Found by:** a model that tested the fix of [lost_certificates_starve_peer](lost_certificates_starve_peer.md), which caused it.
- **How it showed:** the only seed reported 242 certificates of its last interval as lost. `rebuild` exited 0 without them.
- **Cause:** after an empty response, the requester dropped every claim of the tip's interval, since its surplus might be of headers
  that it lacked. That made the response a denial.
- **Fix:** it drops the claim only if the peer has announced more headers than it has.
- **Left:** by reading, the claim is still dropped while such a holder is ahead, until its next index.
- **Tests:** `empty_response_in_the_interval_of_the_tip_is_no_denial`, `checks/regressions/lost_tip_interval_is_denied.py`.
