# A POST got 200 for headers that stayed damaged

- **Found by:** a model that tested the store and disks.
- **How it showed:** after a lost tip, the ledger posted everything again. A restart found a damaged segment.
- **Cause:** the write of a segment was skipped because the pack had indexed its key.
- **Fix:** a write is skipped only if the frame reads back as the same bytes.
- **Cost:** one read for each repeated write.
- **Tests:** `append_replaces_a_damaged_segment_beyond_a_lost_tip`,
  `checks/regressions/repost_skips_damaged_segment.py`.
