# `saved_height` covered epochs that were at risk

- **Found by:** a model that read [each verdict that permits a deletion](../deletion-verdicts.md). It was shown in a protocol test only.
- **How it showed:** the status had `coverage_verdict: at risk` and a `saved_height` at the last sealed block. The manual prunes CometBFT through that height.
- **Cause:** it was the prefix of the stored marks, which never expire.
- **Fix:** while the verdict is "at risk", it ends before the audited epoch if that has failed, and before any epoch with too few claims. The marks stay, since repair needs them.
- **A first version** took every epoch with a bad estimate. Holders that failed the audit of one epoch then lowered the height below others that had just been proven.
- **Cost:** the height can fall, also after an audit during a partition, until the next audit.
- **Test:** `saved_height_ends_before_an_epoch_that_an_audit_finds_at_risk`.
