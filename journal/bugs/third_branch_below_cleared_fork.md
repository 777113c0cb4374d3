# After `clear-fork`, a third branch was ignored at heights that the node could have decided

- **Found by:** a model that checked the argument in [cleared_fork_halts_again](cleared_fork_halts_again.md). No release has it.
- **How it showed:** a POST of a branch that parted at height 50 left evidence for height 59 only. A third branch that ended at 55 was ignored.
- **Cause:** the evidence named only the last differing block, although the node had received the earlier ones.
- **Fix:** its second line names the first differing block too. Headers between the two are on a new branch if their sender has another
  block there, and the node requests that one. A POST that does not include it is refused without a halt, as before.
- **Cost:** one more request to a peer with a part of the abandoned branch.
- **Tests:** `third_branch_below_the_cleared_height_halts_a_node_that_received_the_abandoned_headers_there`,
  `checks/regressions/third_branch_below_cleared_fork.py`.
