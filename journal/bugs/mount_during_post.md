# A mount of `headers/` during a POST made earlier blocks unreadable

- **Found by:** a model that tested the fixes of the store.
- **How it showed:** a sole holder answered 503 for all 600 confirmed blocks.
- **Cause:** a sync wrote the tip to the empty volume before the node had noticed the mount. The volume then had the full header count
  without the segments, and the copy added only later headers.
- **Fix:** the copy also restores each segment that the mounted directory cannot read.
- **Cost:** it reads all headers of the mounted directory.
- **Tests:** `hidden_blocks_replace_the_damaged_ones_of_the_mounted_directory`, `checks/regressions/mount_during_post.py`.
