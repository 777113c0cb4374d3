# A repair left the damage in the backup for appends

- **Found by:** a model that read the [sector backups](torn_sector_loses_confirmed_blocks.md). No release has them.
- **How it showed:** on the emulated disk, a bit flipped in the first frame header of a log, a sync followed, and the scrub repaired the header. A power loss that
  destroyed the first sector during the next append then lost confirmed bodies.
- **Cause:** the sync had copied the damaged sector, and the next append reused that backup. An open applies no backup whose frames are invalid.
- **Fix:** after a repair of the file that it appends to, a log writes the backup again before its next write.
- **Cost:** at most one more `fsync` for each repair.
- **Test:** `repaired_sector_survives_its_destruction_by_a_later_append`.
