# An archive node does not restore damaged headers from its files (open)

- **Found by:** a model that tested the operator's tools, on fbac5cc6.
- **How it showed:** after one flipped bit in the header pack, the node answers 503 and no volunteer joins, also after restarts. `touch` on the first file repairs it.
- **Cause,** from the code: `archive/scan.rs` keeps its index unless damage is known at the open, and only reads in the same process reveal it.
- **Fix:** none was tried yet.
- **Test:** `checks/regressions/archive_keeps_damaged_headers.py`, which is expected to fail.
