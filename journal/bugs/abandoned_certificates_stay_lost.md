# Lost certificates of another branch withheld blocks (partly open)

- **Found by:** a model that tested the operator's tools.
- **How it showed:** a node lost `headers/` and fetched the other branch of a fork. Its streams aborted at a block that had a
  certificate only on the first branch.
- **Cause:** `holdings` lists the heights of certificates, and not their blocks.
- **Fix:** `blobs/holding-details` has 4 bytes of each of the last 1,024 block ids. From the first one that the new headers replace, no
  certificate counts as lost.
- **Cost:** 4 KiB more in that record, and each sync hashes the open segment.
- **Left:** if the abandoned branch is longer, its earlier certificates stay lost until a POST of those blocks.
- **Rejected:** forgetting all losses once the id of the old tip differs. That id does not show where the branches part, so real
  losses below the fork would go unreported. An id for every height would take space that the storage cap gives to certificates.
- **Tests:** `certificates_of_an_abandoned_branch_are_not_lost_and_earlier_ones_are`,
  `checks/regressions/abandoned_certificates_stay_lost.py`, and the expected failure
  `certificates_of_a_long_abandoned_branch_are_not_lost`.
