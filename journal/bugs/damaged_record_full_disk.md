# A damaged small file on a full disk prevented every start

- **Found by:** a model that tested the store and disks.
- **How it showed:** With one bit of `format`, `state` or `identity.key` flipped, the node exited 1.
- **Cause:** the open had to write the replacement.
- **Fix:** in an existing directory, that write may fail for lack of space. The next start tries again.
- **Cost:** until then, a node with a damaged `identity.key` draws a key at each start.
- **Tests:** `damaged_record_does_not_prevent_an_open_on_a_full_disk`, `checks/regressions/damaged_record_full_disk.py`.
