# One stolen key displaces the statement that proves an attestation

- **Found by:** a model that tested the fix of [`stolen_key_voids_archived`](stolen_key_voids_archived.md).
- **How it showed:** three statements of one stolen key voided a page of manifests on every node, if one honest key alone had signed a further entry of it.
- **Cause:** a node kept one superseded statement for each key and page: the one that attested most entries beside the key's newest. The thief controls
  both the rival and the newest.
- **Fix:** nothing is ranked. A node keeps a key's oldest superseded statement, and each later one that adds a signature to an entry which other keys,
  fewer than a threshold, uphold in that generation. It serves the oldest that is needed first.
- **Test:** `later_statements_of_a_stolen_key_do_not_displace_its_signature` and `superseded_statements_that_support_no_further_entry_are_dropped` in
  `crates/code`, and the script.
- **What failed:** the first fix ranked without the key's newest statement. A page with three such further entries still displaced a true one with two
  (`one_key_does_not_trade_attested_entries_for_more_new_ones`). One slot that never loses support would let the thief's page block the honest one
  on each node that hears it first.
- **Cost:** a stolen key can make a node keep one statement, of up to 8.4 KiB, for each entry that lacks a threshold without it: 2 MiB for a full page.
- **Limit:** a dispute fetches only a peer's oldest needed statement. An entry that only a later statement of the thief has completed may therefore be
  attested on some nodes only, until another key signs it.
