# One raw offer makes storage nodes act as full ones

- **Found by:** a model tester of the change that [counts undialable peers](../undialable-votes.md). The bug is older.
- **How it showed:** 45 dialable `storage` nodes had saved every epoch, and one full node offered all raw. The roles changed every few seconds, and 44 acted as
  full nodes after 100 s. It costs traffic, and loses nothing.
- **Cause:** `storage` nodes outvote a full peer only if the reached holders may save the epoch. Former peers add no slice to that count, and ten connections never suffice.
- **Open.** No fix was built. Counting former peers does not suffice, since a node that has just started has reached about ten. Waiting for a census delays the
  copies of unsaved history by 139 s, and by an audit interval if holders leave just after one.
- **Proposal:** act at once only with few dialable peers, or if the last audit found an unsaved epoch. Otherwise let a raw majority of the full peers start a
  census every few minutes. `made_up_addresses_hide_unsaved_history` must still pass.
- **Test:** `checks/regressions/one_raw_offer_changes_storage_role.py`, which is expected to fail.
