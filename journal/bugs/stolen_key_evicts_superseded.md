# One stolen key voids a page of manifests with three statements

- **Found by:** a model that tested the fix of [stolen_key_voids_archived](stolen_key_voids_archived.md).
- **How it showed:** the key signed only an entry that one other key had signed, then repeated the old entries in the next generation, and then
  signed an empty page. Every node lost the old manifests of that page.
- **Cause:** a node kept the superseded statement that attested most entries beside the key's newest one, which the thief controls.
- **Fix:** superseded statements are first ranked without the key's newest one, also when a peer replays one.
- **Test:** `one_key_does_not_evict_its_superseded_statement_by_repeating_it` in `crates/code`, and the script.
- **Cost:** none.
- **Still open:** a node keeps one superseded statement for each key and page. If the page has more entries with one honest signature than attested
  ones, the thief can trade the latter for them, until the third key signs. `one_key_does_not_trade_attested_entries_for_more_new_ones` shows it.
  Never dropping support would let the thief's page block the honest one on each node that hears it first. Keeping every supporting page lets it
  store 256 statements for each page.
