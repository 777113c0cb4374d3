//! Correct samples that no longer count toward a proof.

use std::time::Duration;

use cistern_protocol::peers::{TEMPORARY_PEER_FLAG, TEMPORARY_PEERS_CAPABILITY};
use cistern_protocol::*;

use super::network::Behavior::*;
use super::network::*;
use super::reached_peers::add_advertised_peer;
use crate::common::*;

/// Returns a node whose challenge lacks one holder. The keys 101 to 105 are confirmed, and have disconnected.
fn create_incomplete_challenge() -> Network {
    let mut network = Network::new(1, create_inventory(0..2));
    let connections =
        Vec::from_iter((1..6).map(|slice| add_advertised_peer(&mut network, 100 + slice, slice)));
    network.add_holders(6..7, Silent).run_for(4);
    network.events.extend(connections.into_iter().map(Event::Disconnected));
    assert_eq!(network.run_for(1).pruned_epochs, []);
    network
}

#[test]
fn drain_accepts_no_sample_from_before_its_start() {
    let mut network = create_incomplete_challenge();
    network.protocol.start_drain(Vec::new());
    assert_eq!(network.add_holders(7..8, Honest).run_for(5).pruned_epochs, []);
    assert!(!network.protocol.get_drain_status().is_drained);
    assert_eq!(network.add_holders(8..13, Honest).run_for(5).pruned_epochs, [0]);
}

#[test]
fn sample_is_discarded_when_its_sender_reconnects_as_no_holder_of_that_slice() {
    for (flag, join_state, slice, is_prune_expected) in [
        (0, JoinState::default(), 1, true),
        (TEMPORARY_PEER_FLAG, JoinState::default(), 1, false),
        (0, JoinState::Provisional, 1, false),
        (0, JoinState::default(), 20, false),
    ] {
        let mut network = create_incomplete_challenge();
        let connection = add_advertised_peer(&mut network, 101, slice);
        network.behaviors.insert(connection, Silent);
        set_capabilities(&mut network.events, TEMPORARY_PEERS_CAPABILITY | flag);
        network.edit_announcements(|announcement| announcement.join_state = join_state);
        network.run_for(1).events.push(Event::Disconnected(connection));
        let is_pruned = network.add_holders(7..8, Honest).run_for(5).pruned_epochs == [0];
        assert_eq!(is_pruned, is_prune_expected, "flag {flag}, {join_state:?}, slice {slice}");
    }
}

#[test]
fn check_that_ends_after_the_maximum_challenge_duration_proves_nothing() {
    for (check_delay_s, is_prune_expected) in [(500, true), (700, false)] {
        let mut network = Network::new(1, create_inventory(0..2));
        network.check_delay = Duration::from_secs(check_delay_s);
        network.add_holders(0..6, Honest).run_for(check_delay_s + 10);
        assert_eq!(network.pruned_epochs == [0], is_prune_expected, "{check_delay_s} s");
    }
}
