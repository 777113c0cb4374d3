# Departed slow clocks diluted a dispute

- **Found by:** a model tester of the change that [counts undialable peers](../undialable-votes.md), which caused it. No release has it.
- **How it showed:** three dialable and three undialable peers with slow clocks stopped, and all three seeds corrected theirs. The slow node stayed
  ready 120 blocks behind, in 15 of 15 samples. No peer lied.
- **Cause:** the seeds were only half of the connected and drawn clocks, and a third of all. The other votes belonged to peers that had left.
- **Fix:** over 40% of the drawn clocks also dispute together with most of the connected ones. A majority also disputes if it is one only without the
  peers whose dial has failed. [The options](../undialable-votes.md#peers-that-have-left) are in the design entry.
- **Cost:** a node that cannot dial most of its correct peers is unready if most of the others have fast clocks. Each announcement costs one more lookup.
- **An older case:** drawn peers that had left, or corrected their clocks, counted for an hour if they were 60% of the draw, because a node with a full
  outbound target never dialed them again. It now draws while most clocks of its connected peers, and of the drawn ones of the last 5 minutes, are later. The dials fail or bring new clocks, and the
  existing rules then dispute the clock. Connected liars gain one window of visits in 5 minutes, and no veto.
- **Rejected by argument:** a draw while most *connected* clocks are later. It ends when the visits outnumber the liars, and starts again when they close,
  which is a dial storm. One draw in 20 minutes would leave the wrong answer for that long.
- **Left:** those 5 minutes. A shorter time costs dials in proportion, and none would need a veto of the connected peers.
- **A test could exist,** as a second model read: the script below, with departed peers as 60% of the draw. The 5 minutes are the constant `RECENT_VOTE_AGE`, so only the time of
  one draw is unavoidable.
- **Tests:** `departed_clocks_do_not_dilute_a_dispute_by_the_connected_peers`, `drawn_peers_whose_dials_fail_do_not_outvote_the_connected_ones`,
  `checks/regressions/departed_clocks_dilute_dispute.py`.
  For the older case, `drawn_peers_that_have_left_or_corrected_their_clocks_do_not_outvote_the_connected_ones` and
  `connected_liars_cost_one_draw_in_five_minutes_and_no_readiness`. They replace an expected failure whose dials never ended: its node saw 3 later clocks
  against 12 drawn ones and nothing else, so only a veto of three liars could pass it.
