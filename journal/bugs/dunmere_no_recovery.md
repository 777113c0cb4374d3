# Holders lost readiness in `dunmere.toml`

**Found by.** A model that ran the scenario in the simulator.

**Symptom.** `cistern-sim run scenarios/dunmere.toml --tick-ms 5 --max-address-count 512` gave `no_recovery` violations on some commits
and not on others. The worst holder fell 11 to 15 blocks behind during the rejoin.

**Cause.** Pieces of new bodies needed no upload slot, and a socket takes a whole piece at once. So a holder started them as fast as
clients asked, and its uplink's buffer stayed full: 23% of all segments were dropped. The traced node sent about 1 Mbit/s. Its own
requests waited behind its pieces on connections whose rate had collapsed, so a header took up to 22 s.

**Wrong guesses.** The seal's dials: the traced node was 6 blocks behind a minute before the seal. Two earlier repairs
([slow clients](slow_clients_starve_relay.md), and a deadline for overtaken requests) left a worst lag of 12.

**Fix.** Pieces pass through the slots, in [tiers](../serving-tiers.md).

**Tests.** That command, which CI runs, and `new_pieces_fill_any_uplink_with_a_short_queue`.
