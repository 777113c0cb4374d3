# A false offer made a rebuild blame its disk

- **Found by:** a model that tested the [stop at the disk reserve](retention_fills_output_disk.md), which caused it.
- **How it showed:** history was unavailable, and one inbound liar offered raw bodies. A `rebuild` on a disk of 4 epochs exited 1 and
  named the reserve, with no `unavailable_height`. It had exited 3 before.
- **Cause:** `reserve_blocked_epochs` in `sync/needs.rs` trusted the offer. The node never requested it, so the liar was never exposed.
- **Fix:** the node requests one random body of the epoch, or one piece of a large body, and verifies it (`sync/offer_probe.rs`). It blames
  the disk only while the peer that answered is connected and offers the epoch. The body is not stored, since the node completes a partly
  raw epoch even within its reserve.
- **Cost:** one body's download, and its delay before the report.
- **Limit:** a peer that serves a fraction of the epoch's bodies passes with that probability. The disk is then too small for what it offers,
  and only a download of the whole epoch would show that some of it is withheld.
- **Tests:** `checks/regressions/false_offer_hides_unavailable.py`, `only_a_verified_offer_makes_a_joiner_report_its_disk_reserve`.
