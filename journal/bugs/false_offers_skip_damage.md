# False offers made `next_height` skip the only copy of a body

- **Found by:** the authors, who listed it as a known limit.
- **How it showed:** 224 liars offered the epoch of a damaged body, and the ledger was told to continue at the tip.
- **Cause:** unproven offers excused a lost body of an unsaved epoch.
- **Fix:** they no longer do. Only a restored body or a proof that the epoch is saved ends the loss.
- **Cost:** a ledger may post an epoch again that honest peers could have supplied.
- **Tests:** `ledger_is_sent_back_to_a_damaged_body_although_liars_offer_its_epoch`,
  `checks/regressions/false_offers_skip_damage.py`.
