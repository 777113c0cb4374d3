# A holder with fewer certificates did not announce a new one

- **Found by:** a model tester of the fix of [lower_coded_claim_is_denial](lower_coded_claim_is_denial.md), on real processes.
- **How it showed:** 15 s after a certificate was posted to a node's only peer, a read returned the block without it.
- **Cause:** a new weight was announced only to peers with a lower one, so the reader's old index stood as a denial.
- **Fix:** a node that is not catching up also announces it to each peer with the same tip height and a higher weight.
- **Cost:** one announcement to such a peer for each change, at the usual rates.
- **Tests:** `further_certificate_is_announced_to_a_peer_with_more_other_ones`, `checks/regressions/lower_weight_not_announced.py`.
