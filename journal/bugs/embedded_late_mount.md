# An embedded node left its confirmed blocks under a late mount

- **Found by:** a model that tested the clients and the library.
- **How it showed:** `Node::wait` returned an error. After a restart, 10 of 20 confirmed blocks got 404, with no `local_error`.
- **Cause:** the fix in `late_mount_hides_blocks.md` copied them only in `cistern node`, not in the library or in `rebuild`.
- **Fix:** the node's task copies them before it ends.
- **Cost:** `Node::wait` returns only after the copy.
- **Tests:** `node_copies_its_blocks_to_a_directory_that_has_replaced_its_own`, `checks/regressions/embedded_late_mount.py`.
