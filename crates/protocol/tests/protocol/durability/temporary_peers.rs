//! Peers that exit by design supply droplets, and count as no holders.

use std::time::Duration;

use cistern_protocol::peers::{
    PROBATION_TIME, PeeringMessage, TEMPORARY_PEER_FLAG, TEMPORARY_PEERS_CAPABILITY,
};
use cistern_protocol::*;

use super::network::Behavior::Honest;
use super::network::*;
use super::reached_peers::add_advertised_peer;
use crate::common::*;

#[test]
fn temporary_peers_neither_cause_nor_prevent_a_prune() {
    let mut network = Network::new(1, create_inventory(0..2));
    set_capabilities(&mut network.add_holders(10..22, Honest).events, TEMPORARY_PEER_FLAG);
    network.add_holders(0..5, Honest);
    assert_eq!(network.run_for(10).get_status().saved_height, None);
    assert_eq!(network.inventory.raw_heights, create_set(0..2));
    assert_eq!(network.add_holders(5..6, Honest).run_for(2).pruned_epochs, [0]);
}

#[test]
fn droplets_of_temporary_peers_rebuild_an_epoch_but_do_not_save_it() {
    for (capabilities, expected_saved_epochs) in
        [(TEMPORARY_PEERS_CAPABILITY, 0..1), (0, 0..0), (TEMPORARY_PEER_FLAG, 0..0)]
    {
        let mut network =
            Network::with_config(1, Inventory::default(), |config| config.coding.min_saved_slices = 2);
        set_capabilities(&mut network.add_holders(0..6, Honest).events, capabilities);
        assert_eq!(network.run_for(3).inventory.slice_epochs, create_set(0..1));
        assert_eq!(network.inventory.saved_epochs, create_set(expected_saved_epochs));
    }
}

#[test]
fn temporary_node_announces_its_slice_only_to_peers_that_support_the_flag() {
    for (is_temporary, capabilities, is_slice_expected) in
        [(false, 0, true), (true, 0, false), (true, TEMPORARY_PEERS_CAPABILITY, true)]
    {
        let mut config = create_config();
        config.peering.is_temporary = is_temporary;
        let (mut protocol, now) =
            (create_protocol(config, 1, create_inventory(0..1)), get_clocks(Duration::ZERO));
        let mut events = list_handshake_events(true);
        set_capabilities(&mut events, capabilities);
        events.into_iter().for_each(|event| protocol.handle_event(now, event));
        let (mut has_flag, mut has_slice) = (None, None);
        while let Some(action) = protocol.poll_action(now) {
            let Action::Send { message: Message::Control(control), .. } = action else { continue };
            match control {
                Control::Peering(PeeringMessage::Hello(hello)) => {
                    assert_ne!(hello.capabilities & TEMPORARY_PEERS_CAPABILITY, 0);
                    has_flag = Some(hello.capabilities & TEMPORARY_PEER_FLAG != 0);
                }
                Control::Announce(announcement) => has_slice = Some(!announcement.slice_epochs.is_empty()),
                _ => {}
            }
        }
        assert_eq!((has_flag, has_slice), (Some(is_temporary), Some(is_slice_expected)));
    }
}

#[test]
fn an_audit_counts_no_temporary_peer() {
    for (capabilities, is_saved, is_covered) in
        [(TEMPORARY_PEERS_CAPABILITY, true, true), (0, false, true), (TEMPORARY_PEER_FLAG, false, false)]
    {
        let mut network = Network::new(1, create_inventory(0..0));
        set_capabilities(&mut network.add_holders(0..5, Honest).events, capabilities);
        network.add_holders(5..10, Honest).protocol.request_audit(None);
        network.edit_announcements(|announcement| {
            announcement.tip = create_stored_state(1, Inventory::default()).tip
        });
        let status = network.run_for(19).get_status();
        assert_eq!(
            (status.saved_height.is_some(), status.coverage.coverage_alarm.is_none()),
            (is_saved, is_covered)
        );
    }
}

#[test]
fn temporary_node_serves_certificate_shards_only_to_peers_that_support_the_flag() {
    for (is_temporary, capabilities, is_refusal_expected) in
        [(false, 0, false), (true, 0, true), (true, TEMPORARY_PEERS_CAPABILITY, false)]
    {
        let mut config = create_config();
        config.peering.is_temporary = is_temporary;
        let (mut protocol, now) =
            (create_protocol(config, 1, create_inventory(0..1)), get_clocks(Duration::ZERO));
        let mut events = list_handshake_events(true);
        set_capabilities(&mut events, capabilities);
        let request = Request::CertificateShards { intervals: 0..1, sample_offset: None };
        events.push(receive_control(Control::Request { id: RequestId(1), request }));
        events.into_iter().for_each(|event| protocol.handle_event(now, event));
        let (mut is_refused, mut is_served) = (false, false);
        while let Some(action) = protocol.poll_action(now) {
            is_refused |=
                matches!(action, Action::Send { message: Message::Control(Control::Refuse { .. }), .. });
            is_served |= matches!(action, Action::Run(Job::Serve { .. }));
        }
        assert_eq!((is_refused, is_served), (is_refusal_expected, !is_refusal_expected));
    }
}

/// A node that has epoch 0 raw and the slices of 3 epochs, and 6 holders of release 0.1.0.
fn create_previous_release_network() -> (Network, Vec<ConnectionId>) {
    let mut network = Network::new(3, Inventory { slice_epochs: create_set(0..3), ..create_inventory(0..2) });
    network.answers_pings = true;
    let connections = add_previous_release_peers(&mut network);
    (network, connections)
}

fn add_previous_release_peers(network: &mut Network) -> Vec<ConnectionId> {
    let connections = Vec::from_iter((0..6).map(|slice| add_advertised_peer(network, 100 + slice, slice)));
    set_capabilities(&mut network.events, 0);
    connections
}

#[test]
fn peers_of_the_previous_release_cause_a_prune_only_once_they_outlive_a_rebuild() {
    for (slice_epochs, load, expected_epochs) in [
        (0..3, Load::default(), vec![0]),
        (0..3, Load::Syncing, vec![]),
        (0..2, Load::default(), vec![]),
        (0..1, Load::default(), vec![]),
    ] {
        let (mut network, _) = create_previous_release_network();
        network.edit_announcements(|announcement| {
            (announcement.slice_epochs, announcement.load) = (create_set(slice_epochs.clone()), load)
        });
        assert_eq!(network.run_steps(PROBATION_TIME).pruned_epochs, []);
        assert_eq!(network.run_for(5).pruned_epochs, expected_epochs, "{slice_epochs:?}, {load:?}");
    }
}

#[test]
fn probation_of_a_peer_continues_across_connections_but_not_across_its_restart() {
    for (sequence, expected_epochs) in [(0, vec![0]), (1, vec![])] {
        let (mut network, connections) = create_previous_release_network();
        network.events.extend(connections.into_iter().map(Event::Disconnected));
        network.run_steps(PROBATION_TIME);
        add_previous_release_peers(&mut network);
        for event in &mut network.events {
            if let Event::Received { message: Message::Control(Control::Peering(message)), .. } = event
                && let PeeringMessage::Hello(hello) = message
            {
                hello.record.as_mut().unwrap().sequence = sequence;
            }
        }
        assert_eq!(network.run_for(5).pruned_epochs, expected_epochs, "{sequence}");
    }
}

#[test]
fn duplicates_of_the_previous_release_count_at_once() {
    let mut network = Network::new(1, create_inventory(0..2));
    (0..8).for_each(|_| _ = network.add_peer(0, Honest, None, true, false));
    set_capabilities(&mut network.events, 0);
    assert_eq!(network.add_holders(0..9, Honest).run_for(5).pruned_epochs, []);
}

#[test]
fn an_archive_check_reports_that_it_awaits_a_probation() {
    let mut network = Network::new(3, Inventory::default());
    network.answers_pings = true;
    network.protocol.challenge_archived_epoch(0);
    add_previous_release_peers(&mut network);
    assert!(network.run_steps(PROBATION_TIME).protocol.get_challenge_progress().is_awaiting_probation);
    assert!(network.inventory.saved_epochs.is_empty());
    assert_eq!(network.run_for(5).inventory.saved_epochs, create_set(0..1));
}

#[test]
fn an_audit_marks_an_epoch_saved_once_the_probation_has_ended() {
    let mut network =
        Network::with_config(1, create_inventory(0..0), |config| config.block_interval_ms = 3_600_000);
    network.answers_pings = true;
    add_previous_release_peers(&mut network);
    assert_eq!(network.run_steps(PROBATION_TIME).get_status().saved_height, None);
    network.protocol.request_audit(None);
    assert_eq!(network.run_for(90).get_status().saved_height, Some(1));
}
