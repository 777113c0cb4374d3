# One dialed liar replaced the address of a seed

- **Found by:** a model tester of liars, in release 0.3.0.
- **How it showed:** a seed's only outbound peer claimed to observe another address. The seed advertised that, against 11 honest inbound peers.
- **Cause:** outbound peers outranked all others. If none of them observed the advertised address, that also counted as a failed dial-back.
- **Fix:** both rules count [drawn peers](../drawn-peers.md).
- **Cost:** none.
- **Left:** inbound peers that cannot be dialed are never drawn, so a sole dialed liar still outranks them.
- **Tests:** `one_dialed_liar_does_not_replace_the_address_of_a_seed`, `checks/regressions/dialed_liar_replaces_address.py`.
