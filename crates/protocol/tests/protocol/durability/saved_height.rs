//! Which epochs audits mark as saved, and what those marks permit.

use std::time::Duration;

use cistern_protocol::coverage::CoverageVerdict;
use cistern_protocol::peers::{TEMPORARY_PEER_FLAG, TEMPORARY_PEERS_CAPABILITY};
use cistern_protocol::{ConnectionId, DialFailure, Event, Inventory, SliceChoice, Status, StreamId};

use super::network::Behavior::*;
use super::network::*;
use super::reached_peers::add_advertised_peer;
use super::visits::{add_listeners, create_raw_holder};
use crate::common::set_capabilities;

fn create_importer(epoch_count: u64) -> Network {
    let inventory = Inventory { slice_epochs: create_set(0..epoch_count), ..Inventory::default() };
    let mut network = Network::new(epoch_count, inventory);
    network.answers_pings = true;
    network
}

#[test]
fn an_audit_of_one_epoch_marks_no_other_as_saved() {
    let mut network = create_importer(4);
    network.add_holders(0..5, Honest).add_holders(5..10, WithholdsEpoch(2)).protocol.request_audit(Some(3));
    assert_eq!(network.run_for(120).get_status().saved_height, Some(2 * BLOCKS_PER_EPOCH - 1));
    assert_eq!(Vec::from_iter(network.inventory.saved_epochs), [0..2, 3..4]);
}

#[test]
fn an_estimated_epoch_is_fetched_raw_once_its_own_audit_fails() {
    let mut network = create_importer(4);
    network.add_holders(0..4, Honest).add_raw_holders(4..5, Honest).add_holders(5..10, WithholdsEpoch(2));
    network.protocol.request_audit(Some(3));
    assert_eq!(network.run_for(120).inventory.raw_heights, create_set(4..6));
}

#[test]
fn early_audits_confirm_a_short_history_and_only_estimate_a_long_one() {
    for (epoch_count, expected_audit_count) in [(16, 16), (1000, 1)] {
        let mut network = create_importer(epoch_count);
        network.add_holders(0..9, Honest).add_raw_holders(9..10, Honest);
        let audit_count = network.run_for(600).get_status().coverage.audit_count;
        assert_eq!(audit_count, expected_audit_count);
        assert!(network.inventory.raw_heights.is_empty() && network.pruned_epochs.is_empty());
        assert_eq!(network.inventory.saved_epochs.into_iter().flatten().count() as u64, audit_count);
    }
}

#[test]
fn an_audit_marks_no_epoch_that_only_copies_save_and_is_not_repeated() {
    for (encoder_count, expected_height) in [(4, None), (6, Some(BLOCKS_PER_EPOCH - 1))] {
        let mut network = create_importer(1);
        network.add_holders(0..encoder_count, Honest).add_copiers(encoder_count..10, ForgedCopy);
        let status = network.run_for(600).get_status();
        assert_eq!((status.saved_height, status.coverage.audit_count), (expected_height, 1));
    }
}

#[test]
fn saved_height_ends_before_an_epoch_that_an_audit_finds_at_risk() {
    let mut network = create_importer(3);
    network.inventory.saved_epochs = create_set(0..3);
    network.publish_inventory();
    network.add_holders(0..10, Honest).edit_announcements(|announcement| {
        if announcement.slice >= 3 {
            announcement.slice_epochs.remove(1..2);
        }
    });
    assert_eq!(network.run_for(1).get_status().saved_height, Some(3 * BLOCKS_PER_EPOCH - 1));
    network.protocol.request_audit(Some(0));
    assert_eq!(network.run_for(120).get_status().saved_height, Some(BLOCKS_PER_EPOCH - 1));
    network.add_holders(10..20, Honest).protocol.request_audit(Some(1));
    assert_eq!(network.run_for(120).get_status().saved_height, Some(3 * BLOCKS_PER_EPOCH - 1));
}

#[test]
fn saved_height_falls_within_ten_minutes_once_the_holders_have_left() {
    let mut network = create_importer(1);
    network.add_holders(0..10, Honest).protocol.request_audit(Some(0));
    assert_eq!(network.run_for(30).get_status().saved_height, Some(BLOCKS_PER_EPOCH - 1));
    network.events.extend((3..=10).map(|index| Event::Disconnected(ConnectionId(index))));
    let saved_height = network.run_for(600).get_status().saved_height;
    assert_eq!(saved_height, None);
    let status = network.add_holders(10..20, Honest).run_for(1200).get_status();
    assert_eq!((status.saved_height, status.coverage.audit_count), (Some(BLOCKS_PER_EPOCH - 1), 1));
}

/// Returns a node that has proven its only epoch among 199 holders, of which it keeps few as peers.
fn create_pruned_holder() -> Network {
    let mut network = create_raw_holder(1);
    assert_eq!(add_listeners(&mut network, 1..200, Honest).run_for(60).pruned_epochs, [0]);
    network.step = Duration::from_millis(100);
    network
}

#[test]
fn saved_height_falls_only_if_the_holders_that_remain_are_too_few() {
    for dial_failure in [DialFailure::Rejected, DialFailure::ConnectTimeout] {
        for (remaining_count, expected_height) in [(40, None), (120, Some(BLOCKS_PER_EPOCH - 1))] {
            let mut network = create_pruned_holder();
            network.dial_failure = Some(dial_failure);
            network.listeners.retain(|&index, _| index < remaining_count);
            let connections = network.behaviors.keys().skip(1);
            network.events.extend(connections.map(|&connection| Event::Disconnected(connection)));
            let status = network.run_for(600).get_status();
            let actual = (status.saved_height, status.coverage.coverage_alarm);
            assert_eq!(actual, (expected_height, None), "{dial_failure:?}, {remaining_count}");
        }
    }
}

#[test]
fn saved_height_falls_after_a_restart_among_departed_holders() {
    let mut network = create_pruned_holder();
    network.dial_failure = Some(DialFailure::Rejected);
    network.listeners.retain(|&index, _| index < 20);
    assert_eq!(network.restart_node().run_for(600).get_status().saved_height, None);
}

#[test]
fn lowered_saved_height_outlasts_a_restart_until_the_holders_answer() {
    let mut network = create_pruned_holder();
    network.dial_failure = Some(DialFailure::Rejected);
    let listeners = std::mem::take(&mut network.listeners);
    assert_eq!(network.restart_node().run_for(600).get_status().saved_height, None);
    network.listeners = listeners;
    let status = network.restart_node().add_records(1..200).run_for(1).get_status();
    assert_eq!((status.saved_height, status.coverage.coverage_alarm), (None, None));
    assert_eq!(network.run_for(600).get_status().saved_height, Some(BLOCKS_PER_EPOCH - 1));
    assert_eq!(network.restart_node().run_for(1).get_status().saved_height, Some(BLOCKS_PER_EPOCH - 1));
}

#[test]
fn node_among_stable_holders_does_not_count_them_again() {
    let mut network = create_pruned_holder();
    let dial_count = network.dial_count;
    assert!(network.run_for(600).dial_count <= dial_count + 20, "{dial_count}, {}", network.dial_count);
}

#[test]
fn provisional_slices_are_discarded_only_if_a_recent_audit_finds_their_epochs_saved() {
    for (holder_count, is_discard_expected) in [(4, false), (10, true)] {
        let inventory = Inventory {
            slice_epochs: create_set(0..1),
            saved_epochs: create_set(0..1),
            manifest_epochs: create_set(0..8),
            ..Inventory::default()
        };
        let mut network = Network::new(8, inventory);
        (network.stored.slice, network.stored.slice_draw_count, network.answers_pings) =
            (Some(0), Some(1), true);
        network.restart_node().add_holders(1..holder_count + 1, Honest).run_for(200);
        let is_redraw =
            |choice: &SliceChoice| matches!(choice, SliceChoice { slice: 1.., draw_count: Some(2) });
        assert_eq!(
            Vec::from_iter(network.slice_choices.iter().map(is_redraw)),
            vec![true; is_discard_expected.into()]
        );
    }
}

#[test]
fn audit_lowers_the_saved_height_of_an_archive_also_beyond_its_restart_without_the_files() {
    let epochs = create_set(0..1);
    let inventory =
        Inventory { archived_epochs: epochs.clone(), saved_epochs: epochs, ..create_inventory(0..2) };
    let mut network = Network::new(1, inventory);
    network.answers_pings = true;
    network.add_holders(0..2, Honest).protocol.request_audit(Some(0));
    assert_eq!(network.run_for(70).get_status().saved_height, None);
    (network.inventory.archived_epochs, network.inventory.raw_heights) = Default::default();
    let status = network.restart_node().run_for(1).get_status();
    assert_eq!((status.saved_height, status.coverage.coverage_verdict), (None, CoverageVerdict::AtRisk));
}

#[test]
fn saved_height_falls_after_a_loss_that_spares_the_dialed_holders() {
    for dial_failure in [DialFailure::Rejected, DialFailure::ConnectTimeout] {
        let mut network = create_pruned_holder();
        // The open connections stay, and each dial fails after the transport's timeout.
        (network.dial_failure, network.dial_delay) = (Some(dial_failure), Duration::from_secs(5));
        network.listeners.clear();
        assert_eq!(network.run_for(600).get_status().saved_height, None, "{dial_failure:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: saved_height_outlives_holders")]
fn saved_height_falls_after_a_loss_of_a_tenth_that_leaves_too_few_holders() {
    let mut network = create_raw_holder(1);
    assert_eq!(add_listeners(&mut network, 1..84, Honest).run_for(60).pruned_epochs, [0]);
    (network.step, network.dial_failure) = (Duration::from_millis(100), Some(DialFailure::Rejected));
    network.listeners.retain(|&index, _| index < 76);
    let saved_height = network.run_for(600).get_status().saved_height;
    assert_eq!(saved_height, None, "known issue: saved_height_outlives_holders");
}

#[test]
fn saved_height_falls_while_a_client_repeats_its_read() {
    let mut network = create_pruned_holder();
    network.dial_failure = Some(DialFailure::Rejected);
    network.listeners.clear();
    network
        .events
        .extend(network.behaviors.keys().skip(1).map(|&connection| Event::Disconnected(connection)));
    for stream in (1..=120).map(StreamId) {
        network.events.push(Event::StreamOpened { stream, heights: 0..BLOCKS_PER_EPOCH });
        network.run_for(4).events.push(Event::StreamClosed(stream));
        network.run_for(1);
    }
    assert_eq!(network.get_status().saved_height, None);
}

#[test]
fn saved_height_stays_if_a_fetch_leaves_no_socket_for_a_recount_or_an_audit() {
    const DELAYED: Behavior = Late(Duration::from_millis(500));
    let mut network = Network::with_config(1, create_inventory(0..BLOCKS_PER_EPOCH), |config| {
        (config.coding.min_saved_slices, config.peering.max_outbound_count) = (150, 32)
    });
    network.answers_pings = true;
    network.add_holders(0..1, Honest);
    assert_eq!(add_listeners(&mut network, 1..200, Honest).run_for(60).pruned_epochs, [0]);
    // Each fetch makes progress, so it replaces no peer.
    network.listeners.values_mut().for_each(|(_, behavior)| *behavior = DELAYED);
    network.behaviors.insert(ConnectionId(1), DELAYED);
    network
        .events
        .extend(network.behaviors.keys().skip(1).map(|&connection| Event::Disconnected(connection)));
    network.step = Duration::from_millis(100);
    for stream in (1..=600).map(StreamId) {
        if stream == StreamId(10) {
            network.protocol.request_audit(Some(0));
        }
        network.events.push(Event::StreamOpened { stream, heights: 0..BLOCKS_PER_EPOCH });
        assert_eq!(network.run_for(1).get_status().saved_height, Some(BLOCKS_PER_EPOCH - 1), "{stream:?}");
        network.events.push(Event::StreamClosed(stream));
    }
}

#[test]
fn audit_of_an_epoch_that_few_holders_have_does_not_condemn_the_others() {
    for (holder_count, expected_height) in [(10, Some(BLOCKS_PER_EPOCH - 1)), (4, None)] {
        let inventory = Inventory {
            slice_epochs: create_set(0..2),
            saved_epochs: create_set(0..1),
            ..create_inventory(BLOCKS_PER_EPOCH..2 * BLOCKS_PER_EPOCH)
        };
        let mut network = Network::new(2, inventory);
        network.answers_pings = true;
        network.add_holders(0..holder_count, Honest).edit_announcements(|announcement| {
            if announcement.slice > 0 {
                announcement.slice_epochs.remove(1..2);
            }
        });
        network.protocol.request_audit(Some(1));
        let Status { saved_height, coverage, .. } = network.run_for(90).get_status();
        assert_eq!((coverage.audit_count, saved_height), (1, expected_height));
        assert_eq!(
            coverage.coverage_alarm.is_some(),
            expected_height.is_none(),
            "{:?}",
            coverage.coverage_alarm
        );
    }
}

#[test]
fn saved_height_falls_on_a_node_that_restarts_before_each_recount() {
    let mut network = create_pruned_holder();
    network.dial_failure = Some(DialFailure::Rejected);
    network.listeners.retain(|&index, _| index < 20);
    (0..5).for_each(|_| _ = network.restart_node().run_for(120));
    assert_eq!(network.get_status().saved_height, None);
}

#[test]
fn saved_height_falls_once_inbound_holders_have_begun_to_leave() {
    for (flag, expected_height) in [(0, Some(BLOCKS_PER_EPOCH - 1)), (TEMPORARY_PEER_FLAG, None)] {
        let mut network = create_importer(1);
        network.add_holders(0..3, Honest);
        let connect_holders = |network: &mut Network, is_outbound: bool, flag: u64| {
            let connections =
                Vec::from_iter((3..10).map(|slice| add_advertised_peer(network, 100 + slice, slice)));
            for event in &mut network.events {
                if let Event::Connected { is_outbound: direction, .. } = event {
                    *direction = is_outbound;
                }
            }
            set_capabilities(&mut network.events, TEMPORARY_PEERS_CAPABILITY | flag);
            network.run_for(30);
            connections
        };
        connect_holders(&mut network, true, 0);
        network.protocol.request_audit(Some(0));
        assert_eq!(network.run_for(30).get_status().saved_height, Some(BLOCKS_PER_EPOCH - 1));
        let connections = connect_holders(&mut network, false, 0);
        network.events.extend(connections.into_iter().map(Event::Disconnected));
        connect_holders(&mut network, false, flag);
        assert_eq!(network.run_for(570).get_status().saved_height, expected_height, "flag {flag}");
    }
}

#[test]
fn risk_of_raw_epochs_outlasts_a_restart_until_they_are_pruned() {
    let mut network = Network::new(1, create_inventory(0..2));
    network.answers_pings = true;
    network.add_holders(0..2, Honest).protocol.request_audit(Some(0));
    assert_eq!(network.run_for(70).get_status().coverage.coverage_verdict, CoverageVerdict::AtRisk);
    let coverage = network.restart_node().run_for(1).get_status().coverage;
    assert_eq!((coverage.coverage_verdict, coverage.coverage_alarm), (CoverageVerdict::AtRisk, None));
    let coverage = network.add_holders(2..12, Honest).run_for(30).get_status().coverage;
    assert_eq!(network.pruned_epochs, [0]);
    assert_eq!((coverage.coverage_verdict, coverage.coverage_alarm), (CoverageVerdict::NotChecked, None));
}
