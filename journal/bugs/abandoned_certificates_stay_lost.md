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
- **Why no smaller record helps:** a missing certificate is a real loss if its block is below the fork, and none if it is above. So the
  record must give the exact height of the fork for any branch that may follow, which takes at least a bit for each certified height.
  - Ids at checkpoints or at the ends of epochs place the fork only within a range. A stream would still abort in that range.
  - A longer list of shorter ids only moves the limit, and each sync rewrites it.
  - Delivering the doubtful blocks without certificates would replace this stall, which a POST ends, with an unreported loss.
- **Tests:** `certificates_of_an_abandoned_branch_are_not_lost_and_earlier_ones_are`,
  `checks/regressions/abandoned_certificates_stay_lost.py`, and the expected failure
  `certificates_of_a_long_abandoned_branch_are_not_lost`.

Closed: only scheduled certificates count as lost, and the recent ids are deleted. See [the superblock](../superblock.md).
