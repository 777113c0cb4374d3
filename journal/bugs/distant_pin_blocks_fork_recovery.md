# The recovery after a fork needed a pin close to the fork

- **Found by:** a model tester (attacks on the fixes for pins).
- **How it showed:** with the pin 200 blocks above the fork, each POST of the kept branch got 409, and the new node fetched nothing from the
  old ones.
- **Cause:** a POST that leaves a gap ended at its first 2 MiB, which linked to no anchor, so the node never learned the id of the last
  common block.
- **Fix:** the node follows such headers to the end of the body, and through later POSTs that continue them. Once they reach an anchor,
  their parent and checkpoints become anchors.
- **Cost:** a second pass over the prefixes of such a POST, and 40 bytes for each 256 blocks.
- **Tests:** `blocks_that_are_posted_above_a_gap_become_anchors_once_they_reach_the_pin`,
  `checks/regressions/distant_pin_blocks_fork_recovery.py`.
