//! The newest epochs, which a node keeps raw within the storage cap.

use std::ops::Range;

use cistern_protocol::peers::{RAW_WINDOW_CAPABILITY, TEMPORARY_PEERS_CAPABILITY};
use cistern_protocol::*;

use super::network::Behavior::*;
use super::network::*;
use crate::common::set_capabilities;

const EPOCH_COUNT: u64 = 100;
const EPOCH_BYTES: u64 = 16 * SYMBOL_BYTES;

fn get_heights(epochs: Range<u64>) -> Range<u64> {
    epochs.start * BLOCKS_PER_EPOCH..epochs.end * BLOCKS_PER_EPOCH
}

/// Returns a node that has room for 30 raw epochs, and has found those before `raw_epochs` saved.
fn create_follower(raw_epochs: Range<u64>) -> Network {
    let inventory = Inventory {
        slice_epochs: create_set(0..raw_epochs.end),
        saved_epochs: create_set(0..raw_epochs.start),
        raw_heights: create_set(get_heights(raw_epochs)),
        window_bytes: 30 * EPOCH_BYTES,
        ..Inventory::default()
    };
    let mut network =
        Network::with_config(EPOCH_COUNT, inventory, |config| config.block_interval_ms = 60_000);
    network.answers_pings = true;
    network
}

/// Connects holders whose window has the last 30 epochs.
fn add_window_holders(network: &mut Network, slices: Range<u32>, behavior: Behavior) -> &mut Network {
    for slice in slices {
        let connection = network.add_peer(slice, behavior, None, true, false);
        let message = Message::Control(Control::RawWindow(create_set(get_heights(70..EPOCH_COUNT))));
        network.events.insert(network.events.len() - 1, Event::Received { connection, message });
    }
    network
}

#[test]
fn window_takes_no_proof_until_it_is_full_and_then_loses_a_third() {
    for (first_epoch, expected_epochs) in [(71, 0..0), (70, 70..80), (65, 65..80)] {
        let mut network = create_follower(first_epoch..EPOCH_COUNT);
        let status = network.add_holders(0..6, Honest).run_for(4).get_status();
        let droplet_count = 6 * expected_epochs.clone().count();
        assert_eq!(network.count_droplet_requests(), droplet_count);
        assert_eq!(network.requests.len(), 2 * droplet_count);
        assert_eq!(network.pruned_epochs, Vec::from_iter(expected_epochs));
        assert_eq!((status.unsaved_epoch_count, status.tail_alarm), (0, None));
    }
}

#[test]
fn full_window_yields_to_loaded_peers_until_it_exceeds_the_cap() {
    for (first_epoch, expected_count) in [(70, 0), (69, 11)] {
        let mut network = create_follower(first_epoch..EPOCH_COUNT);
        network
            .add_holders(0..6, Honest)
            .edit_announcements(|announcement| announcement.load = Load::Serving);
        assert_eq!(network.run_for(4).pruned_epochs.len(), expected_count);
    }
}

#[test]
fn window_yields_its_space_only_on_a_proof() {
    let mut network = create_follower(75..EPOCH_COUNT);
    network.add_holders(0..5, Honest).run_for(1).inventory.window_bytes = 6 * EPOCH_BYTES;
    network.publish_inventory();
    assert!(network.run_for(10).pruned_epochs.is_empty());
    assert_eq!(network.add_holders(5..6, Honest).run_for(4).pruned_epochs, Vec::from_iter(75..96));
}

#[test]
fn window_is_announced_only_in_its_own_message() {
    for capability in [0, RAW_WINDOW_CAPABILITY] {
        let mut network = create_follower(75..EPOCH_COUNT);
        set_capabilities(
            &mut network.add_holders(0..1, Honest).events,
            TEMPORARY_PEERS_CAPABILITY | capability,
        );
        // The 20 newest blocks are still being relayed.
        assert_eq!(network.run_for(1).last_announcement.raw_heights, create_set(180..200));
        assert_eq!(network.last_window, (capability != 0).then(|| create_set(150..180)));
    }
}

#[test]
fn window_is_not_offered_at_the_upload_limit() {
    let mut network = create_follower(75..EPOCH_COUNT);
    for is_at_limit in [true, false] {
        network.protocol.set_at_upload_limit(is_at_limit);
        set_capabilities(
            &mut network.add_holders(0..1, Honest).events,
            TEMPORARY_PEERS_CAPABILITY | RAW_WINDOW_CAPABILITY,
        );
        assert_eq!(network.run_for(1).last_window.is_some(), !is_at_limit);
        assert_eq!(network.get_status().window_bytes, 25 * EPOCH_BYTES);
    }
}

#[test]
fn outdated_window_raises_the_tail_alarm_only_after_its_challenge_has_failed() {
    let mut network = create_follower(50..EPOCH_COUNT);
    let status = network.add_holders(0..5, Honest).add_holders(5..7, Busy).run_for(10).get_status();
    assert_eq!((status.unsaved_epoch_count, status.tail_alarm), (19, None));
    assert!(network.run_for(25).get_status().tail_alarm.is_some());
}

#[test]
fn raw_epochs_are_unsaved_if_the_network_has_never_saved_one_or_has_stopped() {
    for (first_epoch, has_saved) in [(75, false), (68, true)] {
        let mut network = create_follower(first_epoch..EPOCH_COUNT);
        if !has_saved {
            network.inventory.saved_epochs.clear();
            network.restart_node();
        }
        let status = network.add_holders(0..5, Honest).add_holders(5..7, Busy).run_for(35).get_status();
        assert_eq!(
            (status.unsaved_epoch_count, status.tail_alarm.is_some()),
            (EPOCH_COUNT - first_epoch, true)
        );
        network.add_holders(7..8, Busy).run_for(1);
        assert_eq!(network.last_announcement.raw_heights, create_set(get_heights(first_epoch..EPOCH_COUNT)));
    }
}

#[test]
fn returning_node_fetches_from_the_windows_that_most_of_its_peers_offer() {
    for (window_holder_count, expects_droplets) in [(6, false), (3, true)] {
        let mut network = create_follower(80..90);
        add_window_holders(&mut network, 0..window_holder_count, Honest)
            .add_holders(window_holder_count..9, Honest);
        assert_eq!(network.run_for(10).get_status().missing_slice_count, 0);
        assert_eq!(network.count_droplet_requests() > 0, expects_droplets);
    }
}

#[test]
fn false_windows_do_not_keep_a_node_from_droplets() {
    for behavior in [WithholdsBodies, Silent, Dripping] {
        let mut network = create_follower(80..90);
        add_window_holders(&mut network, 0..6, behavior).add_holders(6..10, Honest);
        assert_eq!(network.run_for(120).get_status().missing_slice_count, 0, "{behavior:?}");
    }
}

#[test]
fn joiner_neither_fetches_nor_awaits_the_windows_of_its_peers() {
    let inventory = Inventory { slice_epochs: create_set(0..EPOCH_COUNT), ..Inventory::default() };
    let mut network = Network::new(EPOCH_COUNT, inventory);
    add_window_holders(&mut network, 0..9, Honest).run_for(4);
    assert_eq!(network.requests, []);
}
