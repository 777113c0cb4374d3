# Unmounting a full volume ended the wait for a copy

- **Found by:** a model that tested the fix of [pending_copy_ignores_empty_volume](pending_copy_ignores_empty_volume.md). The case is older.
- **How it showed:** a node with `--output` waited for a full volume. That was unmounted, and an empty one was mounted 8 s later. The process
  had exited 1 by then, and the new mount hid 100 confirmed blocks. A node without `--output` runs on, and copies them.
- **Cause:** after the unmount, the path names the hidden directory itself, so the copy ended. A node with an output cannot reopen its
  directory and exited. The rest is a [mount after a stop](late_mount_hides_blocks.md). A volume of another genesis also ended the wait.
- **Fix:** while no node runs, a copy counts only if its target is another directory, and is still at the path afterwards. So the process waits
  through an unmount, also of a subdirectory, and under a volume that it cannot use. It repeats a copy that a second mount has covered.
- **Cost:** the process cannot tell whether a volume will follow. With `--output` it logs the unmount, and waits with closed ports until a mount or
  a stop. Any node waits in the same way under a volume of another genesis or of a later version, where it used to exit 1.
- **Tests:** `copy_of_hidden_blocks_stays_pending_between_an_unmount_and_the_next_mount`,
  `copy_of_hidden_blocks_stays_pending_under_a_volume_of_another_genesis`, `node_that_starts_in_the_uncovered_directory_ends_its_pending_copy`,
  `checks/regressions/replaced_volume_ends_pending_copy.py`.
