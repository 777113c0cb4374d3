# A holder that had lost a certificate file supplied nothing

- **Found by:** a model that tested the fix of [damaged_holder_denies_certificates](damaged_holder_denies_certificates.md), which caused it.
  No release has it.
- **How it showed:** the only holder had lost one certificate file. A joiner got no body in 90 s, and was never ready.
- **Cause:** the holder refused requests for the lost certificates. A refusal delays every request to that peer, and this one came first
  after each delay.
- **Fix:** the holder sends an empty response again, which joiners of 0.1.0 need too. The requester stops asking, but keeps a claim of a
  higher weight in a complete interval, so that it is no denial. That also covers a peer that pruned the interval after its index.
- **Cost:** a liar that sends empty responses is awaited like one that refuses. A requester of 0.1.0 may still take them for a denial.
- **Tests:** `empty_response_of_a_holder_that_claims_more_is_no_denial`, `checks/regressions/lost_certificates_starve_peer.py`.
