# An output that followed a live chain could not be repaired

- **Found by:** a model that tested clients and connectors, on fbac5cc6.
- **How it showed:** after one flipped bit in a record's header or commit, a node that wrote `--output` while following CometBFT exits 1 at every start.
- **Cause:** live blocks are written with certificates outside the schedule, which the next checkpoint drops. `fit_records` uses only the certificates that the store has now, so its records are shorter.
- **Fix:** a repair lays the true header over the damaged one, parses the certificate that follows, and keeps it if it is valid. That also covers a node that has
  another valid certificate of a different length.
- **Cost:** one more read, and at most one verification, for each damaged record.
- **Left:** if the dropped certificate itself decays, nobody has one of that length, and a stream has no padding. A repair would have to move or discard all
  later records, whose own unscheduled certificates cannot be replaced. The node exits 1, and names the offset.
- **Tests:** `header_is_repaired_beside_a_certificate_that_the_node_has_dropped`, `checks/regressions/live_output_not_repaired.py`, and the expected failure
  `decayed_certificate_that_the_node_has_dropped_is_repaired`.
