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

## The draw could repeat the seed

The script later failed in three of four runs. The next dial-back went to a random peer that was not rate-limited, which could be the seed again, and
the one after it came up to 300 s later. It now goes to the peer that was asked least recently, and eight of eight runs pass. The test is
`dial_back_goes_to_a_new_peer_before_the_seed_whose_dial_backs_have_failed`.
