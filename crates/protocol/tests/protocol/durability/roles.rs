//! Readers and storage nodes.

use cistern_protocol::*;

use super::network::Behavior::*;
use super::network::*;
use super::reached_peers::add_advertised_peer;

const FULL_NODE_INDEX: u8 = 240;

/// Returns a node that has the slices of `epoch_count` epochs, and is connected to 10 of 100 storage nodes.
fn create_storage_network(epoch_count: u64, role: Role) -> Network {
    let inventory = Inventory { slice_epochs: create_set(0..epoch_count), ..Inventory::default() };
    let mut network = Network::with_config(epoch_count, inventory, |config| {
        // Ten connections do not save an epoch.
        (config.role, config.coding.min_saved_slices) = (role, 30)
    });
    network.answers_pings = true;
    network.listeners.extend((10..110).map(|index| (index, (index, Honest))));
    network.storage_listeners.extend(10..110);
    network
}

fn connect_storage_nodes(network: &mut Network) -> &mut Network {
    network.add_records(10..110).add_holders(0..1, Honest);
    let capabilities = peers::TEMPORARY_PEERS_CAPABILITY | peers::STORAGE_ROLE_FLAG;
    crate::common::set_capabilities(&mut network.events, capabilities);
    network
}

#[test]
fn stream_of_unsealed_blocks_finds_the_only_full_node_among_storage_nodes() {
    for (role, stream) in
        [(Role::Reader, StreamId::OUTPUT), (Role::Reader, StreamId(1)), (Role::Storage, StreamId(1))]
    {
        let mut network = create_storage_network(2, role);
        network.stored.epochs.pop();
        network.inventory.slice_epochs = create_set(0..u64::from(role == Role::Storage));
        (network.raw_listener, network.dial_failure) = (Some(FULL_NODE_INDEX), Some(DialFailure::Rejected));
        connect_storage_nodes(network.restart_node()).run_for(1);
        // The full node restarts, so the last dials to it fail.
        let connection = add_advertised_peer(&mut network, FULL_NODE_INDEX, FULL_NODE_INDEX);
        network.run_for(1).events.push(Event::Disconnected(connection));
        network.run_for(120).listeners.insert(FULL_NODE_INDEX, (FULL_NODE_INDEX, Honest));
        network.events.push(Event::StreamOpened { stream, heights: 2..4 });
        let is_requested = (0..50).any(|_| {
            assert_eq!(network.run_for(1).get_status().unavailable_height, None, "{role:?} {stream:?}");
            network.requests.contains(&Request::Bodies { heights: 2..4 })
        });
        assert!(is_requested, "{role:?} {stream:?}");
    }
}

#[test]
fn one_drawn_raw_offer_does_not_change_the_role_of_a_storage_node_in_a_saving_network() {
    let mut network = create_storage_network(20, Role::Storage);
    connect_storage_nodes(&mut network).add_raw_holders(200..201, Honest);
    for _ in 0..700 {
        assert_eq!(network.run_for(1).get_status().acting_role, Role::Storage);
    }
    assert_eq!(network.requests, []);
    assert!(network.dial_count <= 250, "{}", network.dial_count);
}

#[test]
fn drawn_raw_offer_changes_the_role_of_a_storage_node_soon_after_the_holders_have_left() {
    let mut network = create_storage_network(20, Role::Storage);
    connect_storage_nodes(&mut network).add_raw_holders(200..201, Honest).run_for(60);
    // The other dials stay in progress, so the known addresses still suffice.
    network.listeners.retain(|&index, _| index < 25);
    // The rotation of peers replaces an idle one, so the full node is dialed again each minute.
    let is_full = (0..15).any(|_| {
        let connection = network.add_peer(201, Honest, None, true, true);
        let is_full = (0..60).any(|_| network.run_for(1).get_status().acting_role == Role::Full);
        network.events.push(Event::Disconnected(connection));
        is_full
    });
    assert!(is_full);
}

#[test]
fn storage_node_whose_id_nobody_holds_does_not_wait_for_a_copy_of_the_newest_slice() {
    let inventory = Inventory { manifest_epochs: create_set(0..3), ..Inventory::default() };
    let mut network = Network::with_config(3, inventory, |config| {
        (config.role, config.block_interval_ms) = (Role::Storage, 600_000)
    });
    network.stored.slice = Some(500);
    network.restart_node().answers_pings = true;
    network.add_records(100..110).add_holders(0..12, Honest).dial_failure = Some(DialFailure::Rejected);
    let status = network.run_for(100).get_status();
    assert_eq!((status.acting_role, status.missing_slice_count), (Role::Storage, 0));
}

#[test]
fn storage_node_waits_for_a_copy_only_from_the_seal_on() {
    for (tail_block_count, expected_count) in [(0, 1), (10, 0)] {
        let inventory = Inventory {
            slice_epochs: create_set(0..2),
            manifest_epochs: create_set(0..2),
            ..Inventory::default()
        };
        let mut network = Network::with_config(3, inventory, |config| config.role = Role::Storage);
        network.stored.tip.as_mut().unwrap().height += tail_block_count;
        network.restart_node().add_records(100..110).add_holders(0..12, Honest);
        assert_eq!(network.run_for(20).get_status().missing_slice_count, expected_count);
    }
}

#[test]
fn storage_node_keeps_the_unsealed_bodies_of_a_stream_in_memory_until_they_are_delivered() {
    let mut network = create_storage_network(2, Role::Storage);
    network.stored.epochs.pop();
    network.inventory.slice_epochs = create_set(0..1);
    connect_storage_nodes(network.restart_node()).add_raw_holders(200..201, Honest);
    let stream = StreamId(1);
    network.events.push(Event::StreamOpened { stream, heights: 2..4 });
    assert_eq!(network.run_for(3).inventory.buffered_heights, create_set(2..4));
    network.events.push(Event::Outcome(Outcome::Delivered { stream, next_height: 3, result: Ok(()) }));
    assert_eq!(network.run_for(1).inventory.buffered_heights, create_set(3..4));
    network.events.push(Event::StreamClosed(stream));
    assert!(network.run_for(1).inventory.buffered_heights.is_empty());
    assert!(network.inventory.raw_heights.is_empty());
    assert_eq!(network.requests, [Request::Bodies { heights: 2..4 }]);
}

#[test]
fn stream_takes_no_buffered_body_whose_discard_is_queued() {
    let mut network = create_storage_network(2, Role::Storage);
    network.stored.epochs.pop();
    network.inventory.slice_epochs = create_set(0..1);
    network.prune_delay = std::time::Duration::from_secs(3);
    connect_storage_nodes(network.restart_node()).add_raw_holders(200..201, Honest);
    network.events.push(Event::StreamOpened { stream: StreamId(1), heights: 2..4 });
    network.run_for(3).events.push(Event::StreamClosed(StreamId(1)));
    network.run_for(1).events.push(Event::StreamOpened { stream: StreamId(2), heights: 2..4 });
    assert_eq!(network.run_for(1).inventory.buffered_heights, create_set(2..4));
    assert_eq!(network.delivering_streams, [StreamId(1)]);
    assert_eq!(network.run_for(5).delivering_streams, [StreamId(1), StreamId(2)]);
}

#[test]
fn stream_stores_no_body_of_a_saved_epoch_that_one_peer_offers_raw() {
    let epochs = create_set(0..20);
    let inventory = Inventory { slice_epochs: epochs.clone(), saved_epochs: epochs, ..Inventory::default() };
    let mut network = Network::new(20, inventory);
    network.add_raw_holders(0..1, Honest).add_records(10..20);
    network.events.push(Event::StreamOpened { stream: StreamId(1), heights: 4..40 });
    assert_eq!(network.run_for(10).inventory.buffered_heights, create_set(4..6));
    assert!(network.inventory.raw_heights.is_empty());
}

/// No consumer counts as slow within the first second.
#[test]
fn buffered_streams_do_not_wait_for_the_memory_of_an_epoch() {
    let epochs = create_set(0..20);
    let inventory = Inventory { slice_epochs: epochs.clone(), saved_epochs: epochs, ..Inventory::default() };
    let mut network = Network::with_config(20, inventory, |config| {
        (config.coding.epoch_bytes, config.decode_budget_bytes) = (256 << 20, 128 << 20)
    });
    network.add_raw_holders(0..1, Honest).add_records(10..20);
    let ranges = [4..6, 10..12, 20..22];
    for (id, heights) in (1..).zip(ranges.clone()) {
        network.events.push(Event::StreamOpened { stream: StreamId(id), heights });
    }
    assert_eq!(network.run_for(1).inventory.buffered_heights, ranges.into());
    assert!(network.inventory.raw_heights.is_empty() && network.opened_epochs.is_empty());
}

#[test]
fn store_fetches_a_raw_epoch_during_the_turn_of_a_stream() {
    let epochs = create_set(0..20);
    let inventory = Inventory { slice_epochs: epochs.clone(), saved_epochs: epochs, ..Inventory::default() };
    let mut network = Network::with_config(20, inventory, |config| {
        (config.coding.epoch_bytes, config.decode_budget_bytes) = (256 << 20, 128 << 20)
    });
    network.add_raw_holders(0..1, Honest).add_records(10..20);
    network.edit_announcements(|announcement| announcement.raw_heights = create_set(0..2));
    for (id, heights) in (1..).zip([4..5, 10..11]) {
        network.events.push(Event::StreamOpened { stream: StreamId(id), heights });
    }
    // A stream gets its turn once its partial read has failed.
    assert!((0..20).any(|_| !network.run_for(1).opened_epochs.is_empty()));
    network.inventory.slice_epochs.remove(0..1);
    network.inventory.saved_epochs.remove(0..1);
    network.publish_inventory();
    network.run_steps(std::time::Duration::from_millis(900));
    assert_eq!(network.inventory.raw_heights, create_set(0..2));
    assert!(
        network.opened_epochs.contains(&2) && !network.opened_epochs.contains(&0),
        "{:?}",
        network.opened_epochs
    );
}
