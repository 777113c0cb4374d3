# A damaged certificate file of an earlier release was not a loss

- **Found by:** a model that tested the operator's tools.
- **How it showed:** after an upgrade from 43f87ef with a truncated file, blocks got 200 without their certificates, and
  `next_height` skipped them.
- **Cause:** only `holdings` and the summaries list the heights of a file, and that directory has neither.
- **Fix:** every height of such a file's interval counts as lost, and the open records that at once. If an adjacent interval
  is wholly certified and the file's [count is unknown](presumed_loss_never_ends.md), the loss lasts until each height has a certificate. Otherwise it lasts until the interval has as many
  as the file is known to have had. That is the count at the start of its payload if the bytes around it are intact, and one
  more than the intact entries if the first entry is lost. A POST of the blocks ends it in any case.
- **Failed attempt:** the first fix had only the rule for wholly certified chains.
- **Rejected:** waiting for all heights on any chain. No peer has a certificate for an uncertified block, so a
  follower would withhold that block for good.
- **Cost:** until then, the interval's uncertified blocks are withheld too. If the start of the file is destroyed, the count is
  a lower bound, so a peer that has only some of the certificates ends the report.
- **Tests:** `damaged_certificate_file_without_holdings_is_reported`,
  `damaged_certificates_of_a_sparse_chain_are_lost_until_they_are_stored_again`, `damage_that_spares_every_certificate_is_no_loss`,
  `checks/regressions/upgrade_hides_damaged_certificates.py`.
