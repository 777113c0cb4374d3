//! Holders that answer samples count only once they have sent a whole droplet.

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

#[test]
fn one_droplet_of_each_holder_counts_for_all_epochs() {
    let mut network = create_raw_holder(40);
    network.add_holders(1..80, Honest).run_for(5);
    assert_eq!((network.pruned_epochs.len(), network.count_droplet_requests()), (40, 80));
}

#[test]
fn a_droplet_counts_for_ten_minutes() {
    for (pause_s, is_proof_expected) in [(500, true), (700, false)] {
        let inventory = Inventory { slice_epochs: create_set(0..2), ..create_inventory(0..2) };
        let mut network = Network::with_config(2, inventory, |config| {
            // A node with a stale tip replaces its peers.
            config.block_interval_ms = 3_600_000
        });
        network.answers_pings = true;
        network.add_holders(0..6, Honest).run_for(pause_s);
        network.behaviors.values_mut().for_each(|behavior| *behavior = OnlySamples(&Busy));
        network.inventory.raw_heights.insert(2..4);
        network.publish_inventory();
        let expected_epochs = Vec::from_iter(0..1 + u64::from(is_proof_expected));
        assert_eq!(network.run_for(10).pruned_epochs, expected_epochs, "{pause_s}");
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
fn a_droplet_of_an_unfinished_rebuild_is_a_delivery() {
    let mut network =
        Network::with_config(2, create_inventory(0..0), |config| config.coding.min_saved_slices = 1);
    network.add_holders(0..1, Honest).add_holders(1..3, Busy);
    // The plain droplet, which has slot 0, is no delivery.
    let is_delivery = |request: &Request| matches!(request, Request::Droplet { epoch: 1, droplet } if droplet.slice == 0 && droplet.slot > 0);
    assert!((0..100).any(|_| network.run_steps(STEP).requests.iter().any(is_delivery)));
    network.behaviors.insert(ConnectionId(1), OnlySamples(&Busy));
    network.run_for(1).inventory.raw_heights.insert(0..2);
    network.publish_inventory();
    assert_eq!(network.run_for(10).pruned_epochs, [0]);
    assert!(!network.inventory.slice_epochs.contains(&1));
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
