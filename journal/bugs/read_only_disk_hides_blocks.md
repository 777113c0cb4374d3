# Reads hung on a read-only disk

- **Found by:** a model that tested the store and disks.
- **How it showed:** after ext4 turned read-only, reads of older epochs got no answer while the node was ready.
- **Cause:** a log was always opened for writing, and the delivery retried the error without end.
- **Fix:** the open falls back to reading. A later append continues in the next generation.
- **Cost:** none.
- **Tests:** `bodies_stay_readable_on_a_file_system_that_has_turned_read_only`,
  `checks/regressions/read_only_disk_hides_blocks.py`.
