# Blocks that got a 200 before a late mount stayed hidden

- **Found by:** the authors, who listed it as a known limit.
- **How it showed:** the node reopened the mounted directory, and only reported the missing heights.
- **Cause:** it dropped its last descriptor of the hidden directory.
- **Fix:** `node` keeps that descriptor, and copies the headers, raw certificates and raw bodies that the mounted
  directory lacks, each verified again. The systemd unit has `RequiresMountsFor=`.
- **Cost:** the node is down during the copy. Blocks stay hidden if it stops before it sees the mount, or if the mounted
  volume has no data directory.
- **Tests:** `blocks_of_a_hidden_directory_are_copied_unless_they_are_on_another_branch`,
  `checks/regressions/late_mount_hides_blocks.py`.
