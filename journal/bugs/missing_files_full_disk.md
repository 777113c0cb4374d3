# A node with missing files did not start on a full disk

- **Found by:** a model tester, who saw it once. The case of a subdirectory appeared during the fix.
- **How it showed:** on a full ext4 volume, `node` exited 1 with `No space left on device` if `state` and `headers/tip` were both missing,
  or one of `blobs/`, `raw/` and `slices/`. Another model tester got the same with an older `state` of another slice id.
- **Cause:** without those two files the directory counted as new, and a new one must be able to write `state`. Every start had to create
  a missing subdirectory, and to correct the slice id in `state`.
- **Fix:** any file besides `format` and `identity.key` shows that the directory is not new. Such a directory also opens without a
  subdirectory. The node reports that in `local_error`, and creates it once the disk has space. A slice id that cannot be written stays in
  memory, since each start reads it from the slices.
- **Cost:** none.
- **Tests:** `directory_without_state_and_tip_opens_on_a_full_disk`, `directory_without_a_subdirectory_opens_on_a_full_disk`,
  `state_with_another_slice_id_does_not_prevent_an_open_on_a_full_disk`, `checks/regressions/state_write_blocks_start.py`.
