# Unverified claims ended the verdict `at_risk`

- **Found by:** a model that tested the core among liars; it wrote none of the code.
- **How it showed:** 100 holders remained of the 110 required, and an audit lowered `saved_height`. After 18 peers had claimed slices and sent no droplet, the next audit gave `not_checked`, and the height was back.
- **Cause:** each audit replaced the alarm's tallies. With enough claims and too few samples, the verdict is unknown until three audits agree.
- **Fix:** an epoch that a sampling audit has found at risk stays so until an audit finds it saved. Those epochs are stored with the alarm, in a field that earlier releases ignore.
- **Cost:** after a real recovery, busy holders delay the return of the height until enough of them answer. Liars cannot, since only verified holders decide.
- **Tests:** `claims_neither_end_the_verdict_at_risk_nor_restore_the_saved_height`; `checks/regressions/stalling_claims_end_at_risk.py`.
