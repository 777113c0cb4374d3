# A block that never had a certificate is withheld after an upgrade (open)

- **Found by:** a model tester.
- **How it showed:** a chain certified every block but height 300. One bit of that interval's file was flipped in a directory of 43f87ef.
  After the upgrade a peer restored the damaged certificate, but streams aborted at height 300, and `local_error` named it for good.
- **Cause:** if an adjacent interval is wholly certified, `infer_lost_certificates` [expects a certificate for every height](upgrade_hides_damaged_certificates.md),
  whatever count the damaged file shows. No peer can supply that one, and only a POST of the block ends the loss.
- **Test:** `checks/regressions/presumed_loss_never_ends.py`, an expected failure.
