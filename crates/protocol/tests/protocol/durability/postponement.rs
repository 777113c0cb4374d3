//! What a node does beside an unavailable epoch, and beside a consumer that has stopped reading.

use std::time::Duration;

use cistern_protocol::*;

use super::network::Behavior::*;
use super::network::*;

const EPOCH_COUNT: u64 = 40;

/// Creates a node whose decode budget holds one epoch.
fn create_small_node(inventory: Inventory) -> Network {
    Network::with_config(EPOCH_COUNT, inventory, |config| {
        config.decode_budget_bytes = config.coding.epoch_bytes;
        config.coverage.audit_interval = Duration::from_hours(100);
    })
}

/// Creates a joiner whose peers lack the epochs below `first_epoch`.
fn create_joiner(first_epoch: u64) -> Network {
    let mut network = create_small_node(Inventory::default());
    network
        .add_holders(0..10, Honest)
        .edit_announcements(|announcement| announcement.slice_epochs = create_set(first_epoch..EPOCH_COUNT));
    network.answers_pings = true;
    network
}

#[test]
fn unavailable_epochs_stop_no_later_slice_and_are_retried() {
    for (first_epoch, has_output) in [(1, false), (20, false), (1, true)] {
        let mut network = create_joiner(first_epoch);
        let heights = 0..EPOCH_COUNT * BLOCKS_PER_EPOCH;
        network
            .events
            .extend(has_output.then_some(Event::StreamOpened { stream: StreamId::OUTPUT, heights }));
        let status = network.run_for(150).get_status();
        assert_eq!(network.inventory.slice_epochs, create_set(first_epoch..EPOCH_COUNT));
        assert_eq!(status.unavailable_height, Some(0));
        let status = network.add_holders(11..20, Honest).run_for(20).get_status();
        assert_eq!((status.slice_epoch_count, status.unavailable_height), (EPOCH_COUNT, None));
    }
}

#[test]
fn an_unavailable_epoch_stops_no_audit() {
    let mut network = create_joiner(1);
    let audit_count = network.run_for(300).get_status().coverage.audit_count;
    network.protocol.request_audit(Some(0));
    let status = network.run_for(90).get_status();
    assert!(status.coverage.audit_count > audit_count, "{status:?}");
    assert!(status.coverage.coverage_alarm.is_some_and(|alarm| alarm.starts_with("epoch 0 ")));
    assert_eq!(status.unavailable_height, Some(0));
}

#[test]
fn a_consumer_that_has_stopped_reading_stops_no_audit() {
    for stream in [StreamId(1), StreamId::OUTPUT] {
        let epochs = create_set(0..EPOCH_COUNT);
        let inventory =
            Inventory { slice_epochs: epochs.clone(), saved_epochs: epochs, ..Inventory::default() };
        let mut network = Network::new(EPOCH_COUNT, inventory);
        // The test's executor never finishes a delivery.
        network.events.push(Event::StreamOpened { stream, heights: 0..EPOCH_COUNT * BLOCKS_PER_EPOCH });
        network.add_holders(0..10, Honest).run_for(10).protocol.request_audit(None);
        let coverage = network.run_for(9).get_status().coverage;
        assert!(coverage.live_slice_count >= Some(MIN_SAVED_SLICES), "{stream:?}: {coverage:?}");
    }
}
