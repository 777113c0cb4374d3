# The uncertified blocks of an interrupted POST got 503

- **Found by:** a model that tested clients and connectors, on fbac5cc6.
- **How it showed:** without a schedule, a kill during a large POST leaves its stored blocks unreadable. The ledger continues above `held_height`, and no 200 asks for them again.
- **Cause:** `submit_blocks` stores each group, but records the first-hand heights only after the whole request. Recording them before each group would cost a sync for each 2 MiB.
- **Fix:** a group with an uncertified record is recorded after its headers and certificates are durable, and before its bodies are written. So no held body
  lacks its record, after a kill or an invalid later group. A record before the sync could outlive a certificate, and the node would then omit that certificate.
- **Cost:** one more sync and one small write for each such group, only without a schedule.
- **Tests:** `stored_blocks_of_a_failed_submission_are_first_hand`, `checks/regressions/interrupted_post_forgets_first_hand.py`.
