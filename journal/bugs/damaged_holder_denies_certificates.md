# A holder that could not read a certificate file denied those certificates

- **Found by:** a model that checked a record of client requests. 0.1.0 has it too.
- **How it showed:** reads of one certificate file of the only holder failed for under 5 s. It answered 503 to its own clients, but a
  newcomer's `rebuild` exited 0 without 255 of 700 certificates.
- **Cause:** the announced weight, the index and the response to a request all described only what was readable, and each is a denial.
- **Fix:** a node keeps claiming what it has lost. Its index includes those heights, a requester keeps that claim after an empty response,
  and it adds 1 to its announced weight, so that no peer recognizes that weight and skips the index. No message changed.
- **Failed attempts:** at first the empty response removed the claim, and the rebuild wrote those blocks and exited 1. Refusing the request
  [starved the peer](lost_certificates_starve_peer.md).
- **Rejected:** announcing `Syncing`. A lasting loss would take the node from the witnesses of every interval.
- **Cost:** until they are restored, peers treat the node as a claimant that supplies nothing: they wait 25 s, or report the interval's
  blocks without a certificate unavailable if it is their majority. A POST of those blocks, or `--allow-missing-certificates` on
  either side, ends that.
- **Tests:** `lost_certificates_stay_claimed_until_they_are_restored`, `node_that_lost_certificates_announces_more_than_it_holds`,
  `checks/regressions/damaged_holder_denies_certificates.py`.
