# A power loss during a replacement zeroed the tip

- **Found by:** a model that checked a client record through power losses. Release 0.3.0 has it too.
- **How it showed:** on ext4 with `data=writeback,discard`, the power failed between the rename of `headers/tip.tmp` and the sync of its directory. The tip then
  failed its checksum, and up to 255 confirmed blocks got 503. It took 77 random power losses to see it once.
- **Cause:** the rename freed the old file's blocks. In that mode ext4 can discard them before it commits the rename, so the replay restores a file of zeros.
  Every replaced file had that window.
- **Fix:** a replaced file stays open until its directory is synced, so its blocks are freed only after the commit.
- **Cost:** one more `open` for each replacement.
- **Tests:** `replaced_file_stays_open_until_its_directory_is_synced`, `checks/regressions/writeback_rename_destroys_tip.py`.
