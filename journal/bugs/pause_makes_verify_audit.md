# A short pause made `verify --network` ignore the remaining manifests

- **Found by:** a model that tested long histories; it wrote none of the code.
- **How it showed:** no peer responded for 4 s. The check then audited the other epochs, which downloads a third of each, or said `at risk` in a network too small for an audit.
- **Cause:** 3 s without a manifest were taken to mean that no further one exists.
- **Fix:** a manifest that keys have signed or any peer claims is awaited for `--timeout-s`, and so is any while no peer is connected. If that wait times out, the check syncs again
  before it audits, for as long as that adds manifests.
- **Cost:** a false claim delays a check that lacks manifests by twice `--timeout-s`.
- **Tests:** `expected_manifests_are_awaited_until_the_stall_timeout`; `checks/regressions/pause_makes_verify_audit.py`.
