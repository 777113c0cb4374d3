# After an outage of the ledger, all followers fell ever further behind

- **Found by:** a model that tested the system at its limits.
- **How it showed:** the ledger posted a backlog of 20 s to one node, whose uplink carries 7.6 times the chain's rate. The lag of its 50 followers
  grew from 40 to 140 blocks. In the simulator, followers with home links collapsed even without an outage.
- **Cause:** all followers asked the source for the same bodies in the same order, and kept those requests after others had the data. The source
  sent the copies side by side, so each arrived too late to be passed on, and its slots grew with their number.
- **Fix:** followers ask a single source first for what only it has, in random order, and retract waiting requests. A source with a full uplink
  sends the first copies in rounds, and full batches take a slot. [The design](../backlog-relay.md) has each part's gain, and the options that lost.
- **Cost:** one `Cancel` for each retracted request. Recipients that withhold a body delay it by up to 8 s, once, at a source whose uplink is full.
  The bodies of a backlog arrive out of order, within 16 requests.
- **Tests:** `nodes_ask_a_single_source_for_different_bodies`, `queued_request_moves_to_a_new_source_only_after_its_refusal`,
  `unproven_offer_retracts_no_request`, the four in `serve/first_copies_tests.rs`, those in `crates/sim/tests/backlog.rs`, and
  `checks/regressions/backlog_collapses_relay.py`.
