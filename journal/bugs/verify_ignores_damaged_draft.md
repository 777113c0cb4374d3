# `verify` passed over a damaged draft

- **Found by:** a model that tested the operator's tools.
- **How it showed:** it said "intact" with a flipped bit in `slices/<epoch>.draft`.
- **Cause:** it read manifests, but no drafts.
- **Fix:** it reads drafts too.
- **Cost:** none.
- **Tests:** `integrity_check_reports_a_damaged_draft`, `checks/regressions/verify_ignores_damaged_draft.py`.
