# Departed slow clocks diluted a dispute

- **Found by:** a model tester of the change that [counts undialable peers](../undialable-votes.md), which caused it. No release has it.
- **How it showed:** three dialable and three undialable peers with slow clocks stopped, and all three seeds corrected theirs. The slow node stayed
  ready 120 blocks behind, in 15 of 15 samples. No peer lied.
- **Cause:** the seeds were only half of the connected and drawn clocks, and a third of all. The other votes belonged to peers that had left.
- **Fix:** over 40% of the drawn clocks also dispute together with most of the connected ones. A majority also disputes if it is one only without the
  peers whose dial has failed. [The options](../undialable-votes.md#peers-that-have-left) are in the design entry.
- **Cost:** a node that cannot dial most of its correct peers is unready if most of the others have fast clocks. Each announcement costs one more lookup.
- **Left:** drawn peers that have left, or corrected their clocks, still count for an hour if they are 60% of the draw and the node does not dial them again.
  That is older than the change.
- **Tests:** `departed_clocks_do_not_dilute_a_dispute_by_the_connected_peers`, `drawn_peers_whose_dials_fail_do_not_outvote_the_connected_ones`,
  `checks/regressions/departed_clocks_dilute_dispute.py`. `drawn_peers_that_are_not_dialed_again_do_not_outvote_the_connected_ones` shows what is left.
