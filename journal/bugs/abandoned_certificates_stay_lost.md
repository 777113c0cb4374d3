# Lost certificates of another branch withhold blocks (open)

- **Found by:** a model that tested the operator's tools.
- **How it showed:** a node lost `headers/` and fetched the other branch of a fork. Its streams abort at a block that has a
  certificate only on the first branch.
- **Cause:** `holdings` lists the heights of certificates, and not their blocks.
- **Fix:** none was tried. A POST of those blocks ends the loss.
- **Test:** `checks/regressions/abandoned_certificates_stay_lost.py`, an expected failure.
