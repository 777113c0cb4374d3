//! Who counts as a named successor, and who counts in the quorum of a default drain.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use cistern_protocol::peers::{STORAGE_ROLE_FLAG, TEMPORARY_PEERS_CAPABILITY};
use cistern_protocol::*;

use super::drain::*;
use super::network::Behavior::*;
use super::network::*;
use super::reached_peers::add_advertised_peer;
use crate::common::*;

/// Returns a node with the two bodies of an epoch that no number of peers saves.
fn create_holder() -> Network {
    let mut network =
        Network::with_config(1, create_inventory(0..2), |config| config.coding.min_saved_slices = 900);
    network.answers_pings = true;
    network
}

fn add_raw_peers(network: &mut Network, count: u32, behavior: Behavior) {
    network.add_raw_holders(0..count, behavior);
}

/// Lets the node reach a peer at the address of each of `indices`.
fn reach_peers(network: &mut Network, indices: Range<u8>) {
    indices.for_each(|index| _ = add_advertised_peer(network, index, index));
    network.run_for(1);
}

#[test]
fn peers_that_do_not_answer_count_against_a_default_drain() {
    for (is_reached, dial_failure, expected) in [
        (false, None, false),
        (false, Some(DialFailure::HandshakeTimeout), false),
        (true, Some(DialFailure::Rejected), false),
        (true, Some(DialFailure::ConnectTimeout), false),
        (false, Some(DialFailure::ConnectTimeout), true),
        (false, Some(DialFailure::Rejected), true),
    ] {
        let mut network = create_holder();
        network.dial_failure = dial_failure;
        reach_peers(&mut network, 100..if is_reached { 140 } else { 100 });
        network.add_records(100..140).protocol.start_drain(Vec::new());
        add_raw_peers(&mut network, 20, Honest);
        assert_eq!(is_drained_after(&mut network, 60), expected, "{is_reached}, {dial_failure:?}");
    }
}

#[test]
fn reached_peers_stop_counting_only_once_nothing_listens_at_their_addresses() {
    for (dial_failure, expected) in [(DialFailure::HandshakeTimeout, false), (DialFailure::Rejected, true)] {
        let mut network = create_holder();
        network.dial_failure = Some(dial_failure);
        reach_peers(&mut network, 100..140);
        network.protocol.start_drain(Vec::new());
        add_raw_peers(&mut network, 20, Honest);
        network.step = Duration::from_millis(200);
        assert!(!is_drained_after(&mut network, 590));
        assert_eq!(is_drained_after(&mut network, 700), expected, "{dial_failure:?}");
    }
}

#[test]
fn drawn_peers_that_leave_without_the_data_stay_in_the_total() {
    let mut network = create_holder();
    network.protocol.start_drain(Vec::new());
    network.dial_failure = Some(DialFailure::ConnectTimeout);
    add_raw_peers(&mut network, 20, Honest);
    let connections = Vec::from_iter((100..140).map(|index| add_advertised_peer(&mut network, index, index)));
    assert!(!is_drained_after(&mut network, 5));
    network.events.extend(connections.into_iter().map(Event::Disconnected));
    assert!((0..30).all(|_| !is_drained_after(&mut network, 1)));
}

#[test]
fn default_drain_ends_beside_a_third_of_liars_and_dials_that_stay_pending() {
    for behavior in [Corrupt, Silent, WithholdsBodies] {
        let mut network = create_holder();
        network.protocol.start_drain(Vec::new());
        add_raw_peers(&mut network, 72, Honest);
        add_raw_peers(&mut network, 36, behavior);
        network.edit_announcements(|announcement| {
            announcement.tip = create_stored_state(2, Inventory::default()).tip
        });
        (network.dial_failure, network.dial_delay) =
            (Some(DialFailure::ConnectTimeout), Duration::from_secs(5));
        let is_drained = (0..30).any(|index| {
            network.add_records(5 * index..5 * index + 5).run_for(2).protocol.get_drain_status().is_drained
        });
        assert!(is_drained, "{behavior:?}: {:?}", network.protocol.get_drain_status());
    }
}

#[test]
fn storage_nodes_count_toward_the_liars_share_and_not_toward_the_majority() {
    for (full_count, expected) in [(3, false), (4, false), (5, true)] {
        let mut network = start_drain(0);
        let capabilities = TEMPORARY_PEERS_CAPABILITY | STORAGE_ROLE_FLAG;
        set_capabilities(&mut network.add_holders(0..9 - full_count, Busy).events, capabilities);
        add_raw_peers(&mut network, full_count, Late(Duration::from_millis(100)));
        network.edit_announcements(|announcement| announcement.slice_epochs.clear());
        assert_eq!(is_drained_after(&mut network, 30), expected, "{full_count}");
        let missing = network.protocol.get_drain_status().missing;
        assert_eq!(missing.iter().any(|cause| cause.contains("`storage` role")), !expected);
    }
}

#[test]
fn another_node_with_the_key_of_a_successor_does_not_pass_for_it() {
    for is_original_first in [false, true] {
        let mut network = start_drain(1);
        network.add_holders(0..1, Honest);
        let clone_events = std::mem::take(&mut network.events);
        network.add_peer(1, Honest, None, false, true);
        if let (Event::Connected { key, .. }, Event::Connected { key: clone_key, .. }) =
            (&mut network.events[0], &clone_events[0])
        {
            *key = *clone_key;
        }
        let index = if is_original_first { network.events.len() } else { 0 };
        network.events.splice(index..index, clone_events);
        assert!(!is_drained_after(&mut network, 10), "{is_original_first}");
        assert!(network.protocol.get_drain_status().missing[0].contains("lacks 2 bodies"));
    }
}

#[test]
fn status_lists_the_successors_of_the_running_drain() {
    let (mut network, address) = (start_drain(0), SocketAddr::from(([127, 1, 9, 1], 1009)));
    assert_eq!(network.protocol.get_drain_status().successors, Some(Vec::new()));
    network.protocol.start_drain(vec![vec![address]]);
    assert_eq!(network.protocol.get_drain_status().successors, Some(vec![vec![address]]));
    network.protocol.set_leaving(false);
    assert_eq!(network.protocol.get_drain_status().successors, None);
}

/// Lets a peer dial the node, which has reached its address before.
fn add_inbound_peer(network: &mut Network, index: u8, offers_raw: bool) {
    network.raw_listener = offers_raw.then_some(index);
    let first_index = network.events.len();
    add_advertised_peer(network, index, index);
    if let Event::Connected { is_outbound, .. } = &mut network.events[first_index] {
        *is_outbound = false;
    }
}

#[test]
fn dialable_peers_that_have_dialed_the_node_are_witnesses_too() {
    for (outbound_count, offers_raw) in [(20, false), (130, false), (5, true)] {
        let mut network = create_holder();
        network.dial_failure = Some(DialFailure::Rejected);
        reach_peers(&mut network, 140..240);
        network.protocol.start_drain(Vec::new());
        (140..240).for_each(|index| add_inbound_peer(&mut network, index, offers_raw));
        add_raw_peers(network.add_records(0..130), outbound_count, Honest);
        assert_eq!(is_drained_after(&mut network, 30), offers_raw, "{outbound_count}");
    }
}

#[test]
fn readback_continues_after_a_reconnect_unless_the_successor_has_restarted() {
    for (has_restarted, expected_request_count) in [(false, 1), (true, 2)] {
        let mut network = create_holder();
        network.protocol.start_drain(vec![vec![([127, 2, 7, 1], 1000).into()]]);
        network.raw_listener = Some(7);
        let connection = add_advertised_peer(&mut network, 7, 7);
        assert!(is_drained_after(&mut network, 3));
        network.events.push(Event::Disconnected(connection));
        assert!(!is_drained_after(&mut network, 3));
        // Each start signs a new record.
        add_advertised_peer(&mut network, 7, 7 + u8::from(has_restarted));
        assert!(is_drained_after(&mut network, 3));
        let requests = network.requests.iter().filter(|request| matches!(request, Request::Bodies { .. }));
        assert_eq!(requests.count(), expected_request_count);
    }
}

#[test]
fn new_draw_of_witnesses_keeps_the_connection_of_a_named_successor() {
    let mut network = super::visits::create_certificate_holder(true);
    (network.dial_failure, network.step) = (Some(DialFailure::HandshakeTimeout), Duration::from_millis(200));
    reach_peers(&mut network, 130..135);
    network.protocol.start_drain(vec![vec![([127, 2, 7, 1], 1000).into()]]);
    add_advertised_peer(&mut network, 7, 7);
    network.add_holders(10..130, Honest).edit_announcements(|announcement| announcement.slice_epochs.clear());
    assert!(network.run_for(590).get_status().peering.connected_peer_count > 110);
    network.run_for(20);
    assert_eq!(network.get_status().peering.connected_peer_count, 1);
}

#[test]
fn inbound_peers_add_no_agreement_while_addresses_remain_to_be_drawn() {
    let mut network = Network::with_config(1, create_inventory(0..2), |config| {
        (config.coding.min_saved_slices, config.peering.max_outbound_count) = (900, 16)
    });
    (network.answers_pings, network.dial_failure) = (true, Some(DialFailure::Rejected));
    reach_peers(&mut network, 160..240);
    network.protocol.start_drain(Vec::new());
    (160..240).for_each(|index| add_inbound_peer(&mut network, index, true));
    network.raw_listener = None;
    super::visits::add_listeners(&mut network, 1..160, Busy);
    assert!((0..30).all(|_| !is_drained_after(&mut network, 1)));
}
