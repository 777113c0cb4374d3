# A restart below a linked pin hid confirmed blocks

- **Found by:** a model that tested commands beside pins. Release 0.3.0 has it too.
- **How it showed:** a node had confirmed and returned blocks 0 to 899, which a record had linked to its pin at 900. After a clean restart, every read got 503.
- **Cause:** a linked pin was recorded only at or below the durable tip. Above it, the record alone would not show that the directory had stayed on that branch.
- **Fix:** each sync below a linked pin records the durable tip with the pin. A start accepts the link only if its tip is that block. New headers must still link to
  the pin themselves.
- **Cost:** one small write for each sync while the tip is below a pin.
- **Left:** after a kill between the write of further headers and that record, the node withholds its blocks until headers link the pin again.
  `kill_below_pin_hides_confirmed_blocks.py` is expected to fail. Accepting any descendant of the recorded tip would close that, but would serve an abandoned branch after an
  earlier release had extended the directory without the pin. The record would have to precede each sync of the headers.
- **Tests:** `blocks_below_a_linked_pin_are_served_after_a_restart_while_the_tip_is_unchanged`, `checks/regressions/restart_below_pin_hides_confirmed_blocks.py`.
