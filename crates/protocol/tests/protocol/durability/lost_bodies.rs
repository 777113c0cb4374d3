//! Raw bodies that damage has removed: the node fetches them again, or releases them on a proof.

use std::ops::Range;

use cistern_protocol::*;

use super::network::Behavior::*;
use super::network::*;
use super::visits::add_listeners;

/// Returns a node that has the slices of both epochs and no body. Only epoch 0 is marked saved.
fn create_damaged_node(lost_heights: Range<u64>, role: Role) -> Network {
    let inventory = Inventory {
        slice_epochs: create_set(0..2),
        saved_epochs: create_set(0..1),
        lost_heights: create_set(lost_heights),
        ..Inventory::default()
    };
    let mut network = Network::with_config(2, inventory, |config| config.role = role);
    network.answers_pings = true;
    network
}

#[test]
fn lost_log_is_fetched_from_a_peer_that_has_it_raw() {
    let mut network = create_damaged_node(2..4, Role::Full);
    // No peer calls the epoch unsaved.
    let connection = network.add_peer(0, Honest, None, true, false);
    let message = Message::Control(Control::RawWindow(create_set(2..4)));
    network.events.insert(network.events.len() - 1, Event::Received { connection, message });
    assert_eq!(network.run_for(3).inventory.raw_heights, create_set(2..4));
}

#[test]
fn lost_log_is_released_once_its_holders_have_proven_the_epoch() {
    for role in [Role::Full, Role::Storage] {
        let mut network = create_damaged_node(2..4, role);
        network.add_records(100..110).add_holders(0..12, Honest).run_for(4);
        assert_eq!(network.opened_epochs, [1], "{role:?}");
        assert!(network.inventory.saved_epochs.contains(&1), "{role:?}");
        assert!(network.inventory.raw_heights.is_empty(), "{role:?}");
    }
}

#[test]
fn lost_log_is_stored_again_if_its_holders_do_not_save_the_epoch() {
    let mut network = create_damaged_node(2..4, Role::Full);
    network.add_holders(0..4, Honest).run_for(60);
    assert_eq!(network.inventory.raw_heights, create_set(2..4));
    assert!(!network.inventory.saved_epochs.contains(&1));
}

#[test]
fn claims_release_no_lost_log() {
    let mut network = create_damaged_node(2..4, Role::Full);
    network.add_holders(0..12, WithholdsEpoch(1)).run_for(120);
    assert_eq!(network.inventory.lost_heights, create_set(2..4));
    assert!(network.pruned_epochs.is_empty());
}

#[test]
fn every_role_fetches_lost_unsealed_bodies() {
    for role in [Role::Storage, Role::Reader] {
        let mut network = create_damaged_node(2..3, role);
        network.stored.epochs.pop();
        network.inventory.slice_epochs = create_set(0..1);
        network.restart_node().add_records(100..110).add_raw_holders(0..1, Honest);
        assert_eq!(network.run_for(3).get_status().acting_role, role);
        assert_eq!(network.inventory.raw_heights, create_set(2..3), "{role:?}");
    }
}

#[test]
fn safe_audit_of_another_epoch_neither_releases_a_lost_log_nor_prevents_its_proof() {
    const EPOCH_COUNT: u64 = 30;
    let inventory = Inventory { slice_epochs: create_set(0..EPOCH_COUNT), ..Inventory::default() };
    let mut network = Network::new(EPOCH_COUNT, inventory);
    network.answers_pings = true;
    network.add_holders(0..12, Honest).run_for(1).protocol.request_audit(Some(0));
    assert_eq!(network.run_for(30).get_status().coverage.coverage_verdict, coverage::CoverageVerdict::Safe);
    assert_eq!(network.inventory.saved_epochs, create_set(0..1));
    network.inventory.lost_heights = create_set(40..42);
    network.publish_inventory();
    assert!(network.run_for(10).inventory.lost_heights.is_empty());
    assert_eq!(network.opened_epochs, [20]);
}

#[test]
fn lost_logs_are_fetched_only_outside_the_disk_reserve() {
    const EPOCH_COUNT: u64 = 14;
    let inventory = Inventory {
        slice_epochs: create_set(0..EPOCH_COUNT),
        lost_heights: create_set(0..EPOCH_COUNT * BLOCKS_PER_EPOCH),
        spare_epoch_count: Some(3),
        ..Inventory::default()
    };
    let mut network = Network::new(EPOCH_COUNT, inventory);
    (network.answers_pings, network.is_disk_limited) = (true, true);
    let count_bodies =
        |network: &mut Network| network.inventory.raw_heights.iter().cloned().flatten().count() as u64;
    assert_eq!(count_bodies(network.add_raw_holders(0..1, Honest).run_for(20)), 3 * BLOCKS_PER_EPOCH);
    network.inventory.spare_epoch_count = None;
    network.publish_inventory();
    assert!(network.run_for(20).inventory.lost_heights.is_empty());
}

#[test]
fn lost_log_is_rebuilt_from_holders_with_less_than_the_preferred_surplus_of_droplets() {
    let inventory = create_damaged_node(2..4, Role::Full).inventory;
    // Two holders offer 120% of the symbols.
    let mut network = Network::with_config(2, inventory, |config| config.coding.symbol_count = 20);
    network.add_holders(0..2, Honest).run_for(4);
    assert!(network.opened_epochs.contains(&1));
    assert!(network.count_droplet_requests() > 0);
}

#[test]
fn lost_log_is_rebuilt_under_a_connection_limit_from_holders_that_cannot_save_it() {
    let inventory = create_damaged_node(2..4, Role::Full).inventory;
    let mut network = Network::with_config(2, inventory, |config| config.peering.max_outbound_count = 1);
    // The connected holder offers 75% of the symbols.
    network.add_holders(0..1, Honest).add_records(100..103).run_for(4);
    assert!(network.opened_epochs.contains(&1));
}

#[test]
fn lost_bodies_are_fetched_from_peers_that_each_have_a_part() {
    // One slice and one body complete the epoch.
    for (offered_heights, slice_epochs, expected_heights) in
        [(&[3][..], 0..2, 2..4), (&[3], 0..0, 3..4), (&[2, 3], 0..0, 2..4)]
    {
        let mut network = create_damaged_node(2..4, Role::Full);
        for &height in offered_heights {
            network.add_raw_holders(0..1, Honest).edit_announcements(|announcement| {
                announcement.raw_heights = create_set(height..height + 1);
                announcement.slice_epochs = create_set(slice_epochs.clone());
            });
            network.run_for(1);
        }
        assert_eq!(network.run_for(20).inventory.raw_heights, create_set(expected_heights));
        let decoder_count = network.opened_epochs.len();
        assert_eq!(network.run_for(120).opened_epochs.len(), decoder_count, "{offered_heights:?}");
    }
}

/// The log is lost after the first audit, which would release it if that drew its epoch.
#[test]
#[should_panic(expected = "known issue: lost_logs_fill_disk_reserve")]
fn lost_log_is_released_on_a_proof_without_room_for_an_epoch() {
    let inventory =
        Inventory { slice_epochs: create_set(0..30), spare_epoch_count: Some(0), ..Inventory::default() };
    let mut network = Network::new(30, inventory);
    network.answers_pings = true;
    network.add_holders(0..12, Honest).run_for(1).protocol.request_audit(Some(0));
    network.run_for(30).inventory.lost_heights = create_set(40..42);
    network.publish_inventory();
    assert!(network.run_for(600).inventory.raw_heights.is_empty());
    assert!(network.inventory.lost_heights.is_empty(), "known issue: lost_logs_fill_disk_reserve");
}

/// Returns the dials in the eleventh minute, among 200 peers that have no slice.
fn count_late_dials(lost_heights: Range<u64>) -> u32 {
    let inventory = create_damaged_node(lost_heights, Role::Full).inventory;
    let mut network = Network::with_config(2, inventory, |config| config.coding.min_saved_slices = 80);
    (network.answers_pings, network.has_tail_on_listeners) = (true, true);
    network.add_holders(0..1, Honest);
    let dial_count = add_listeners(&mut network, 1..201, Honest).run_for(600).dial_count;
    network.run_for(60).dial_count - dial_count
}

#[test]
#[should_panic(expected = "known issue: lost_log_search_never_ends")]
fn search_for_a_log_that_no_peer_has_slows_down() {
    const MAX_DIAL_COUNT: u32 = 100;
    assert!(count_late_dials(0..0) <= MAX_DIAL_COUNT);
    let dial_count = count_late_dials(2..4);
    assert!(dial_count <= MAX_DIAL_COUNT, "known issue: lost_log_search_never_ends: {dial_count} dials");
}
