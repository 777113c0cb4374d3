# One bit in the scratch file hung a rebuild

- **Found by:** a model that tested the store and disks.
- **How it showed:** The delivery failed with a checksum mismatch every second, forever.
- **Cause:** only the decoder's own reads made it fail. A delivery, a slice write or a challenge retried the same
  symbol.
- **Fix:** any job that cannot read a decoded symbol reports `DecoderFailed`, and the epoch is decoded again.
- **Cost:** that epoch is downloaded again.
- **Tests:** `decoder_fails_when_a_delivery_cannot_read_its_scratch_file`, `checks/regressions/scratch_damage_hang.py`.
