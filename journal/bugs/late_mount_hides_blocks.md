# Blocks that got a 200 before a late mount stayed hidden (partly open)

- **Found by:** the authors, who listed it as a known limit.
- **How it showed:** the node reopened the mounted directory, and only reported the missing heights.
- **Cause:** it dropped its last descriptor of the hidden directory.
- **Fix:** the node keeps that descriptor, and copies the headers, raw certificates and raw bodies that the mounted
  directory lacks, each verified again, and the signatures of manifests.
  It checks the path once more when it stops. If the volume has no data directory,
  the node creates one (`empty_mount_hides_pruned_node.md`). It tells a mount from an unmount or a rename by the descriptor's link in
  `/proc/self/fd`, which only a mount leaves unchanged. The systemd unit has `RequiresMountsFor=`.
- **Cost:** the node is down during the copy. On an empty volume it gets a new identity, as its next start would.
- **Left:** blocks stay hidden if the node has stopped before the mount. They also do if it is killed before the copy ends, or if the
  volume is read-only or too small for them: the only process that can read them then has no durable storage for them. After a failed
  copy they are reported as lost. Repeating the copy once space is freed was not tried: it needs the hidden directory open in the new run.
- **Why no fix exists after a stop:** only a process that has the hidden directory open can read it.
  1. The first process sees an empty path, exactly as in a first start on a host without a volume. That start must accept blocks.
     Only `/etc/fstab` or a mount unit could announce the volume, and `RequiresMountsFor=` covers those.
  2. It can leave no record for the second process. It may write only to its data directory, which the mount hides.
  3. The second process sees the volume, exactly as in a run without the first process. Looking below a mount takes a
     non-recursive bind mount of its parent, and so `CAP_SYS_ADMIN`, which the service lacks.
- **Tests:** `blocks_of_a_hidden_directory_are_copied_unless_they_are_on_another_branch`,
  `node_that_stops_right_after_a_mount_copies_the_hidden_blocks`, and in `checks/regressions/`: `late_mount_hides_blocks.py`,
  `late_empty_mount.py`, and the expected failure `late_mount_after_stop.py`.
