//! Proofs end on a node whose limit on connections is below the number of holders that they count.

use std::time::Duration;

use cistern_code::certificates::IntervalSummary;
use cistern_protocol::*;

use super::network::Behavior::*;
use super::network::*;
use super::visits::add_listeners;
use crate::certificates::harness::create_bundle;

const MIN_CONNECTION_LIMIT: usize = 64;

fn create_limited_node(epoch_count: u64, inventory: Inventory) -> Network {
    let mut network = Network::with_config(epoch_count, inventory, |config| {
        (config.coding.min_saved_slices, config.block_interval_ms) = (110, 3_600_000);
        config.certificate_schedule = None;
        config.peering.limit_connections(MIN_CONNECTION_LIMIT);
    });
    network.answers_pings = true;
    network.add_holders(0..1, Honest);
    network
}

/// Returns a node that has never pruned a certificate, and has 20 that exceed the cap.
fn create_certificate_holder() -> Network {
    let epochs = create_set(0..200);
    let mut network = create_limited_node(
        200,
        Inventory { slice_epochs: epochs.clone(), saved_epochs: epochs, ..Inventory::default() },
    );
    let heights = network.bundle.insert(create_bundle(20, 0)).get_heights();
    let summary = IntervalSummary { coded_heights: heights, raw_heights: heights, excess_bytes: 1 << 20 };
    network
        .events
        .push(Event::Outcome(Outcome::Certificate(CertificateOutcome::Changed(vec![(0, summary)]))));
    network
}

#[test]
fn first_proof_of_certificate_shards_ends_beside_a_third_of_liars() {
    for behavior in [Honest, Corrupt, Busy, Silent, Dripping] {
        let mut network = create_certificate_holder();
        add_listeners(add_listeners(&mut network, 1..140, Honest), 140..210, behavior).run_for(60);
        assert_eq!(network.bundle_retentions, [BundleRetention::Shard], "{behavior:?}");
    }
}

#[test]
fn failed_proofs_of_certificate_shards_become_rare_and_end_once_enough_peers_hold_them() {
    let mut network = create_certificate_holder();
    network.step = Duration::from_millis(100);
    add_listeners(add_listeners(&mut network, 1..100, Honest), 100..121, Corrupt).run_for(400);
    assert_eq!(network.bundle_retentions, []);
    assert!(network.dial_count < 6 * 120, "{}", network.dial_count);
    network.behaviors.values_mut().for_each(|behavior| *behavior = Honest);
    network.listeners.values_mut().for_each(|(_, behavior)| *behavior = Honest);
    assert_eq!(network.run_for(500).bundle_retentions, [BundleRetention::Shard]);
}

#[test]
fn visited_witnesses_without_a_shard_prevent_a_proof_by_a_minority() {
    for behavior in [Corrupt, Silent, Busy] {
        let mut network = create_certificate_holder();
        let get_behavior = |index| if index % 15 < 7 { Honest } else { behavior };
        network.listeners.extend((1..241).map(|index| (index, (index, get_behavior(index)))));
        assert_eq!(network.add_records(1..241).run_for(300).bundle_retentions, [], "{behavior:?}");
    }
}

#[test]
fn check_of_an_archive_ends() {
    let mut network = create_limited_node(1, Inventory::default());
    network.protocol.challenge_archived_epochs(0..1);
    add_listeners(&mut network, 1..140, Honest).run_for(60);
    assert_eq!(network.inventory.saved_epochs, create_set(0..1));
}

#[test]
fn partly_raw_epoch_is_pruned_and_never_completed() {
    let mut network = create_limited_node(1, create_inventory(0..1));
    add_listeners(&mut network, 1..140, Honest);
    assert!(
        (0..240).all(|_| !network.run_steps(Duration::from_millis(250)).inventory.raw_heights.contains(&1))
    );
    assert_eq!(network.pruned_epochs, [0]);
}

#[test]
fn partly_raw_epoch_is_rebuilt_from_more_holders_than_can_be_connected() {
    for (holder_count, is_rebuild_expected) in [(220, true), (40, false)] {
        let mut network = Network::with_config(1, create_inventory(0..1), |config| {
            (config.coding.symbol_count, config.coding.min_saved_slices) = (1024, 200);
            config.peering.limit_connections(MIN_CONNECTION_LIMIT);
        });
        network.add_holders(0..1, Busy);
        add_listeners(&mut network, 1..holder_count, Busy).run_for(5);
        assert_eq!(network.count_droplet_requests() > 0, is_rebuild_expected, "{holder_count} holders");
    }
}

#[test]
fn shard_of_a_witness_still_counts_after_a_second_visit() {
    let mut network = create_certificate_holder();
    network.full_listeners.extend(100..120);
    add_listeners(&mut network, 1..120, Honest).run_for(3);
    // An audit starts the tour again.
    network.protocol.request_audit(Some(0));
    network.run_for(9).full_listeners.clear();
    assert!(network.dial_count > 200, "{}", network.dial_count);
    assert_eq!(network.run_for(10).bundle_retentions, [BundleRetention::Shard]);
}

#[test]
fn stalled_rebuild_visits_every_holder_again_after_its_link_was_down() {
    const HOLDER_COUNT: u8 = 150;
    let mut network = Network::with_config(1, Inventory::default(), |config| {
        (config.coding.symbol_count, config.coding.min_saved_slices) = (1024, 200);
        config.peering.limit_connections(MIN_CONNECTION_LIMIT);
    });
    (network.answers_pings, network.dial_failure) = (true, Some(DialFailure::Rejected));
    network.add_holders(0..1, Busy).run_for(3);
    add_listeners(network.add_holders(0..1, Busy), 1..HOLDER_COUNT, WithholdsEpoch(0)).run_for(10);
    let listeners = std::mem::take(&mut network.listeners);
    network.events.extend(network.behaviors.keys().map(|&connection| Event::Disconnected(connection)));
    network.run_for(60).listeners = listeners;
    network.dialed_listeners.clear();
    let visited_count = network.run_for(45).dialed_listeners.len();
    assert!(visited_count >= 140, "{visited_count}");
}

/// Returns a node with the default number of symbols.
fn create_large_epoch_holder(inventory: Inventory, min_saved_slices: u32) -> Network {
    let mut network = Network::with_config(1, inventory, |config| {
        (config.coding.symbol_count, config.coding.min_saved_slices) = (1024, min_saved_slices);
        config.block_interval_ms = 3_600_000;
        config.peering.limit_connections(MIN_CONNECTION_LIMIT);
    });
    network.answers_pings = true;
    network
}

#[test]
fn audit_returns_to_the_holders_whose_symbols_make_further_samples_verifiable() {
    let mut network = create_large_epoch_holder(create_inventory(0..0), 87);
    add_listeners(network.add_holders(0..1, Honest), 1..97, Honest)
        .run_for(1)
        .protocol
        .request_audit(Some(0));
    while network.run_for(1).get_status().coverage.audit_count == 0 {}
    let slice_count = network.get_status().coverage.live_slice_count;
    assert!(slice_count >= Some(87), "{slice_count:?} after {:?}", network.elapsed);
}

#[test]
fn default_drain_ends_beside_a_third_of_liars_and_not_beside_a_majority() {
    for behavior in [Corrupt, Busy, Silent] {
        for (honest_share, expected) in [(10, true), (6, false)] {
            let mut network = create_limited_node(1, create_inventory(0..2));
            let get_behavior = |index| if index % 15 < honest_share { Honest } else { behavior };
            network.listeners.extend((1..241).map(|index| (index, (index, get_behavior(index)))));
            network.has_tail_on_listeners = true;
            network.protocol.start_drain(Vec::new());
            network.add_records(1..241).add_holders(1..2, Honest);
            network.step = Duration::from_millis(100);
            let is_drained = (0..100).any(|_| network.run_for(1).protocol.get_drain_status().is_drained);
            let missing = network.protocol.get_drain_status().missing;
            assert_eq!(is_drained, expected, "{behavior:?}, {honest_share}: {missing:?}");
        }
    }
}
