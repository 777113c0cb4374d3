//! A joiner downloads no byte twice when an epoch is sealed, saved and pruned during its join.

use cistern_protocol::*;

use super::network::Behavior::*;
use super::network::*;

/// Epoch 0 is older than the new blocks.
const EPOCH_COUNT: u64 = 12;

/// A node that lacks only the slice of epoch 0, and holds `raw_heights`.
fn create_joiner(raw_heights: std::ops::Range<u64>) -> Network {
    let epochs = create_set(1..EPOCH_COUNT);
    let inventory =
        Inventory { slice_epochs: epochs.clone(), saved_epochs: epochs, ..create_inventory(raw_heights) };
    Network::new(EPOCH_COUNT, inventory)
}

fn count_body_requests(network: &Network) -> usize {
    network.requests.iter().filter(|request| matches!(request, Request::Bodies { .. })).count()
}

#[test]
fn partly_raw_epoch_continues_raw_only_if_most_drawn_peers_keep_it() {
    for (raw_holder_count, is_raw_expected) in [(6, true), (4, false)] {
        let mut network = create_joiner(0..1);
        network.add_raw_holders(0..raw_holder_count, Busy);
        // Those that are still completing the epoch have no slice of it.
        network.edit_announcements(|announcement| announcement.slice_epochs.remove(0..1));
        network.add_holders(10..15, Busy).run_for(1);
        assert_eq!(network.count_droplet_requests() == 0, is_raw_expected, "{raw_holder_count} raw holders");
        assert_eq!(count_body_requests(&network) > 0, is_raw_expected, "{raw_holder_count} raw holders");
    }
}

#[test]
fn body_that_arrives_after_the_decoder_has_opened_replaces_droplets() {
    let count_droplets = |has_body: bool| {
        let mut network = create_joiner(0..0);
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
