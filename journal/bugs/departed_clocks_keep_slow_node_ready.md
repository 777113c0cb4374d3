# The clocks of departed peers kept a slow node ready

- **Found by:** a model tester of the fix for [fast_clock_makes_seeds_unready](fast_clock_makes_seeds_unready.md), which caused it.
- **How it showed:** six undialable peers with slow clocks left, and all three seeds corrected theirs. The slow node stayed ready 120 blocks behind.
- **Cause:** the votes of the six last an hour, and overruled the small draw.
- **Fix:** a draw also disputes the clock if over 40% of the drawn and the connected peers are later.
- **Cost:** a seed whose undialable peers have left can be unready beside a few fast clocks.
- **Left:** if the correct peers have dialed a slow node with no seeds, departed votes still outvote them, as in 0.3.0.
- **Tests:** `inbound_peers_that_have_left_do_not_overrule_a_draw`, `checks/regressions/departed_clocks_keep_slow_node_ready.py`.
