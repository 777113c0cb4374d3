# A tip that was lost on a full disk was forgotten

- **Found by:** a model that tested the store and disks.
- **How it showed:** confirmed blocks got 503, and 404 after space was freed and the node restarted.
- **Cause:** the write of `blobs/lost-tip` failed and was not repeated, and a later sync replaced the damaged tip.
- **Fix:** the record stays pending, and is written before the tip is replaced.
- **Cost:** none.
- **Tests:** `lost_tip_that_was_found_on_a_full_disk_is_recorded_before_the_tip_is_replaced`,
  `checks/regressions/lost_tip_full_disk.py`.
