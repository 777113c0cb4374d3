# After `clear-fork`, a node adopted the abandoned branch

- **Found by:** a model that tested the operator's tools.
- **How it showed:** a follower halted, and was killed while it served the evidence. After `clear-fork` it met a peer of the
  abandoned branch, became ready, and returned the block that its evidence marks `received`.
- **Cause:** the halt made the evidence durable, but not the held headers. Cleared evidence was consulted only on a conflict.
- **Fix:** the halt syncs the headers. Headers that contain an abandoned block are refused also above the stored tip.
- **Cost:** one listing of the data directory for each batch of headers. If the held headers are lost in another way, the
  abandoned branch's blocks below the recorded one are not recognized.
- **Tests:** `held_headers_are_durable_at_a_halt`, `cleared_branch_does_not_replace_lost_headers`,
  `checks/regressions/halt_forgets_held_chain.py`.
