# Lost headers below a pin never returned from peers

- **Found by:** a model tester (clients, leads, operator's tools and long histories).
- **How it showed:** a node that had lost `headers/` with a pin below its former tip, and one with a damaged tip below its pin, never became
  ready beside an honest peer.
- **Cause:** header sync aimed at the lower of the pin and the durable tip. A peer has no certificate at that height, and the headers up to
  its next one could link only to the higher block.
- **Fix:** the lower block is an anchor only while it is at or above the next checkpoint.
- **Cost:** none.
- **Tests:** `anchor_below_the_next_checkpoint_yields_to_a_higher_one`, `checks/regressions/pin_blocks_header_repair.py`.
