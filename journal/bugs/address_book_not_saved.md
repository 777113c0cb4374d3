# A short run saved no addresses

**Found by.** A model that tested networks and read field reports.

**Symptom.** After a `rebuild` of under a second, a node on the same directory found no peer once the seed was gone.

**Cause.** Only the maintenance tick saved the book, at intervals that grow to 10 minutes.

**Fix.** The driver saves a changed book when it stops, for any reason.

**Cost.** One small file write at the exit.

**Tests.** `book_of_a_short_run_supplies_peers_without_the_seed` in `peers/tests/reachability.rs`,
`short_rebuild_saves_the_address_of_its_peer`, and `checks/regressions/address_book_not_saved.py`.
