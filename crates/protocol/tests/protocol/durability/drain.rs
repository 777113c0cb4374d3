//! When a leaving node can be retired, and what its successors fetch.

use std::time::Duration;

use cistern_code::certificates::{HeightMask, IntervalSummary};
use cistern_ledger::CertificateSchedule;
use cistern_protocol::peers::{DRAIN_CAPABILITY, TEMPORARY_PEER_FLAG, TEMPORARY_PEERS_CAPABILITY};
use cistern_protocol::*;

use super::network::Behavior::*;
use super::network::*;
use super::reached_peers::add_advertised_peer;
use crate::common::*;

pub const LEAVING_CAPABILITIES: u64 = TEMPORARY_PEERS_CAPABILITY | TEMPORARY_PEER_FLAG | DRAIN_CAPABILITY;

/// Returns a leaving node with one raw epoch, which has named its first `successor_count` peers.
pub fn start_drain(successor_count: u8) -> Network {
    start_drain_with_inventory(successor_count, create_inventory(0..2))
}

pub fn start_drain_with_inventory(successor_count: u8, inventory: Inventory) -> Network {
    let mut network = Network::with_config(1, inventory, |config| {
        config.certificate_schedule = CertificateSchedule::from_interval(1).ok()
    });
    // A rebuild would else draw another id.
    network.stored.slice = Some(network.get_status().slice_id);
    network.restart_node();
    (network.answers_pings, network.dial_failure) = (true, Some(DialFailure::Rejected));
    let addresses =
        (1..=successor_count).map(|index| vec![([127, 1, index, 1], 1000 + u16::from(index)).into()]);
    network.add_records(10..11).protocol.start_drain(addresses.collect());
    network
}

pub fn is_drained_after(network: &mut Network, duration_s: u64) -> bool {
    network.edit_announcements(|announcement| {
        announcement.tip = create_stored_state(2, Inventory::default()).tip
    });
    network.run_for(duration_s).protocol.get_drain_status().is_drained
}

#[test]
fn raw_holder_is_never_drained_while_its_successor_lacks_the_bodies() {
    let mut network = start_drain(1);
    assert!(!is_drained_after(network.add_holders(0..1, Honest), 900));
    assert!(network.protocol.get_drain_status().missing[0].contains("lacks 2 bodies"));
}

#[test]
fn every_named_successor_must_send_the_bodies_back() {
    for behavior in [Honest, Corrupt, Busy, Silent, WithholdsBodies] {
        let mut network = start_drain(2);
        network.add_raw_holders(0..1, Honest).add_raw_holders(1..2, behavior);
        assert_eq!(is_drained_after(&mut network, 200), behavior == Honest, "{behavior:?}");
    }
}

#[test]
fn leaving_peer_and_peer_of_the_first_release_are_no_successors() {
    for (successor_count, capabilities) in [(0, LEAVING_CAPABILITIES), (1, LEAVING_CAPABILITIES), (1, 0)] {
        let mut network = start_drain(successor_count);
        set_capabilities(&mut network.add_raw_holders(0..1, Honest).events, capabilities);
        assert!(!is_drained_after(&mut network, 30));
    }
}

#[test]
fn successor_counts_only_while_it_is_connected() {
    let mut network = start_drain(1);
    assert!(is_drained_after(network.add_raw_holders(0..1, Honest), 3));
    network.events.push(Event::Disconnected(ConnectionId(1)));
    assert!(!is_drained_after(&mut network, 1));
}

#[test]
fn without_a_named_successor_most_peers_must_pass() {
    // One further peer is known, and rejects dials.
    for (honest_count, peer_count, expected) in
        [(1, 1, false), (1, 3, false), (2, 3, false), (2, 2, true), (3, 4, true)]
    {
        let mut network = start_drain(0);
        network
            .add_raw_holders(0..honest_count, Honest)
            .add_raw_holders(honest_count..peer_count, WithholdsBodies);
        assert_eq!(is_drained_after(&mut network, 30), expected, "{honest_count} of {peer_count}");
    }
}

#[test]
fn absent_peers_prevent_a_default_drain_unless_they_have_declared_that_they_leave() {
    const LEAVING_FLAGS: u64 = DRAIN_CAPABILITY | TEMPORARY_PEER_FLAG;
    // Each of the flags is that of one connection, after which the node may restart.
    for (connection_flags, is_drain_expected) in
        [(&[0][..], false), (&[0, LEAVING_FLAGS], true), (&[LEAVING_FLAGS, 0], false)]
    {
        for has_restart in [false, true] {
            let mut network = Network::new(1, create_inventory(0..2));
            (network.answers_pings, network.dial_failure) = (true, Some(DialFailure::Rejected));
            for flags in connection_flags {
                let connections =
                    Vec::from_iter((100..104).map(|index| add_advertised_peer(&mut network, index, index)));
                set_capabilities(&mut network.events, TEMPORARY_PEERS_CAPABILITY | flags);
                network.run_for(1).events.extend(connections.into_iter().map(Event::Disconnected));
                network.run_for(1);
            }
            if has_restart {
                network.restart_node();
            }
            network.protocol.start_drain(Vec::new());
            // It answers the node's query for addresses.
            network.add_records(200..200).listeners.insert(200, (200, Honest));
            let is_drained = is_drained_after(network.add_raw_holders(0..3, Honest), 30);
            assert_eq!(is_drained, is_drain_expected, "{connection_flags:?}, {has_restart}");
        }
    }
}

#[test]
fn new_proof_replaces_the_handover_but_false_claims_do_not() {
    for behavior in [Honest, Busy] {
        let mut network = start_drain(1);
        network.add_holders(0..4, Honest).add_holders(4..7, behavior);
        assert_eq!(is_drained_after(&mut network, 100), behavior == Honest);
    }
}

/// Returns a leaving node that has only the slice of its unsaved epoch.
fn start_importer_drain(successor_count: u8) -> Network {
    start_drain_with_inventory(successor_count, create_inventory(0..0))
}

#[test]
fn slice_of_an_unsaved_epoch_must_be_sent_back_by_a_named_successor_with_its_id() {
    for (successor_count, id_offset, behavior, expected) in [
        (1, 0, Honest, true),
        (1, 0, Corrupt, false),
        (1, 0, WithholdsEpoch(0), false),
        (1, 1, Honest, false),
        (0, 0, Honest, false),
    ] {
        let mut network = start_importer_drain(successor_count);
        let slice = network.get_status().slice_id ^ id_offset;
        let is_drained = is_drained_after(network.add_holders(slice..slice + 1, behavior), 200);
        assert_eq!(is_drained, expected, "{successor_count} successors, id offset {id_offset}, {behavior:?}");
    }
}

#[test]
fn slice_needs_no_successor_once_an_audit_finds_its_epoch_saved() {
    for behavior in [Honest, Busy] {
        let mut network = start_importer_drain(0);
        network.add_holders(100..104, Honest).add_holders(104..112, behavior);
        assert_eq!(is_drained_after(&mut network, 30), behavior == Honest, "{behavior:?}");
    }
}

#[test]
fn node_serves_nothing_during_the_challenge() {
    let mut network = start_drain(1);
    network.add_raw_holders(0..1, Late(Duration::from_millis(1200))).add_holders(1..2, Honest);
    for (duration_s, expected) in [(1, false), (20, true)] {
        assert_eq!(is_drained_after(&mut network, duration_s), expected);
        let (now, request) = (get_clocks(network.elapsed), Request::Bodies { heights: 0..2 });
        let message = Message::Control(Control::Request { id: RequestId(duration_s), request });
        network.protocol.handle_event(now, Event::Received { connection: ConnectionId(2), message });
        let mut actions = std::iter::from_fn(|| network.protocol.poll_action(now));
        assert_eq!(actions.any(|action| matches!(action, Action::Run(Job::Serve { .. }))), expected);
    }
}

#[test]
fn successor_must_send_the_raw_certificates_back() {
    for (behavior, has_schedule) in [(Honest, true), (Corrupt, true), (Honest, false), (Corrupt, false)] {
        let mut network = Network::with_config(1, create_inventory(0..0), |config| {
            config.certificate_schedule = CertificateSchedule::from_interval(1).ok().filter(|_| has_schedule)
        });
        network.protocol.start_drain(vec![vec![([127, 1, 1, 1], 1001).into()]]);
        let heights = HeightMask::from_iter([1]);
        let summary = IntervalSummary { raw_heights: heights, ..IntervalSummary::default() };
        network
            .events
            .push(Event::Outcome(Outcome::Certificate(CertificateOutcome::Changed(vec![(0, summary)]))));
        // The successor has another slice id. The audit that releases the node's slice does not sample it.
        network
            .add_holders(0..1, behavior)
            .edit_announcements(|announcement| announcement.slice_epochs.clear());
        assert_eq!(
            is_drained_after(network.add_holders(100..112, Honest), 20),
            behavior == Honest,
            "{has_schedule}"
        );
        assert!(network.requests.contains(&Request::Certificates { interval: 0, heights }));
    }
}

#[test]
fn successor_fetches_an_epoch_that_it_once_found_saved_if_the_network_has_shrunk() {
    for (capabilities, expected_heights) in [(TEMPORARY_PEERS_CAPABILITY, 0..0), (LEAVING_CAPABILITIES, 0..2)]
    {
        let mut network =
            Network::new(1, Inventory { saved_epochs: create_set(0..1), ..create_inventory(0..0) });
        (network.answers_pings, network.dial_failure) = (true, Some(DialFailure::Rejected));
        set_capabilities(&mut network.add_records(10..11).add_raw_holders(0..1, Honest).events, capabilities);
        assert_eq!(
            network.add_holders(1..4, Honest).run_for(15).inventory.raw_heights,
            create_set(expected_heights)
        );
    }
}

#[test]
fn successor_announces_fetched_bodies_to_the_leaving_peer_that_has_them() {
    let mut network = Network::new(1, create_inventory(0..1));
    set_capabilities(&mut network.add_raw_holders(0..1, Silent).events, LEAVING_CAPABILITIES);
    network.edit_announcements(|announcement| {
        announcement.tip = create_stored_state(2, Inventory::default()).tip
    });
    network.answers_pings = true;
    network.run_for(1).inventory.raw_heights = create_set(0..2);
    network.publish_inventory();
    assert_eq!(network.run_for(11).last_announcement.raw_heights, create_set(0..2));
}

#[test]
fn only_peer_of_a_default_drain_must_send_every_body_back() {
    const END_HEIGHT: u64 = 50 * BLOCKS_PER_EPOCH;
    for (peer_count, expected) in [(1, true), (3, false)] {
        let inventory = Inventory { slice_epochs: create_set(0..50), ..create_inventory(0..END_HEIGHT) };
        let mut network = Network::new(50, inventory);
        network.answers_pings = true;
        // Peers then answer queries, with no record.
        network.listeners.insert(1, (1, Honest));
        network.protocol.start_drain(Vec::new());
        let tip = network.stored.tip;
        network
            .add_raw_holders(0..peer_count, Honest)
            .edit_announcements(|announcement| announcement.tip = tip);
        let status = network.run_for(60).protocol.get_drain_status();
        assert!(status.is_drained, "{peer_count} peers: {status:?}");
        assert_eq!(network.requests.contains(&Request::Bodies { heights: 0..END_HEIGHT }), expected);
    }
}
