# A restart below a linked pin hid confirmed blocks

- **Found by:** a model that tested commands beside pins. Release 0.3.0 has it too.
- **How it showed:** a node had confirmed and returned blocks 0 to 899, which a record had linked to its pin at 900. After a clean restart, every read got 503.
- **Cause:** a linked pin was recorded only at or below the durable tip. Above it, the record alone would not show that the directory had stayed on that branch.
- **First fix:** each sync below a linked pin recorded the durable tip with the pin, and a start accepted the link only if its tip was that block. A later tester showed
  that a kill between the write of further headers and that record still hid the blocks.
- **Fix:** the record precedes the headers. It lists the tip, each checkpoint and the end of the new headers, since a start replays every complete segment, synced or not.
  It also lists the next 256 anchors, so that a header sync or an import does not write it for each append. A start accepts the link only if its tip is listed. New
  headers must still link to the pin themselves.
- **Rejected by argument:** recording the new tip before each sync misses the replayed segments. Accepting any descendant of a recorded block would serve an abandoned
  branch after an earlier release had extended the directory without the pin.
- **Cost:** below a linked pin, one sync of the headers and one write of about 10 KB for every 256 anchors, and for each append that ends at no anchor.
- **Tests:** `blocks_below_a_linked_pin_are_served_after_a_restart_while_the_tip_is_unchanged`, `pin_stays_linked_after_a_crash_at_any_write_of_further_headers`,
  `pin_is_unlinked_after_a_kill_on_another_branch`, `appends_through_known_anchors_do_not_replace_the_record`, and the scripts `restart_below_pin_hides_confirmed_blocks.py` and
  `kill_below_pin_hides_confirmed_blocks.py`.
