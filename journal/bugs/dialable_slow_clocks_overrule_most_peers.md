# Dialable slow clocks overrule most peers (open)

- **Found by:** a model tester of readiness. Release 0.3.0 has it too.
- **How it showed:** a slow seed, cut off from the ledger, was ready 120 blocks behind beside 16 dialable slow peers and 33 undialable correct ones.
- **Cause:** a conclusive draw that confirms the local clock replaces the median of all peers, and undialable peers are never drawn.
- **Open:** no fix was tried. Without that rule, inbound liars could keep any node unready.
- **Tests:** `checks/regressions/dialable_slow_clocks_overrule_most_peers.py`, an expected failure.
