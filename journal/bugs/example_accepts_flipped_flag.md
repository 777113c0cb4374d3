# The example ledger accepted a flipped bit in an output file

- **Found by:** a model that damaged output files.
- **How it showed:** `rebuild` of `examples/custom_ledger.rs` exited 0 over a flipped bit in a record's `is_certified` byte, in 11 cases.
  The two built-in ledgers refused or repaired every change.
- **Cause:** the example took any byte but 0 for 1. `rebuild` verifies what a record parses to.
- **Fix:** the example refuses other values, and the manual requires that of a custom ledger.
- **Cost:** none.
- **Test:** `record_with_a_flipped_bit_in_is_certified_is_refused`.
