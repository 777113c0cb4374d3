//! Holders that answer samples count only once they have sent a whole droplet.

use std::collections::BTreeSet;
use std::time::Duration;

use cistern_protocol::*;

use super::network::Behavior::{self, *};
use super::network::*;
use super::visits::{add_listeners, create_raw_holder};
use crate::common::STEP;

const WITHHOLDING_BEHAVIORS: [Behavior; 5] = [
    OnlySamples(&Silent),
    OnlySamples(&Busy),
    OnlySamples(&Dripping),
    OnlySamples(&Corrupt),
    OnlySamples(&WithholdsEpoch(0)),
];

fn create_network(inventory: Inventory) -> Network {
    let mut network = Network::new(1, inventory);
    network.answers_pings = true;
    network
}

#[test]
fn holders_that_answer_only_samples_neither_prove_an_epoch_nor_prevent_its_proof() {
    for behavior in WITHHOLDING_BEHAVIORS {
        let mut network = create_network(create_inventory(0..2));
        let status = network.add_holders(0..3, behavior).add_holders(3..8, Honest).run_for(100).get_status();
        assert_eq!((&network.pruned_epochs[..], status.saved_height), (&[][..], None), "{behavior:?}");
        assert_eq!(status.peering.banned_peer_count, if behavior == OnlySamples(&Corrupt) { 3 } else { 0 });
        assert_eq!(network.add_holders(8..9, Honest).run_for(10).pruned_epochs, [0], "{behavior:?}");
    }
}

#[test]
fn holders_that_answer_only_samples_do_not_release_an_archive() {
    for behavior in WITHHOLDING_BEHAVIORS {
        let mut network = create_network(Inventory::default());
        network.protocol.challenge_archived_epochs(0..1);
        network.add_holders(0..3, behavior).add_holders(3..8, Honest).run_for(15);
        assert_eq!(network.protocol.get_challenge_progress().confirmed_slice_count, 5, "{behavior:?}");
        assert!(network.inventory.saved_epochs.is_empty(), "{behavior:?}");
        network.add_holders(8..9, Honest).run_for(2);
        assert_eq!(network.inventory.saved_epochs, create_set(0..1), "{behavior:?}");
    }
}

#[test]
fn a_third_that_answers_only_samples_only_delays_the_visits() {
    for behavior in WITHHOLDING_BEHAVIORS {
        let mut network = create_raw_holder(1);
        add_listeners(add_listeners(&mut network, 1..85, Honest), 85..128, behavior).run_for(20);
        assert_eq!(network.pruned_epochs, [0], "{behavior:?}");
    }
}

#[test]
fn visits_wait_for_droplets_that_a_slow_link_delays() {
    const DELAY: Duration = Duration::from_secs(12);
    let mut network = create_raw_holder(1);
    add_listeners(&mut network, 1..128, OnlySamples(&Late(DELAY))).run_for(120);
    assert_eq!(network.pruned_epochs, [0]);
}

/// Returns a node with `raw_epoch_count` of its `epoch_count` epochs raw. The deliveries of one take 48 MiB, as by default.
fn create_large_holder(epoch_count: u64, raw_epoch_count: u64, seed: u8) -> Network {
    let inventory = Inventory {
        slice_epochs: create_set(0..raw_epoch_count),
        ..create_inventory(0..raw_epoch_count * BLOCKS_PER_EPOCH)
    };
    let mut network = Network::with_config(epoch_count, inventory, |config| {
        (config.coding.epoch_bytes, config.random_seed) = (128 << 20, [seed; 32])
    });
    network.answers_pings = true;
    network
}

fn list_delivered_epochs(network: &Network) -> BTreeSet<u64> {
    let epochs = network.requests.iter().filter_map(|request| match *request {
        Request::Droplet { epoch, .. } => Some(epoch),
        _ => None,
    });
    epochs.collect()
}

#[test]
fn each_holder_sends_three_droplets_for_a_window_of_large_epochs() {
    let mut network = create_large_holder(32, 32, 0);
    network.add_holders(0..6, Honest).run_for(5);
    assert_eq!((network.pruned_epochs.len(), network.count_droplet_requests()), (32, 3 * 6));
}

#[test]
fn some_nodes_keep_a_withheld_epoch_of_a_window_of_large_epochs() {
    let keeps_epoch = |&seed: &u8| {
        let mut network = create_large_holder(32, 32, seed);
        network.add_holders(0..3, OnlySamples(&WithholdsEpoch(7))).add_holders(3..8, Honest).run_for(40);
        assert_eq!(network.pruned_epochs.iter().filter(|&&epoch| epoch != 7).count(), 31);
        !network.pruned_epochs.contains(&7)
    };
    assert!((0..100).any(|seed| keeps_epoch(&seed)));
}

#[test]
#[should_panic(expected = "known issue: one_delivery_covers_withheld_epoch")]
fn no_node_prunes_a_withheld_epoch_of_a_window_of_large_epochs() {
    for seed in 0..4 {
        let mut network = create_large_holder(32, 32, seed);
        network.add_holders(0..3, OnlySamples(&WithholdsEpoch(7))).add_holders(3..8, Honest).run_for(40);
        assert!(!network.pruned_epochs.contains(&7), "known issue: one_delivery_covers_withheld_epoch");
    }
}

#[test]
fn check_against_manifests_asks_for_the_droplets_of_each_epoch_up_to_its_budget() {
    // Beyond the budget, the first epoch may also supply the shared deliveries.
    for (checked_epoch_count, expected_counts) in [(170, 128..=128), (171, 64..=65), (55_000, 1..=2)] {
        let mut network = create_large_holder(128, 0, 0);
        network.protocol.limit_archived_deliveries(checked_epoch_count);
        network.protocol.challenge_archived_epochs(0..128);
        assert_eq!(network.add_holders(0..6, Honest).run_for(60).inventory.saved_epochs, create_set(0..128));
        let epoch_count = list_delivered_epochs(&network).len();
        assert!(expected_counts.contains(&epoch_count), "{checked_epoch_count}: {epoch_count}");
    }
}

#[test]
fn a_shared_droplet_counts_for_ten_minutes() {
    for (pause_s, expected_count) in [(500, 3), (700, 2)] {
        let inventory = Inventory { slice_epochs: create_set(0..4), ..create_inventory(0..4) };
        // The budget covers the deliveries of one of each two raw epochs.
        let mut network = Network::with_config(4, inventory, |config| {
            (config.block_interval_ms, config.coding.epoch_bytes) = (3_600_000, 256 << 20)
        });
        network.answers_pings = true;
        assert_eq!(network.add_holders(0..6, Honest).run_for(pause_s).pruned_epochs.len(), 2);
        network.behaviors.values_mut().for_each(|behavior| *behavior = OnlySamples(&Busy));
        network.inventory.raw_heights.insert(4..8);
        network.publish_inventory();
        assert_eq!(network.run_for(10).pruned_epochs.len(), expected_count, "{pause_s}");
    }
}

#[test]
fn a_droplet_counts_for_ten_minutes() {
    for (pause_s, is_proof_expected) in [(500, true), (700, false)] {
        let mut network = Network::with_config(1, create_inventory(0..2), |config| {
            // A node with a stale tip replaces its peers.
            config.block_interval_ms = 3_600_000
        });
        network.answers_pings = true;
        network.add_holders(0..5, Honest).add_holders(5..6, Busy).run_for(15);
        network.behaviors.values_mut().take(5).for_each(|behavior| *behavior = OnlySamples(&Busy));
        network.run_for(pause_s).add_holders(6..7, Honest).run_for(10);
        assert_eq!(network.pruned_epochs == [0], is_proof_expected, "{pause_s}");
    }
}

#[test]
fn holders_that_withhold_the_droplets_of_one_epoch_do_not_release_it_from_an_archive() {
    let mut network = Network::new(40, Inventory::default());
    network.answers_pings = true;
    network.protocol.challenge_archived_epochs(0..40);
    network.add_holders(0..3, OnlySamples(&WithholdsEpoch(7))).add_holders(3..8, Honest).run_for(100);
    assert_eq!(network.inventory.saved_epochs, &create_set(0..7) | &create_set(8..40));
    assert_eq!(network.add_holders(8..9, Honest).run_for(10).inventory.saved_epochs, create_set(0..40));
}

#[test]
fn holders_that_withhold_the_droplets_of_one_epoch_do_not_cause_its_prune() {
    let inventory =
        Inventory { slice_epochs: create_set(0..40), ..create_inventory(0..40 * BLOCKS_PER_EPOCH) };
    let mut network = Network::new(40, inventory);
    network.answers_pings = true;
    network.add_holders(0..3, OnlySamples(&WithholdsEpoch(7))).add_holders(3..8, Honest).run_for(100);
    assert_eq!((network.pruned_epochs.len(), network.pruned_epochs.contains(&7)), (39, false));
    assert_eq!(network.add_holders(8..9, Honest).run_for(10).pruned_epochs.len(), 40);
}

#[test]
fn a_droplet_of_an_unfinished_rebuild_is_a_delivery() {
    let inventory = Inventory { slice_epochs: create_set(0..2), ..Inventory::default() };
    // The budget covers the deliveries of one of the two raw epochs.
    let mut network = Network::with_config(3, inventory, |config| {
        (config.coding.min_saved_slices, config.coding.epoch_bytes) = (1, 2 << 30);
        config.decode_budget_bytes = 16 << 30;
    });
    network.add_holders(0..1, Honest).add_holders(1..3, Busy);
    // The plain droplet, which has slot 0, is no delivery.
    let is_delivery = |request: &Request| matches!(request, Request::Droplet { epoch: 2, droplet } if droplet.slice == 0 && droplet.slot > 0);
    assert!((0..100).any(|_| network.run_steps(STEP).requests.iter().any(is_delivery)));
    network.behaviors.insert(ConnectionId(1), OnlySamples(&Busy));
    network.run_for(1).inventory.raw_heights.insert(0..4);
    network.publish_inventory();
    assert_eq!(network.run_for(10).pruned_epochs.len(), 1);
    assert!(!network.inventory.slice_epochs.contains(&2));
}

#[test]
fn dead_addresses_do_not_delay_the_next_visit_to_holders_whose_droplets_were_late() {
    let mut network = create_raw_holder(1);
    (network.dial_failure, network.dial_delay) = (Some(DialFailure::ConnectTimeout), Duration::from_secs(5));
    add_listeners(add_listeners(&mut network, 1..70, Honest), 70..100, OnlySamples(&Busy))
        .add_records(100..250)
        .run_for(20);
    network.listeners.values_mut().for_each(|(_, behavior)| *behavior = Honest);
    while network.run_for(1).pruned_epochs.is_empty() && network.elapsed.as_secs() < 700 {}
    assert!(network.elapsed.as_secs() < 80, "{:?}", network.elapsed);
}
