# The uncertified blocks of an interrupted POST get 503 (open)

- **Found by:** a model that tested clients and connectors, on fbac5cc6.
- **How it showed:** without a schedule, a kill during a large POST leaves its stored blocks unreadable. The ledger continues above `held_height`, and no 200 asks for them again.
- **Cause,** from the code: `submit_blocks` stores each group, but records the first-hand heights only after the whole request. Recording them before each group would cost a sync for each 2 MiB.
- **Fix:** none was tried yet.
- **Test:** `checks/regressions/interrupted_post_forgets_first_hand.py`, which is expected to fail.
