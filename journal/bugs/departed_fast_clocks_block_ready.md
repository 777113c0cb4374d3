# Departed fast clocks kept a node unready

- **Found by:** a model tester of the change that [counts undialable peers](../undialable-votes.md), which caused it. No release has it.
- **How it showed:** 21 subnets connected for 0.4 s each and announced a later time. A node with 20 correct drawn peers was unready a minute later, and
  by the code for an hour.
- **Cause:** no draw overruled the median of all clocks any more, and no inbound slot limits the votes of peers that have left.
- **Fix:** if a conclusive draw confirms the local clock, a later clock is removed 30 s after its undrawn peer has left.
- **Cost:** a slow node whose correct undialable peers have all left is ready again if 16 drawn peers share its error, as before the change. Most of its peers are then wrong.
- **Left:** with no conclusive draw, such votes last the hour, as before the change. Liars that stay connected, or return every 30 s, keep their votes until
  [the draw outnumbers them](../undialable-votes.md#what-no-rule-can-do).
- **Tests:** `later_clocks_of_departed_inbound_peers_yield_only_to_a_conclusive_draw`, `checks/regressions/departed_fast_clocks_block_ready.py`.
  `connected_inbound_liars_do_not_overrule_a_unanimous_draw` shows what is left.
