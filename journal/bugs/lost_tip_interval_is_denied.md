# A rebuild exited 0 without lost certificates of the tip's interval

- **Found by:** a model that tested the fix of [lost_certificates_starve_peer](lost_certificates_starve_peer.md), which caused it.
- **How it showed:** the only seed reported 242 certificates of its last interval as lost. `rebuild` exited 0 without them.
- **Cause:** after an empty response, the requester dropped every claim of the tip's interval, since its surplus might be of headers
  that it lacked. That made the response a denial.
- **Fix:** it drops the claim only if the peer is ahead by at least as many headers as it claims further certificates.
- **Failed attempt:** that alone, since [a growing chain](lost_tip_interval_on_live_chain.md) removed the claim in another way.
- **Incomplete:** a holder that had lost no more certificates than it was ahead [still denied them](lost_tip_interval_holder_ahead.md).
- **Tests:** `empty_response_in_the_interval_of_the_tip_is_no_denial`, `checks/regressions/lost_tip_interval_is_denied.py`.
