# A late mount moved a node to another branch without a halt

- **Found by:** a model that tested the clients and the library.
- **How it showed:** the volume held the other branch of a certified fork. The node reopened it, was ready, and continued a consumer on it.
- **Cause:** the copy of the hidden blocks only logged the conflict.
- **Fix:** the node writes the evidence to the mounted directory, and halts. Its chain is the `held` one.
- **Cost:** none.
- **Tests:** `node_halts_a_directory_that_has_replaced_its_own_and_holds_another_branch`, `checks/regressions/late_mount_crosses_fork.py`.
