# One dialed liar replaced the address of a seed

- **Found by:** a model tester of liars, in release 0.3.0.
- **How it showed:** a seed's only outbound peer claimed to observe another address. The seed advertised that, against 11 honest inbound peers.
- **Cause:** outbound peers outranked all others. If none of them observed the advertised address, that also counted as a failed dial-back.
- **Fix:** both rules count [drawn peers](../drawn-peers.md). Undialable peers are never drawn, so fewer than six drawn ones also
  [yield to 60% of all](../undialable-votes.md#the-advertised-address).
- **Cost:** inbound liars with 60% of its subnets can set the address of a node that has fewer than six drawn peers.
- **Left:** six dialable liars still set the address of a seed that has fewer dialable honest peers
  (`six_dialed_liars_do_not_replace_the_address_of_a_seed_with_undialable_peers`, an expected failure).
- **Tests:** `one_dialed_liar_does_not_replace_the_address_of_a_seed`, `one_dialed_liar_does_not_replace_the_address_of_a_seed_with_undialable_peers`,
  `inbound_liars_do_not_replace_the_address_that_the_outbound_peers_observe`, `checks/regressions/dialed_liar_replaces_address.py`.
