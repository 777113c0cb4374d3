# A false offer makes a rebuild blame its disk (open)

- **Found by:** a model that tested the [stop at the disk reserve](retention_fills_output_disk.md), which caused it.
- **How it showed:** history was unavailable, and one inbound liar offered raw bodies. A `rebuild` on a disk of 4 epochs exited 1 and
  named the reserve, with no `unavailable_height`. It had exited 3 before.
- **Cause:** `reserve_blocked_epochs` in `sync/needs.rs` trusts the offer. The node never requests it, so the liar is never exposed.
- **Not undone:** the rebuild fails either way, and outputs nothing false. Without the stop, every such joiner filled its disk.
- **Left to try:** requesting one body before the offer counts.
- **Test:** `checks/regressions/false_offer_hides_unavailable.py` fails as expected.
