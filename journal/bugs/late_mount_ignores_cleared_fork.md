# The copy after a late mount ignored cleared forks

- **Found by:** the authors, who noted it under [fork_replaces_damaged_segment](fork_replaces_damaged_segment.md).
- **How it showed:** a volume had cleared a fork and then lost its headers. The node copied the abandoned branch from the hidden directory into it.
  If instead the hidden directory had cleared the fork, the abandoned branch halted the node again after the mount.
- **Cause:** the copy compared only headers, and left the evidence behind.
- **Fix:** the node halts if the hidden directory has a block of the cleared evidence at a height whose header the volume lacks, as it does
  if the volume has that header: consumers may have received the hidden blocks. A successful copy also copies the cleared evidence.
- **Cost:** one more `clear-fork` in the first case.
- **Left:** a part of the branch [below the evidence](cleared_branch_replaces_lost_tip.md) is copied.
- **Tests:** `hidden_cleared_branch_does_not_replace_the_lost_headers_of_a_volume`, `fork_stays_cleared_on_a_volume_that_takes_over_the_chain`.
