# Confirmed blocks got 404 after two faults

- **Found by:** a model that tested the store and disks.
- **How it showed:** the tip and the first frame header of the raw log were damaged.
- **Cause:** only the bodies that a scan reached showed how far the chain had gone.
- **Fix:** frames after a damaged header count too, and so do the segments in the packs. A body can imitate a frame, so
  such a frame counts only up to one segment beyond the packs.
- **Cost:** after a lost tip, the open searches the unreachable bytes.
- **Tests:** `lost_tip_is_reported_although_no_scan_reaches_the_later_bodies`,
  `lost_tip_is_reported_from_the_segments_beyond_a_damaged_one`, `checks/regressions/lost_tip_unreported.py`.
