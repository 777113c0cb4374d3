# Lost certificates of another branch withhold blocks (open)

- **Found by:** a model that tested the operator's tools.
- **How it showed:** a node lost `headers/` and fetched the other branch of a fork. Its streams abort at a block that has a
  certificate only on the first branch.
- **Cause:** `holdings` lists the heights of certificates, and not their blocks.
- **Fix:** none was tried. A POST of those blocks ends the loss.
- **Rejected:** forgetting the losses once the id of the old tip differs. That id does not show where the branches part, so real
  losses below the fork would go unreported. A fix needs a block id for each lost height.
- **Test:** `checks/regressions/abandoned_certificates_stay_lost.py`, an expected failure.
