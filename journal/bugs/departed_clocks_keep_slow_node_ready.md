# The clocks of departed peers kept a slow node ready

- **Found by:** a model tester of the fix for [fast_clock_makes_seeds_unready](fast_clock_makes_seeds_unready.md), which caused it.
- **How it showed:** six undialable peers with slow clocks left, and all three seeds corrected theirs. The slow node stayed ready 120 blocks behind.
- **Cause:** the votes of the six last an hour, and overruled the small draw.
- **Fix:** a later majority of the drawn and the connected peers also disputes the clock. The first fix needed a drawn later clock, and so missed a node
  with no seeds whose correct peers had dialed it.
- **Cost:** a seed whose undialable peers have left is unready if most of the others have fast clocks.
- **Left:** a drawn peer counts for an hour after it has left, [unless a dial to it fails](../undialable-votes.md#peers-that-have-left).
- **Tests:** `inbound_peers_that_have_left_do_not_overrule_a_draw`, `inbound_peers_that_have_left_do_not_outvote_the_connected_ones`,
  `checks/regressions/departed_clocks_keep_slow_node_ready.py`.
