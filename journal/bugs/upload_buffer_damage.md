# Valid blocks got 400 after their buffer was damaged

- **Found by:** a model that tested the store and disks.
- **How it showed:** one bit of the buffered request body was flipped.
- **Cause:** the buffer had no checksum, so its damage looked like an invalid record.
- **Fix:** a checksum is computed as the body arrives. It is compared after a failed submission, and for each manifest;
  a mismatch gives 503.
- **Cost:** one CRC of each upload, and a second read of a refused one.
- **Tests:** `damage_to_the_buffer_of_valid_blocks_is_a_local_fault`, `checks/regressions/upload_buffer_damage.py`.
