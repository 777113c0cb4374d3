//! Challenges in a network that has more holders than the node keeps connections.

use std::ops::Range;
use std::time::Duration;

use cistern_code::certificates::{HeightMask, IntervalSummary};
use cistern_protocol::*;

use super::network::Behavior::*;
use super::network::*;
use super::reached_peers::add_advertised_peer;
use crate::certificates::harness::create_bundle;

const REQUIRED_SLICE_COUNT: u32 = 80;
const MAX_SOCKET_COUNT: usize = 64;

/// Returns a node with `epoch_count` raw epochs, and one peer that reports the others.
pub fn create_raw_holder(epoch_count: u64) -> Network {
    let inventory = Inventory {
        slice_epochs: create_set(0..epoch_count),
        ..create_inventory(0..epoch_count * BLOCKS_PER_EPOCH)
    };
    let mut network = Network::with_config(epoch_count, inventory, |config| {
        config.coding.min_saved_slices = REQUIRED_SLICE_COUNT
    });
    network.answers_pings = true;
    network.add_holders(0..1, Honest);
    network
}

pub fn add_listeners(network: &mut Network, indices: Range<u8>, behavior: Behavior) -> &mut Network {
    network.listeners.extend(indices.clone().map(|index| (index, (index, behavior))));
    network.add_records(indices)
}

#[test]
fn one_visit_to_each_holder_proves_several_epochs_within_the_socket_limit() {
    let mut network = create_raw_holder(5);
    add_listeners(&mut network, 1..200, Honest).run_for(10);
    assert_eq!(network.pruned_epochs, [0, 1, 2, 3, 4]);
    assert!(network.max_socket_count <= MAX_SOCKET_COUNT, "{}", network.max_socket_count);
    // The last window of visits is unnecessary.
    assert!(network.dial_count <= REQUIRED_SLICE_COUNT + 32, "{}", network.dial_count);
    assert!(network.run_for(20).socket_count <= 11, "{}", network.socket_count);
}

#[test]
fn a_third_of_liars_only_delays_the_visits() {
    for behavior in [Corrupt, Busy, Silent, Dripping] {
        let mut network = create_raw_holder(1);
        add_listeners(add_listeners(&mut network, 1..85, Honest), 85..128, behavior).run_for(20);
        assert_eq!(network.pruned_epochs, [0], "{behavior:?}");
        assert!(network.max_socket_count <= MAX_SOCKET_COUNT, "{behavior:?}: {}", network.max_socket_count);
    }
}

#[test]
fn holder_that_is_visited_again_counts_once_and_failed_tours_become_rare() {
    let mut network = create_raw_holder(1);
    add_listeners(add_listeners(&mut network, 1..70, Honest), 70..90, Busy).run_for(400);
    assert!(network.pruned_epochs.is_empty());
    // Tours start after about 0, 30, 90 and 210 s.
    assert!((100..250).contains(&network.dial_count), "{}", network.dial_count);
}

#[test]
fn visited_duplicates_count_although_they_sent_no_sample() {
    for (duplicate_count, is_prune_expected) in [(4, true), (30, false)] {
        let mut network = create_raw_holder(1);
        add_listeners(&mut network, 1..85, Honest);
        network.listeners.extend((100..100 + duplicate_count).map(|index| (index, (0, Busy))));
        network.add_records(100..100 + duplicate_count).run_for(25);
        assert_eq!(!network.pruned_epochs.is_empty(), is_prune_expected, "{duplicate_count}");
    }
}

#[test]
fn keys_of_one_host_on_all_connections_do_not_prevent_a_proof() {
    let mut network = create_raw_holder(1);
    (1..40).for_each(|slice| _ = network.add_peer(slice, Honest, Some([127, 9, 9, 1].into()), true, false));
    assert!(network.run_for(1).pruned_epochs.is_empty());
    assert_eq!(add_listeners(&mut network, 50..150, Honest).run_for(10).pruned_epochs, [0]);
}

#[test]
fn holders_that_appear_after_failed_tours_save_the_epoch_at_once() {
    let mut network = create_raw_holder(1);
    assert!(add_listeners(&mut network, 1..75, Honest).run_for(200).pruned_epochs.is_empty());
    assert_eq!(add_listeners(&mut network, 75..85, Honest).run_for(10).pruned_epochs, [0]);
}

/// Returns a node that has only its slice of one epoch, and starts an audit.
fn create_auditor(min_saved_slices: u32) -> Network {
    let mut network = Network::with_config(1, create_inventory(0..0), |config| {
        config.coding.min_saved_slices = min_saved_slices
    });
    network.answers_pings = true;
    network.add_holders(0..1, Honest).protocol.request_audit(None);
    network
}

#[test]
fn audit_reaches_its_target_within_the_socket_limit_beside_a_third_of_liars() {
    for behavior in [Honest, Corrupt, Busy, Silent, Dripping] {
        let mut network = create_auditor(100);
        add_listeners(add_listeners(&mut network, 1..140, Honest), 140..210, behavior);
        while network.run_for(1).get_status().coverage.audit_count == 0 {}
        let status = network.run_for(1).get_status();
        assert!(status.coverage.live_slice_count >= Some(130), "{behavior:?}: {:?}", status.coverage);
        assert_eq!((status.coverage.coverage_alarm, status.saved_height), (None, Some(1)), "{behavior:?}");
        assert!(
            network.max_socket_count <= 2 * MAX_SOCKET_COUNT,
            "{behavior:?}: {}",
            network.max_socket_count
        );
        assert!(network.run_for(30).socket_count <= 11, "{behavior:?}: {}", network.socket_count);
    }
}

#[test]
fn audit_counts_every_holder_of_a_network_that_is_too_small() {
    let mut network = create_auditor(200);
    let coverage = add_listeners(&mut network, 1..190, Honest).run_for(90).get_status().coverage;
    assert!(coverage.live_slice_count >= Some(189) && coverage.coverage_alarm.is_some(), "{coverage:?}");
    assert!(network.max_socket_count <= 2 * MAX_SOCKET_COUNT, "{}", network.max_socket_count);
}

#[test]
fn audit_keeps_its_visit_to_the_only_raw_holder() {
    for raw_index in [2, 50, 100, 149] {
        let mut network = create_auditor(200);
        network.raw_listener = Some(raw_index);
        add_listeners(&mut network, 1..150, Honest).run_for(20);
        assert_eq!(network.inventory.raw_heights, create_set(0..BLOCKS_PER_EPOCH), "{raw_index}");
    }
}

#[test]
fn search_for_certificate_shards_does_not_keep_an_audit_from_dialing() {
    let inventory = Inventory { slice_epochs: create_set(0..200), ..Inventory::default() };
    let mut network = Network::with_config(200, inventory, |config| {
        (config.coding.min_saved_slices, config.peering.max_outbound_count) = (100, 72)
    });
    network.answers_pings = true;
    let summary = IntervalSummary {
        raw_heights: HeightMask::from_iter([1]),
        excess_bytes: 1 << 20,
        ..Default::default()
    };
    network
        .events
        .push(Event::Outcome(Outcome::Certificate(CertificateOutcome::Changed(vec![(0, summary)]))));
    add_listeners(network.add_holders(0..1, Honest), 1..200, Honest).protocol.request_audit(Some(0));
    while network.run_for(1).get_status().coverage.audit_count == 0 {}
    assert_eq!(network.get_status().coverage.coverage_alarm, None);
}

/// Returns a node with saved epochs, and 20 certificates that exceed the cap if `is_raw` and are else pruned.
pub fn create_certificate_holder(is_raw: bool) -> Network {
    let epochs = create_set(0..200);
    let inventory = Inventory { slice_epochs: epochs.clone(), saved_epochs: epochs, ..Inventory::default() };
    let mut network = Network::with_config(200, inventory, |config| {
        (config.coding.min_saved_slices, config.block_interval_ms) = (110, 3_600_000);
        config.certificate_schedule = None;
    });
    let bundle = network.bundle.insert(create_bundle(20, 0));
    let mut summary = IntervalSummary { coded_heights: bundle.get_heights(), ..Default::default() };
    if is_raw {
        (summary.raw_heights, summary.excess_bytes) = (bundle.get_heights(), 1 << 20);
        // The first proof of a node keeps its connections.
        summary.coded_heights = summary.coded_heights | HeightMask::from_iter([30]);
    }
    network
        .events
        .push(Event::Outcome(Outcome::Certificate(CertificateOutcome::Changed(vec![(0, summary)]))));
    network.answers_pings = true;
    network.add_holders(0..1, Honest);
    network
}

/// Returns such a node before its first proof, for which it keeps its connections.
fn create_first_prover() -> Network {
    let mut network = create_certificate_holder(true);
    let heights = network.bundle.as_ref().unwrap().get_heights();
    let summary = IntervalSummary { coded_heights: heights, raw_heights: heights, excess_bytes: 1 << 20 };
    network
        .events
        .push(Event::Outcome(Outcome::Certificate(CertificateOutcome::Changed(vec![(0, summary)]))));
    network
}

#[test]
fn proof_of_certificate_shards_stays_within_the_socket_limit_beside_a_third_of_liars() {
    for behavior in [Honest, Corrupt, Busy, Silent, Dripping] {
        let mut network = create_certificate_holder(true);
        add_listeners(add_listeners(&mut network, 1..140, Honest), 140..210, behavior).run_for(18);
        assert_eq!(network.bundle_retentions, [BundleRetention::Shard], "{behavior:?}");
        assert!(network.max_socket_count <= MAX_SOCKET_COUNT, "{behavior:?}: {}", network.max_socket_count);
    }
}

#[test]
fn visited_witnesses_without_a_shard_stay_in_the_total_of_a_proof() {
    for (behavior, is_first) in [(Corrupt, false), (Silent, false), (Corrupt, true), (Silent, true)] {
        let mut network = if is_first { create_first_prover() } else { create_certificate_holder(true) };
        network
            .listeners
            .extend((1..241).map(|index| (index, (index, if index % 15 < 7 { Honest } else { behavior }))));
        network.add_records(1..241);
        while network.run_for(1).dial_count < 239 {
            assert!(network.elapsed.as_secs() < 60, "{behavior:?}: {}", network.dial_count);
        }
        network.run_for(7);
        assert_eq!(network.bundle_retentions, [], "{behavior:?}, {is_first}");
    }
}

#[test]
fn read_of_certificate_shards_stays_within_the_socket_limit_beside_liars() {
    for behavior in [Honest, Corrupt, Busy, Silent, Dripping] {
        let mut network = create_certificate_holder(false);
        network.inventory.raw_heights = create_set(8..10);
        network.publish_inventory();
        network.events.push(Event::StreamOpened { stream: StreamId(1), heights: 9..10 });
        add_listeners(add_listeners(&mut network, 1..100, Honest), 100..210, behavior).run_for(18);
        assert_eq!(network.bundle_retentions, [BundleRetention::None], "{behavior:?}");
        assert!(
            network.max_socket_count <= 2 * MAX_SOCKET_COUNT,
            "{behavior:?}: {}",
            network.max_socket_count
        );
    }
}

#[test]
fn draw_of_clocks_stays_within_the_socket_limit() {
    let mut network = create_certificate_holder(false);
    (200..210).for_each(|slice| _ = network.add_peer(slice, Honest, None, false, false));
    network.edit_announcements(|announcement| {
        announcement.clock_unix_ms = if announcement.slice < 200 { 1 } else { u64::MAX }
    });
    add_listeners(&mut network, 1..200, Honest).run_for(15);
    assert!(network.dial_count >= 16, "{}", network.dial_count);
    assert!(network.max_socket_count <= MAX_SOCKET_COUNT, "{}", network.max_socket_count);
}

#[test]
fn proof_of_certificate_shards_keeps_its_connections_after_a_failure() {
    let mut network = create_certificate_holder(true);
    add_listeners(add_listeners(&mut network, 1..100, Honest), 100..121, Corrupt).run_for(8);
    assert!(network.max_socket_count <= MAX_SOCKET_COUNT, "{}", network.max_socket_count);
    assert!(network.run_for(20).socket_count > 100, "{}", network.socket_count);
}

#[test]
fn dead_addresses_do_not_delay_the_next_proof_of_certificate_shards() {
    let mut network = create_certificate_holder(true);
    (network.dial_failure, network.dial_delay) = (Some(DialFailure::ConnectTimeout), Duration::from_secs(5));
    // A corrupt peer has no shard, as an honest one has none until the certificates reach it.
    add_listeners(add_listeners(&mut network, 1..100, Honest), 100..121, Corrupt)
        .add_records(121..250)
        .run_for(20);
    network.behaviors.values_mut().for_each(|behavior| *behavior = Honest);
    network.listeners.values_mut().for_each(|(_, behavior)| *behavior = Honest);
    while network.run_for(1).bundle_retentions.is_empty() && network.elapsed.as_secs() < 700 {}
    assert!(network.elapsed.as_secs() < 60, "{:?}", network.elapsed);
}

#[test]
fn replaced_witnesses_stay_in_the_total_of_a_first_proof_and_its_retries() {
    for behavior in [Corrupt, Silent, Busy, Dripping] {
        let mut network = create_first_prover();
        network
            .listeners
            .extend((1..241).map(|index| (index, (index, if index % 15 < 7 { Honest } else { behavior }))));
        network.add_records(1..241);
        while network.run_for(1).dial_count < 239 {
            assert!(network.elapsed.as_secs() < 60, "{behavior:?}: {}", network.dial_count);
        }
        network.listeners.clear();
        assert_eq!(network.run_for(300).bundle_retentions, [], "{behavior:?}");
    }
}

#[test]
fn witnesses_count_from_their_dial_unless_nothing_listens_at_their_address() {
    for (dial_failure, is_prune_expected) in [
        (None, false),
        (Some(DialFailure::HandshakeTimeout), false),
        (Some(DialFailure::ConnectTimeout), true),
        (Some(DialFailure::Rejected), true),
    ] {
        let mut network = create_first_prover();
        network.dial_failure = dial_failure;
        add_listeners(network.add_records(115..245), 1..115, Honest).run_for(120);
        assert_eq!(!network.bundle_retentions.is_empty(), is_prune_expected, "{dial_failure:?}");
    }
}

#[test]
fn silent_witnesses_stay_in_the_total_until_they_have_left() {
    for (dial_failure, is_prune_expected) in
        [(DialFailure::HandshakeTimeout, false), (DialFailure::ConnectTimeout, true)]
    {
        let mut network = create_first_prover();
        let get_behavior = |index| if index % 15 < 7 { Honest } else { Silent };
        network.listeners.extend((1..241).map(|index| (index, (index, get_behavior(index)))));
        network.add_records(1..241);
        while network.run_for(1).dial_count < 239 {}
        let silent_connections = network.behaviors.iter().filter(|(_, behavior)| **behavior == Silent);
        network.events.extend(silent_connections.map(|(&connection, _)| Event::Disconnected(connection)));
        network.listeners.retain(|_, (_, behavior)| *behavior == Honest);
        network.dial_failure = Some(dial_failure);
        network.step = Duration::from_millis(100);
        assert_eq!(network.run_for(550).bundle_retentions, [], "{dial_failure:?}");
        assert_eq!(!network.run_for(800).bundle_retentions.is_empty(), is_prune_expected, "{dial_failure:?}");
    }
}

/// Runs for `duration_s`, in which each dialed holder closes its connection after two seconds.
fn run_with_short_connections(network: &mut Network, duration_s: u64) -> &mut Network {
    let mut connection_counts = vec![1; 2];
    for second in 0..duration_s as usize {
        connection_counts.push(network.run_for(1).behaviors.len() as u64);
        let connections = connection_counts[second] + 1..=connection_counts[second + 1];
        network.events.extend(connections.map(|index| Event::Disconnected(ConnectionId(index))));
    }
    network
}

#[test]
fn witnesses_without_a_shard_stay_in_the_total_when_all_connections_are_short() {
    for behavior in [Corrupt, Silent, Busy] {
        let mut network = create_certificate_holder(true);
        let get_behavior = |index| if index % 15 < 7 { Honest } else { behavior };
        network.listeners.extend((1..241).map(|index| (index, (index, get_behavior(index)))));
        network.add_records(1..241);
        assert_eq!(run_with_short_connections(&mut network, 60).bundle_retentions, [], "{behavior:?}");
    }
}

#[test]
fn witness_that_has_answered_on_a_closed_inbound_connection_counts_after_a_visit() {
    let mut network = create_certificate_holder(true);
    network.full_listeners.extend(1..120);
    add_listeners(&mut network, 1..120, Honest).run_for(2);
    let connections = Vec::from_iter((1..40).map(|index| add_advertised_peer(&mut network, index, index)));
    for event in &mut network.events {
        if let Event::Connected { connection, is_outbound, .. } = event {
            *is_outbound &= !connections.contains(connection);
        }
    }
    network.run_for(2).events.extend(connections.into_iter().map(Event::Disconnected));
    network.full_listeners.clear();
    assert_eq!(run_with_short_connections(&mut network, 15).bundle_retentions, [BundleRetention::Shard]);
}

#[test]
fn connections_of_a_first_proof_of_certificate_shards_stay_for_the_other_intervals() {
    let epochs = create_set(0..300);
    let inventory = Inventory { slice_epochs: epochs.clone(), saved_epochs: epochs, ..Inventory::default() };
    let mut network = Network::with_config(300, inventory, |config| {
        (config.coding.min_saved_slices, config.block_interval_ms) = (110, 3_600_000);
        config.certificate_schedule = None;
    });
    // The peers' bundle lacks the height of the second interval, so that needs a proof for as long as the test runs.
    let masks = [network.bundle.insert(create_bundle(20, 0)).get_heights(), HeightMask::from_iter([456])];
    let summaries = masks.map(|heights| IntervalSummary {
        coded_heights: heights,
        raw_heights: heights,
        excess_bytes: 1 << 20,
    });
    network.events.push(Event::Outcome(Outcome::Certificate(CertificateOutcome::Changed(
        (0..).zip(summaries).collect(),
    ))));
    // A tour would close connections to dial these addresses again.
    network.add_holders(0..1, Honest).add_records(120..150).dial_failure = Some(DialFailure::Rejected);
    add_listeners(&mut network, 1..120, Honest).run_for(7);
    assert_eq!((network.bundle_retentions.len(), network.disconnect_count), (1, 0));
}
