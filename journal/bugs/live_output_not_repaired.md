# An output that followed a live chain cannot be repaired (open)

- **Found by:** a model that tested clients and connectors, on fbac5cc6.
- **How it showed:** after one flipped bit in a record's header or commit, a node that wrote `--output` while following CometBFT exits 1 at every start.
- **Cause,** from the code: live blocks are written with certificates outside the schedule, which the next checkpoint drops. `fit_records` uses only the certificates that the store has now, so its records are shorter.
- **Fix:** none was tried yet.
- **Test:** `checks/regressions/live_output_not_repaired.py`, which is expected to fail.
