# `feed` took a node behind its pin for empty

- **Found by:** a model tester (clients, leads, operator's tools and long histories).
- **How it showed:** it exited beside a pruned source, and otherwise posted all history again (`feed_behind_pin_reposts_history.py`). Each
  failure of the source sent it back to the first block of a new node (`pinned_feed_restarts.py`).
- **Cause:** it started from `held_height`, which such a node withholds, and read the status again after any failure.
- **Fix:** it posts the block at `anchor_height`, whose 409 names the first height that the node needs, staged headers included. A failure
  of the source keeps the position.
- **Cost:** one block, and up to 255 commits, at each start beside such a node.
- **Tests:** `feed_continues_at_the_tip_of_a_node_behind_its_pin`, `checks/regressions/feed_behind_pin_exits.py` and those two scripts.
