# One failed `fsync` of a pack destroyed confirmed headers

- **Found by:** a model that tested the store and disks.
- **How it showed:** a POST completed a segment, its `fsync` failed, and the kernel evicted the pages. After a retry and
  a restart, up to 255 blocks that had got a 200 were unreadable.
- **Cause:** the tip was their only durable copy. The next sync dropped the lost segment, and a later one replaced the
  tip all the same.
- **Fix:** the store keeps the open segment of the durable tip. A sync reads its completion back before it replaces the
  tip, and writes it as a partial segment if that is damaged. A partial segment is removed only after such a read, and
  is replayed if the tip is lost. A POST fails if its headers are damaged after the sync.
- **Cost:** one read of a segment for every 256 blocks.
- **Tests:** `failed_sync_of_a_pack_keeps_the_headers_of_the_previous_tip`,
  `restored_start_of_a_segment_survives_the_loss_of_the_tip`, `checks/regressions/failed_pack_sync_loss.py`.
