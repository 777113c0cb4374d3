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
- **Fix for a copy that fails:** the node used to close the hidden directory after one attempt, and it exited if the volume was
  full or read-only. The process now keeps the descriptor for the next node at that path, and repeats the copy at each start and
  stop of a node. A running node stops for it once a probe shows that the volume is writable and has gained space. A repeated copy skips the
  epochs that were saved meanwhile, since those would take the space that their prune has freed. `cistern node` waits instead of
  exiting if it cannot open the volume or has `--output`, and exits 1 if it is stopped before the copy is complete.
- **Cost of that:** each retry restarts the node, so its delay doubles, from 2 s. The hidden file system cannot be unmounted meanwhile.
- **Rejected:** copying beside the running node, whose chain worker would race with the copy for the tip and for the check of a fork.
  Staying down until the copy succeeds, which would also stop the pruning that frees space.
- **Fix for a stop before the mount, if `/etc/fstab` lists the volume:** no data directory is created at or below its mount point while that is
  not mounted and contains no file. An existing directory still opens. The cost is that an obsolete entry must be removed first.
- **Left:** with any other volume, blocks stay hidden if the node has stopped before the mount. They also do if its process ends before the volume
  can take them: the only process that can read them then has no durable storage for them. They are reported as lost, unless the
  volume cannot take that record either.
- **Why no fix exists after a stop:** only a process that has the hidden directory open can read it.
  1. The first process sees an empty path, exactly as in a first start on a host without a volume. That start must accept blocks.
     Only `/etc/fstab` or a mount unit can announce the volume, and `RequiresMountsFor=` covers both.
  2. It can leave no record for the second process. It may write only to its data directory, which the mount hides.
  3. The second process sees the volume, exactly as in a run without the first process. Looking below a mount takes a
     non-recursive bind mount of its parent, and so `CAP_SYS_ADMIN`, which the service lacks. The kernel also refused that bind mount
     in a new user namespace.
- **Failed attempt after a stop:** at each start, the node looked below the mounts on its path with `open_tree`, and copied the directory that it found.
  `late_mount_after_stop.py` then passed as root. Without `CAP_SYS_ADMIN`, as under the systemd unit, the call failed with `EPERM` and the blocks got 404.
  The hidden directory also stays for good: one on another branch halted the node again after each of three `clear-fork` commands, where it
  otherwise runs. A record of finished copies would end that, but not help the service. The attempt was undone.
- **A second model** failed to refute that for an unprivileged node. A test can exist, as that attempt shows; `late_mount_after_stop.py` now asserts only that reads get 503 until
  a peer has supplied the blocks.
- **Tests:** `blocks_of_a_hidden_directory_are_copied_unless_they_are_on_another_branch`,
  `node_that_stops_right_after_a_mount_copies_the_hidden_blocks`, `next_node_repeats_a_failed_copy_of_hidden_blocks`,
  `running_node_repeats_a_failed_copy_of_hidden_blocks_once_the_volume_takes_them`,
  `stopping_node_repeats_a_failed_copy_of_hidden_blocks_and_exits_1_if_that_fails`,
  `node_with_hidden_blocks_waits_for_a_volume_that_it_cannot_open`, `repeated_copy_skips_the_epochs_that_were_pruned_since_the_first`,
  `only_an_empty_mount_point_without_its_volume_is_found`,
  and in `checks/regressions/`: `late_mount_hides_blocks.py`, `late_mount_copy_retry.py`,
  `late_empty_mount.py`, `late_mount_listed_in_fstab.py`, and `late_mount_after_stop.py`.

## The gaps of the `fstab` guard

The guard read `/proc/self/mounts`, where a bind mount of a directory onto itself looks like a volume. systemd creates one for
`ReadWritePaths=`, so the documented unit defeated the guard. It now reads `mountinfo`, and ignores a mount whose device and root
are what an outer mount has at that path anyway. Comparing `st_dev` with the parent directory's would be shorter, but would
refuse a true bind mount from the same file system.

It also followed getmntent(3), with four escapes and lossy UTF-8. libmount decodes any three octal digits, splits only at spaces
and tabs, keeps bytes, and drops a line without a type or with a fifth or sixth field that is no number. The parser now does
the same. Running `findmnt` or linking libmount would be exact by construction, but adds a subprocess or a C library to every
program that embeds a node.

A directory that is covered while its node is stopped is now a replaced disk, and a documented limit. See [the superblock](../superblock.md).
