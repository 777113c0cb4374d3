# After `clear-fork`, a third branch with a handover was ignored

- **Found by:** a model that tested the fix of [fork_after_one_handover](fork_after_one_handover.md). No release has it.
- **How it showed:** the evidence named height 59. A third branch parted at 45, and the current validators certified it up to a handover
  at 90. From a peer it was ignored, and a POST got 400.
- **Cause:** the first certified header that the node found was below the cleared height, where it cannot be told from the abandoned branch.
- **Fix:** a batch is judged at the end of that term, and a search requests the cleared height before any lower one.
- **Cost:** one more request.
- **Tests:** `third_branch_that_hands_over_above_the_cleared_height_halts_the_node`, `checks/regressions/second_fork_with_handover.py`.
