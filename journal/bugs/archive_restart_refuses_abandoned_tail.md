# An archive with abandoned blocks at its end became invalid

- **Found by:** a model tester (operator's tools, and attacks on the fixes for pins).
- **How it showed:** `node --archive` left out the uncertified end of its files, and exited 1 at each restart once the ledger had posted
  other blocks for those heights. After [`verify` began to sync headers for a pin](verify_archive_below_pin.md), it called such an archive
  invalid too (`pinned_verify_refuses_abandoned_tail.py`).
- **Cause:** an uncertified record that differed from a stored header was an error unless a later input replaced it.
- **Fix:** at the end of the inputs, such records are left out like any uncertified ones, if they continue blocks of the inputs that match
  the chain.
- **Cost:** none.
- **Tests:** `abandoned_blocks_at_the_end_of_the_inputs_are_left_out_also_below_the_stored_tip`,
  `checks/regressions/archive_restart_refuses_abandoned_tail.py` and that script.
