# The audit of a new epoch declared all history at risk

- **Found by:** a model that tested the core; it wrote none of the code. Release 0.3.0 has the false alarm too.
- **How it showed:** 14 nodes held epoch 0, and were still downloading epoch 1. Its audit gave `at_risk`, an alarm that epoch 0 had one slice, and no `saved_height`.
- **Cause:** the tallies of all epochs counted only the holders of the audited one.
- **Fix:** a dialable holder that lacks the audited epoch counts as a claim for the epochs that it announces. It verifies nothing, so their verdict is `not_checked`, and no deletion rests on it. It
  cannot lower the audited epoch's tally.
- **Not chosen:** never drawing such an epoch. An operator can name one, and an old epoch can have few holders too.
- **Cost:** liars that announce only some epochs delay the alarm for those until one is audited. Half of the audits draw the least verified epoch.
- **Tests:** `audit_of_an_epoch_that_few_holders_have_does_not_condemn_the_others`; `checks/regressions/new_epoch_audit_condemns_history.py`.
