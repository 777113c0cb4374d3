# The copy after a late mount kept the volume's damaged data

- **Found by:** a model that tested the fixes of the store.
- **How it showed:** with one flipped bit on the volume, confirmed blocks got 503 although the hidden directory had them intact.
- **Cause:** the copy skipped whatever the mounted directory listed, without reading it.
- **Fix:** it reads the headers, certificates and bodies that both have, and replaces the damaged ones.
- **Cost:** the node is down for those reads.
- **Tests:** `hidden_blocks_replace_the_damaged_ones_of_the_mounted_directory`, `checks/regressions/damaged_volume_hides_blocks.py`.
