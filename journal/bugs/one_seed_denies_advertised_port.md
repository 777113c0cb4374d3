# One peer made a correct `--advertise` undialable

- **Found by:** a model that tested the fixes of the store.
- **How it showed:** `is_dialable` stayed false although three peers had dialed the node.
- **Cause:** the fix in `stale_advertise_is_dialable.md` asked only the node's sole outbound peer, whose dial-backs failed.
- **Fix:** after one failure, the node also asks inbound peers. A successful dial-back then counts their earlier connections as proof.
- **Failed attempt:** only asking them. A peer that is connected to the advertised address answers without a new connection, and
  the node waited for one.
- **Cost:** an inbound peer's false claim of success can hide a wrong port, as an outbound peer's can.
- **Tests:** `advertised_port_that_the_only_outbound_peer_cannot_dial_is_dialable_once_other_peers_dial_it`,
  `checks/regressions/one_seed_denies_advertised_port.py`.
