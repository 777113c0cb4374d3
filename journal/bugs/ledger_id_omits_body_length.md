# A `Ledger` whose id omits `body_length` got honest peers banned

**Found by.** A model that wrote a `Ledger` for CometBFT.

**Symptom.** A peer added 1 to a length. The newcomer stored the header, whose certificate still verified, and banned
every peer that sent the true body.

**Cause.** The node trusts each field of a certified header. Neither the trait nor the guide required the id to cover
them, and nothing checked it.

**Fix.** Both state the requirement. `ChainVerifier` changes each byte of the certified header at height 0, and refuses
a ledger for which `body_length` or `timestamp_ms` changes while the id does not. The error blames no peer.

**Cost.** Such a ledger cannot start a new directory until it is corrected. The check is a test, not a proof: it misses
a field that no change of one bit alters.

**Tests.** `crates/ledger/tests/unbound_fields.rs`.
