//! What a node stores while it can reach only a peer that offers all history raw.

use std::time::Duration;

use cistern_protocol::*;

use super::network::Behavior::*;
use super::network::*;
use super::visits::add_listeners;

const EPOCH_COUNT: u64 = 20;

/// Returns a node that has dialed ten holders, which `dial_failure` now keeps away.
fn create_isolated_node(saved_epoch_count: u64, dial_failure: DialFailure) -> Network {
    let inventory = Inventory {
        saved_epochs: create_set(0..saved_epoch_count),
        slice_epochs: create_set(0..EPOCH_COUNT),
        ..Inventory::default()
    };
    let mut network =
        Network::with_config(EPOCH_COUNT, inventory, |config| config.block_interval_ms = 3_600_000);
    (network.answers_pings, network.step) = (true, Duration::from_millis(100));
    add_listeners(network.add_holders(0..1, Honest), 50..60, Busy).run_for(3).listeners.clear();
    network.dial_failure = Some(dial_failure);
    network.events.extend(network.behaviors.keys().map(|&connection| Event::Disconnected(connection)));
    network.add_raw_holders(0..1, Honest).add_holders(0..1, Honest);
    network
}

fn count_raw_epochs(network: &Network) -> u64 {
    network.inventory.raw_heights.iter().cloned().flatten().count() as u64 / BLOCKS_PER_EPOCH
}

#[test]
fn holders_whose_dials_time_out_count_for_ten_minutes() {
    for (saved_epoch_count, max_raw_count) in [(EPOCH_COUNT, 0), (0, MAX_RETAINED_EPOCH_COUNT as u64)] {
        let mut network = create_isolated_node(saved_epoch_count, DialFailure::ConnectTimeout);
        network.protocol.request_audit(None);
        assert!(count_raw_epochs(network.run_for(590)) <= max_raw_count, "{saved_epoch_count}");
        assert_eq!(count_raw_epochs(network.run_for(60)), EPOCH_COUNT, "{saved_epoch_count}");
    }
}

#[test]
fn holders_whose_hosts_refuse_the_dial_have_left() {
    assert_eq!(
        count_raw_epochs(create_isolated_node(EPOCH_COUNT, DialFailure::Rejected).run_for(60)),
        EPOCH_COUNT
    );
}
