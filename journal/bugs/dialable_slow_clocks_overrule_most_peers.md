# Dialable slow clocks overruled most peers

- **Found by:** a model tester of readiness. Release 0.3.0 has it too.
- **How it showed:** a slow seed, cut off from the ledger, was ready 120 blocks behind beside 16 dialable slow peers and 33 undialable correct ones.
- **Cause:** a conclusive draw that confirmed the local clock replaced the median of all peers, and undialable peers are never drawn. The limit of 256
  votes did the same for 129 drawn peers, and the subnets of one IPv6 allocation could evict every undrawn vote.
- **Fix:** [the median of all always counts](../undialable-votes.md#clocks), and no eviction changes it. The node draws until inbound liars are under 40%.
- **Cost:** inbound liars that outnumber all other peers of a node keep it unready during that draw, and for good if the network has no further address.
- **Tests:** `drawn_slow_clocks_do_not_overrule_more_undialable_ones`, `subnets_of_one_allocation_do_not_evict_other_clocks`, `draw_is_repeated_before_its_votes_expire`,
  `checks/regressions/dialable_slow_clocks_overrule_most_peers.py`. `draw_grows_until_it_outvotes_the_inbound_clocks` replaces
  `inbound_clocks_do_not_outvote_a_conclusive_draw`, which required this bug: a node ready by 16 clocks against 200.
