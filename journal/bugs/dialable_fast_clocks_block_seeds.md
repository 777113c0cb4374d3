# Dialable fast clocks kept the seeds unready

- **Found by:** a model tester of the fix for [dialed_liars_block_ready](dialed_liars_block_ready.md), which caused it.
- **How it showed:** 20 dialable nodes with fast clocks kept both seeds unready beside 39 undialable correct ones.
- **Cause:** the draw has every dialable peer and no other, so 20 of 21 was conclusive.
- **Fix:** [a draw of any size](../undialable-votes.md#clocks) disputes a clock only if over 40% of all clocks are later too.
- **Cost:** a confirmed slow clock stays so while 60% of the node's peers share its error. The guarantee excludes that case, and the node draws further peers meanwhile.
- **Left:** if so many undialable peers leave a seed that the fast clocks are half of its peers, it is unready. The script's seeds kept 26 to 39 of the 39.
- **Tests:** `third_of_fast_clocks_disputes_nothing_although_all_are_drawn`, `checks/regressions/dialable_fast_clocks_block_seeds.py`.
  `draw_overrules_peers_that_cannot_be_dialed_only_with_over_40_percent_of_all_clocks` replaces `only_a_conclusive_draw_overrules_peers_that_cannot_be_dialed`,
  which required this bug: a veto by 16 of 76 subnets.
