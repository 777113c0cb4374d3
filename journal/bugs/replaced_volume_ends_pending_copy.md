# Unmounting a full volume ends the wait for a copy (open)

- **Found by:** a model that tested the fix of [pending_copy_ignores_empty_volume](pending_copy_ignores_empty_volume.md). The case is older.
- **How it showed:** a node with `--output` waited for a full volume. That was unmounted, and an empty one was mounted 8 s later. The process
  had exited 1 by then, and the new mount hid 100 confirmed blocks. A node without `--output` runs on, and copies them.
- **Cause:** after the unmount, the path names the hidden directory itself, so the copy ends. A node with an output cannot reopen its
  directory and exits. The rest is a [mount after a stop](late_mount_hides_blocks.md).
- **Left to try:** waiting on after an unmount. The process cannot tell whether another volume will follow.
- **Test:** `checks/regressions/replaced_volume_ends_pending_copy.py` fails as expected.
