# Statements beyond 32 ranges never reach a peer

- **Found by:** a model that tested long histories, on fbac5cc6.
- **How it showed:** with a daily cycle of block sizes, signed roots have 32 ranges within a month. Joiners stored the later certificates raw.
- **Cause:** `KeyClaims` lists 32 ranges for each key and topic, and a page is fetched only if it is claimed. The epochs of slice hashes were cut at
  256 ranges.
- **Fix:** a new message, `PageClaim`, has the number of entries in each page that the ranges omit, which is all that a version needs. It is sent when
  it changes, to peers with capability bit 9. The epochs of slice hashes rotate like the other announced sets.
- **Test:** `every_page_of_fragmented_statements_is_fetched_once` in `crates/protocol/tests/protocol/statements.rs`, with 55,000 epochs and 22,000
  ranges, and the script.
- **Cost:** up to 2 bytes for each page of a fragmented key: 1 KB for five years of bundle roots. A claim ends after 8,192 pages, which are 2^29
  blocks. A node of 0.3.0 neither sends nor gets it.
- **Rejected:** rotating the ranges. A page can have 128, so no claim of 32 shows its version, and a joiner would take certificates raw before their
  turn. A superset, for which released nodes would fetch the same pages without end.
