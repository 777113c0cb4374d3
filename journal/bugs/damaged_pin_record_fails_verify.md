# A damaged, obsolete record of a pin made `verify` exit 1

- **Found by:** a model that read the [fix that added the record](restart_below_pin_hides_confirmed_blocks.md). No release has the bug.
- **How it showed:** after a bit flipped in `blobs/pin-ancestor`, the directory stayed damaged through every run of the node, until `verify --drop-damaged`.
- **Cause:** only a later write replaced a damaged record, and none follows once the headers have reached the pin. `pin-conflict` and `linked-pins` had the same gap.
- **Fix:** a writable open removes each of the three whose bytes are proven wrong. It ignored such a record before, too.
- **Cost:** three more small reads at each open.
- **Test:** `damaged_record_of_a_reached_pin_is_removed`.
