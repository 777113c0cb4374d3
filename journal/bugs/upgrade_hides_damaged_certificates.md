# A damaged certificate file of an earlier release was not a loss

- **Found by:** a model that tested the operator's tools.
- **How it showed:** after an upgrade from 43f87ef with a truncated file, blocks got 200 without their certificates, and
  `next_height` skipped them.
- **Cause:** only `holdings` and the summaries list the heights of a file, and that directory has neither.
- **Fix:** if an adjacent interval is wholly certified, every height of such a file counts as lost, and the open records
  that at once.
- **Rejected:** counting all heights as lost on any chain. No peer has a certificate for an uncertified block, so a
  follower would withhold that block for good.
- **Cost:** on a chain with uncertified blocks the loss is only logged.
- **Tests:** `damaged_certificate_file_without_holdings_is_reported_if_every_block_is_certified`,
  `checks/regressions/upgrade_hides_damaged_certificates.py`.
