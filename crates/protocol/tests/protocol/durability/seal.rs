//! A joiner downloads no byte twice when an epoch is sealed, saved and pruned during its join.

use std::time::Duration;

use cistern_code::{DropletId, EpochSummary};
use cistern_protocol::*;

use super::network::Behavior::*;
use super::network::*;
use crate::common::*;

fn count_body_requests(network: &Network) -> usize {
    network.requests.iter().filter(|request| matches!(request, Request::Bodies { .. })).count()
}

/// Seals heights 2 to 199 as epoch 1, of which the node holds the first body. A peer has supplied that if `is_supplied`.
/// Five holders have pruned the epoch, and `raw_peer_count` other peers offer it and send nothing.
fn seal_tail(is_supplied: bool, raw_peer_count: u32) -> Network {
    let inventory = create_inventory(2..if is_supplied { 2 } else { 3 });
    let mut network = Network::with_config(1, inventory, |config| config.block_interval_ms = 500);
    network.answers_pings = true;
    let extend_chain = |network: &mut Network, height, sealed| {
        let tip = Some(Tip { height, id: BLOCK_ID, timestamp_ms: 0 });
        network.events.push(Event::Outcome(Outcome::ChainChanged { tip, sealed }));
    };
    extend_chain(&mut network, 2, Vec::new());
    network.add_holders(0..5, Honest).edit_announcements(|announcement| {
        (announcement.slice_epochs, announcement.raw_heights) = (create_set(0..2), create_set(2..3));
    });
    network.run_for(1).add_holders(10..10 + raw_peer_count, Busy);
    // They are still completing the epoch, and have no slice of it.
    network.edit_announcements(|announcement| announcement.raw_heights = create_set(2..190));
    network.run_for(1).requests.clear();
    assert_eq!(network.inventory.raw_heights, create_set(2..3));
    let epoch = EpochSummary { index: 1, first_height: 2, last_height: 199, ..network.stored.epochs[0] };
    extend_chain(&mut network, 199, vec![epoch]);
    network
}

#[test]
fn tail_continues_raw_after_its_seal_only_if_most_drawn_peers_keep_it() {
    for (is_supplied, raw_peer_count, is_raw_expected) in
        [(true, 6, true), (true, 4, false), (false, 6, false)]
    {
        let mut network = seal_tail(is_supplied, raw_peer_count);
        let is_raw = network.run_for(1).count_droplet_requests() == 0 && count_body_requests(&network) > 0;
        assert_eq!(is_raw, is_raw_expected, "{is_supplied}, {raw_peer_count}");
    }
}

#[test]
fn former_tail_is_fetched_as_droplets_if_its_bodies_arrive_much_slower_than_new_blocks() {
    for (body_interval_s, is_raw_expected) in [(1, true), (4, false)] {
        let mut network = seal_tail(true, 6);
        for height in 3..3 + 80 / body_interval_s {
            network.run_for(body_interval_s).inventory.raw_heights.insert(height..height + 1);
            network.publish_inventory();
        }
        assert_eq!(network.count_droplet_requests() == 0, is_raw_expected, "{body_interval_s} s");
    }
}

#[test]
fn body_that_arrives_after_the_decoder_has_opened_replaces_droplets() {
    let count_droplets = |has_body: bool| {
        let mut network = Network::new(1, Inventory::default());
        network.add_holders(30..31, WithholdsEpoch(0)).run_for(2).inventory.raw_heights =
            create_set(0..u64::from(has_body));
        network.publish_inventory();
        network.run_for(1).requests.clear();
        network.add_holders(0..30, Honest).run_for(3);
        assert!(network.inventory.slice_epochs.contains(&0));
        // The proof of a partly raw epoch follows.
        network.requests.iter().take_while(|request| matches!(request, Request::Droplet { .. })).count()
    };
    assert_eq!([false, true].map(count_droplets), [16, 8]);
}

#[test]
fn body_that_droplets_have_overtaken_is_not_stored_after_the_prune() {
    // Epoch 0 is older than the new blocks.
    let epochs = create_set(1..12);
    let inventory =
        Inventory { slice_epochs: epochs.clone(), saved_epochs: epochs, ..create_inventory(0..1) };
    let mut network = Network::new(12, inventory);
    network.answers_pings = true;
    network.add_peer(0, Slow, None, false, true);
    network.edit_announcements(|announcement| announcement.slice_epochs.clear());
    assert!((0..100).any(|_| count_body_requests(network.run_steps(STEP)) > 0));
    network.add_holders(1..30, Honest);
    assert!((0..200).any(|_| network.run_for(1).pruned_epochs == [0]));
    assert!((0..6000).all(|_| network.run_steps(STEP).inventory.raw_heights.is_empty()));
}

/// A node with an output that holds the first block of epoch 0 and all of epoch 1 raw. Both are saved.
fn create_node_with_output() -> Network {
    let epochs = create_set(0..2);
    let mut inventory =
        Inventory { slice_epochs: epochs.clone(), saved_epochs: epochs, ..create_inventory(0..1) };
    inventory.raw_heights.insert(2..4);
    let mut network = Network::with_config(2, inventory, |config| config.coding.epoch_bytes = 256 << 20);
    network.answers_pings = true;
    network.events.push(Event::StreamOpened { stream: StreamId::OUTPUT, heights: 0..4 });
    network
}

fn end_delivery(network: &mut Network, next_height: u64, result: Result<(), LocalError>) {
    network.events.push(Event::Outcome(Outcome::Delivered { stream: StreamId::OUTPUT, next_height, result }));
}

#[test]
fn undelivered_epoch_is_pruned_only_while_the_output_is_blocked() {
    let mut network = create_node_with_output();
    network.add_holders(0..10, WithholdsEpoch(0));
    assert_eq!(network.run_for(20).pruned_epochs, [], "an output may take seconds for a whole epoch");
    assert_eq!(network.run_for(20).pruned_epochs, [1]);

    let mut network = create_node_with_output();
    end_delivery(network.run_for(40), 1, Ok(()));
    network.add_holders(0..10, WithholdsEpoch(0));
    assert_eq!(network.run_for(40).pruned_epochs, [], "the output waits for peers");
}

#[test]
fn failing_output_stores_no_pruned_epoch_raw_until_its_next_block_is_overdue() {
    let epochs = create_set(0..2);
    let inventory =
        Inventory { slice_epochs: epochs.clone(), saved_epochs: epochs, ..create_inventory(0..2) };
    let mut network = Network::new(2, inventory);
    network.answers_pings = true;
    network.events.push(Event::StreamOpened { stream: StreamId::OUTPUT, heights: 0..4 });
    let create_failure = || Err(LocalError("the disk is full".into()));
    (0..4).for_each(|_| end_delivery(network.run_for(1), 0, create_failure()));
    network.run_for(2).inventory.raw_heights.clear();
    network.publish_inventory();
    end_delivery(&mut network, 0, create_failure());
    network
        .add_raw_holders(0..1, Honest)
        .edit_announcements(|announcement| announcement.slice_epochs.clear());
    network.add_holders(1..10, Busy).run_for(20);
    assert_eq!(count_body_requests(&network), 0);
    network.run_for(30);
    assert_eq!(network.inventory.raw_heights, create_set(0..2));
}

#[test]
fn finished_epoch_stays_open_only_while_peers_request_its_symbols_and_memory_is_free() {
    // Returns whether a stream at `read_at_s` downloads the epoch again.
    let is_closed = |request_times_s: &[u64], budget_epoch_count: u64, read_at_s: u64| {
        let mut network = Network::with_config(1, Inventory::default(), |config| {
            config.decode_budget_bytes = budget_epoch_count * config.coding.epoch_bytes;
        });
        network.answers_pings = true;
        network.add_holders(0..30, Late(Duration::from_secs(4)));
        for time_s in 0..read_at_s {
            if request_times_s.contains(&time_s) {
                let request = Request::Droplet { epoch: 0, droplet: DropletId::new_symbol(0) };
                network.events.push(receive_control(Control::Request { id: RequestId(time_s), request }));
            }
            network.run_for(1);
        }
        assert!(network.inventory.slice_epochs.contains(&0));
        network.requests.clear();
        network.events.push(Event::StreamOpened { stream: StreamId(1), heights: 0..BLOCKS_PER_EPOCH });
        network.run_for(1).count_droplet_requests() > 0
    };
    assert!(!is_closed(&[3, 20], 3, 40));
    assert!(is_closed(&[], 3, 20) && is_closed(&[3], 3, 40) && is_closed(&[3, 20], 1, 40));
    assert!(is_closed(&Vec::from_iter((3..640).step_by(20)), 3, 640));
}
