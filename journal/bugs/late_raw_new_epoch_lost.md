# A late mount of `raw/` lost the bodies of a new epoch

- **Found by:** a model that tested the clients and the library.
- **How it showed:** the node started before `raw/` was mounted, and confirmed blocks across the end of an epoch. After the mount it
  reported those of the new epoch as lost.
- **Cause:** it copied only an open log that had a counterpart on the volume, and only once an access noticed the mount.
- **Fix:** the store keeps a descriptor of each subdirectory. Once a mount hides one, all paths resolve in those descriptors, and the node
  proceeds as after a mount of the whole directory: it stops, copies what the mounted directory lacks, and starts again.
- **Rejected:** copying each open log that its path no longer has. That misses closed logs, slices and certificates.
- **Cost:** four descriptors, and four `stat` calls in each check of the directory. The node is down during the copy, and `rebuild` or a node
  with `--output` exits 1. A subdirectory on another device is not kept open, so that it can be unmounted.
- **Tests:** `files_of_a_hidden_subdirectory_are_copied_to_the_mounted_one`, `checks/regressions/late_raw_new_epoch_lost.py`.
