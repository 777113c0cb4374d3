//! What a leaving node must hand over, and what releases it from that.

use std::time::Duration;

use cistern_code::certificates::{HeightMask, IntervalSummary};
use cistern_protocol::peers::{MANIFEST_KEYS_CAPABILITY, TEMPORARY_PEERS_CAPABILITY};
use cistern_protocol::*;

use super::drain::*;
use super::network::Behavior::*;
use super::network::*;
use super::visits::{add_listeners, create_certificate_holder};
use crate::certificates::harness::create_bundle;
use crate::common::*;

const ONE_CERTIFICATE_WEIGHT: u64 = IntervalSummary::HEIGHT_WEIGHT as u64;

fn describe_missing(network: &Network) -> String {
    network.protocol.get_drain_status().missing.join("; ")
}

fn set_raw_certificates(network: &mut Network, heights: &[u64]) {
    let summary = IntervalSummary { raw_heights: heights.iter().copied().collect(), ..Default::default() };
    network
        .events
        .push(Event::Outcome(Outcome::Certificate(CertificateOutcome::Changed(vec![(0, summary)]))));
}

fn set_coded_certificate(network: &mut Network) {
    network.bundle = Some(create_bundle(1, 0));
    let summary = IntervalSummary { coded_heights: HeightMask::from_iter([1]), ..Default::default() };
    network
        .events
        .push(Event::Outcome(Outcome::Certificate(CertificateOutcome::Changed(vec![(0, summary)]))));
}

#[test]
fn bodies_of_a_hidden_chain_are_handed_over_once_it_returns() {
    let required = Box::new(RequiredData { hidden_end_height: 2, ..Default::default() });
    let mut network = Network::new(1, Inventory { required, ..create_inventory(0..2) });
    network.events.push(Event::Outcome(Outcome::ChainChanged { tip: None, sealed: Vec::new() }));
    network.run_for(1).protocol.start_drain(vec![vec![([127, 1, 1, 1], 1001).into()]]);
    assert!(!is_drained_after(&mut network, 5));
    network.events.push(Event::Outcome(network.describe_chain()));
    network.inventory.required.hidden_end_height = 0;
    network.publish_inventory();
    assert!(!is_drained_after(&mut network, 5));
    assert!(is_drained_after(network.add_raw_holders(0..1, Honest), 5));
    assert!(network.requests.contains(&Request::Bodies { heights: 0..2 }));
}

#[test]
fn lost_bodies_block_a_drain_until_their_epoch_is_rebuilt_and_proven() {
    for (behavior, expected) in [(Busy, false), (Honest, true)] {
        let required = Box::new(RequiredData { raw_heights: create_set(0..2), ..Default::default() });
        let mut network = start_drain_with_inventory(1, Inventory { required, ..create_inventory(0..0) });
        assert_eq!(is_drained_after(network.add_holders(100..112, behavior), 30), expected);
        let missing = describe_missing(&network);
        assert_eq!(missing.contains("2 raw bodies, from height 0 on, are damaged"), !expected, "{missing}");
        assert!(!missing.contains("add nodes") && network.inventory.raw_heights.is_empty(), "{missing}");
    }
}

#[test]
fn last_bodies_are_released_by_a_proof_of_their_epoch_once_it_is_sealed() {
    let mut network = Network::new(1, Inventory { raw_heights: create_set(0..1), ..Inventory::default() });
    network.answers_pings = true;
    network.protocol.start_drain(vec![vec![([127, 1, 1, 1], 1001).into()]]);
    assert!(is_drained_after(network.add_holders(100..112, Honest), 30), "{}", describe_missing(&network));
    assert_eq!(network.pruned_epochs, [0]);
}

#[test]
fn lost_slice_blocks_a_drain_until_an_audit_finds_its_epoch_saved() {
    let required = Box::new(RequiredData { slice_epochs: create_set(0..1), ..Default::default() });
    let mut network = start_drain_with_inventory(1, Inventory { required, ..Inventory::default() });
    assert!(!is_drained_after(network.add_holders(100..101, Honest), 20));
    assert!(describe_missing(&network).contains("1 slices, from epoch 0 on, are damaged"));
    assert!(is_drained_after(network.add_holders(101..112, Honest), 30));
}

#[test]
fn saved_mark_releases_no_slice() {
    for (holder_count, expected) in [(4, false), (12, true)] {
        let inventory = Inventory { saved_epochs: create_set(0..1), ..create_inventory(0..0) };
        let mut network = start_drain_with_inventory(1, inventory);
        assert_eq!(is_drained_after(network.add_holders(100..100 + holder_count, Honest), 30), expected);
    }
}

#[test]
fn audit_releases_a_slice_only_while_it_is_recent() {
    let mut network = start_drain_with_inventory(1, create_inventory(0..0));
    assert!(is_drained_after(network.add_holders(100..112, Honest), 30));
    network.step = Duration::from_millis(200);
    assert!(is_drained_after(&mut network, 620));
    network.events.extend((4..=12).map(|index| Event::Disconnected(ConnectionId(index))));
    assert!(!is_drained_after(&mut network, 620));
}

#[test]
fn leaving_node_fetches_no_later_body_and_hands_over_any_that_it_gets() {
    let mut network = start_drain(1);
    let tip = create_stored_state(4, Inventory::default()).tip;
    network.events.push(Event::Outcome(Outcome::ChainChanged { tip, sealed: Vec::new() }));
    network.events.push(Event::StreamOpened { stream: StreamId(1), heights: 3..4 });
    assert!(!is_drained_after(network.add_raw_holders(0..1, Late(Duration::from_secs(1))), 0));
    network.run_for(1).add_raw_holders(1..2, Honest).edit_announcements(|announcement| {
        (announcement.tip, announcement.raw_heights) = (tip, create_set(0..4));
    });
    assert!(network.run_for(10).protocol.get_drain_status().is_drained);
    assert_eq!(network.inventory.raw_heights, create_set(0..2));

    network.inventory.raw_heights.insert(2..3);
    network.publish_inventory();
    assert!(!network.run_steps(STEP).protocol.get_drain_status().is_drained);
    assert!(describe_missing(network.run_for(5)).contains("lacks 1 bodies"));
}

#[test]
fn certificate_that_arrives_after_its_readback_is_read_back_too() {
    let mut network = start_drain_with_inventory(1, Inventory::default());
    set_raw_certificates(&mut network, &[1]);
    let slice = network.get_status().slice_id;
    assert!(is_drained_after(network.add_holders(slice..slice + 1, Honest), 5));
    set_raw_certificates(&mut network, &[0, 1]);
    network.behaviors.insert(ConnectionId(1), Corrupt);
    assert!(!is_drained_after(&mut network, 5));
}

#[test]
fn certificates_outside_the_schedule_need_no_successor() {
    let mut network = Network::with_config(4, Inventory::default(), |config| {
        config.certificate_schedule = Some(cistern_ledger::CertificateSchedule::from_interval(5).unwrap());
    });
    set_raw_certificates(&mut network, &[3, 5]);
    network.run_for(1).protocol.start_drain(vec![vec![([127, 1, 1, 1], 1001).into()]]);
    let tip = create_stored_state(8, Inventory::default()).tip;
    let slice = network.get_status().slice_id;
    network.add_holders(slice..slice + 1, Honest).edit_announcements(|announcement| announcement.tip = tip);
    assert!(network.run_for(5).protocol.get_drain_status().is_drained);
    assert!(
        network
            .requests
            .contains(&Request::Certificates { interval: 0, heights: HeightMask::from_iter([5]) })
    );
}

#[test]
fn leaving_node_seeks_a_proof_for_certificates_that_barely_exceed_the_cap() {
    let mut network = create_certificate_holder(true);
    let heights = network.bundle.as_ref().unwrap().get_heights();
    let summary = IntervalSummary { coded_heights: heights, raw_heights: heights, excess_bytes: 1 };
    network
        .events
        .push(Event::Outcome(Outcome::Certificate(CertificateOutcome::Changed(vec![(0, summary)]))));
    assert_eq!(add_listeners(&mut network, 1..140, Honest).run_for(20).bundle_retentions, []);
    network.protocol.start_drain(Vec::new());
    assert_eq!(network.run_for(60).bundle_retentions, [BundleRetention::Shard]);
}

#[test]
fn part_of_an_epoch_is_fetched_only_from_a_leaving_peer_and_among_too_few_holders() {
    for (capabilities, holder_count, expected) in [
        (LEAVING_CAPABILITIES, 1, true),
        (TEMPORARY_PEERS_CAPABILITY, 1, false),
        (LEAVING_CAPABILITIES, MIN_SAVED_SLICES, false),
    ] {
        let mut network = Network::new(1, create_inventory(0..0));
        (network.answers_pings, network.dial_failure) = (true, Some(DialFailure::Rejected));
        set_capabilities(&mut network.add_records(10..11).add_holders(0..1, Honest).events, capabilities);
        network.edit_announcements(|announcement| announcement.raw_heights = create_set(1..2));
        network.add_holders(1..1 + holder_count, Honest).run_for(15);
        assert_eq!(
            network.requests.contains(&Request::Bodies { heights: 1..2 }),
            expected,
            "{capabilities}, {holder_count}"
        );
        assert_eq!(network.inventory.raw_heights.contains(&1), expected);
    }
}

#[test]
fn node_that_leaves_during_its_join_fetches_no_further_history() {
    let mut network =
        Network::new(20, Inventory { slice_epochs: create_set(19..20), ..Inventory::default() });
    network.answers_pings = true;
    network.protocol.start_drain(vec![vec![([127, 1, 1, 1], 1001).into()]]);
    let tip = create_stored_state(40, Inventory::default()).tip;
    network.add_holders(100..112, Honest).edit_announcements(|announcement| announcement.tip = tip);
    assert!(network.run_for(30).protocol.get_drain_status().is_drained, "{}", describe_missing(&network));
    assert_eq!(network.inventory.slice_epochs, create_set(19..20));
}

#[test]
fn leaving_node_runs_no_audit_that_its_drain_does_not_need() {
    let mut network = start_drain_with_inventory(1, create_inventory(0..0));
    assert!(is_drained_after(network.add_holders(100..112, Honest), 30));
    network.inventory.saved_epochs.clear();
    network.publish_inventory();
    network.step = Duration::from_millis(200);
    assert_eq!(network.run_for(500).get_status().coverage.audit_count, 1);
}

#[test]
fn absent_slice_may_be_hidden_and_needs_an_audit_or_a_successor_with_its_epoch() {
    for (id_offset, offers_raw, holder_count, expected) in
        [(1, false, 0, false), (0, false, 0, true), (1, true, 0, true), (1, false, 12, true)]
    {
        let mut network = start_drain_with_inventory(1, Inventory::default());
        network.add_peer(network.get_status().slice_id ^ id_offset, Honest, None, true, offers_raw);
        let is_drained = is_drained_after(network.add_holders(100..100 + holder_count, Honest), 30);
        assert_eq!(is_drained, expected, "{id_offset}, {offers_raw}, {holder_count}");
        assert_eq!(describe_missing(&network).contains("no slice of 1 sealed epochs"), !expected);
    }
}

#[test]
fn repair_droplets_need_a_successor_that_has_minted_its_own_unless_the_slices_suffice() {
    for (has_minted, holder_count, expected) in [(false, 0, false), (true, 0, true), (false, 3, true)] {
        let inventory = Inventory { repair_epochs: create_set(0..1), ..create_inventory(0..0) };
        let mut network = start_drain_with_inventory(1, inventory);
        network.lists_repairs = true;
        let slice = network.get_status().slice_id;
        network.add_holders(slice..slice + 1, Honest).edit_announcements(|announcement| {
            announcement.repair_epochs = create_set(0..u64::from(has_minted))
        });
        let is_drained = is_drained_after(network.add_holders(100..100 + holder_count, Honest), 30);
        assert_eq!(is_drained, expected, "{has_minted}, {holder_count}: {}", describe_missing(&network));
        assert_eq!(describe_missing(&network).contains("repair droplets of 1 epochs"), !expected);
    }
}

#[test]
fn successor_of_an_unsaved_slice_must_announce_the_coded_certificates() {
    for (certificate_weight, expected) in [(0, false), (ONE_CERTIFICATE_WEIGHT, true)] {
        let mut network = start_drain_with_inventory(1, create_inventory(0..0));
        set_coded_certificate(&mut network);
        let slice = network.get_status().slice_id;
        network
            .add_holders(slice..slice + 1, Honest)
            .edit_announcements(|announcement| announcement.certificate_weight = certificate_weight);
        assert_eq!(is_drained_after(&mut network, 30), expected, "{}", describe_missing(&network));
    }
}

#[test]
fn archived_bodies_need_no_successor_once_an_audit_finds_them_saved() {
    for (holder_count, expected) in [(2, false), (12, true)] {
        let epochs = create_set(0..1);
        let inventory =
            Inventory { archived_epochs: epochs.clone(), saved_epochs: epochs, ..create_inventory(0..2) };
        let mut network = start_drain_with_inventory(1, inventory);
        assert_eq!(is_drained_after(network.add_holders(100..100 + holder_count, Honest), 30), expected);
    }
}

#[test]
fn node_that_cannot_store_the_slice_of_its_last_bodies_is_drained() {
    let mut network = Network::new(2, create_inventory(2..3));
    (network.answers_pings, network.is_slice_write_failing, network.prune_failure_count) =
        (true, true, u32::MAX);
    network.protocol.start_drain(vec![vec![([127, 1, 1, 1], 1001).into()]]);
    let tip = create_stored_state(4, Inventory::default()).tip;
    network.add_holders(100..112, Honest).edit_announcements(|announcement| announcement.tip = tip);
    assert!(network.run_for(60).protocol.get_drain_status().is_drained, "{}", describe_missing(&network));
}

#[test]
fn leaving_peer_that_offers_many_parts_does_not_block_the_part_of_another() {
    let mut network = Network::new(20, Inventory { slice_epochs: create_set(0..20), ..Inventory::default() });
    (network.answers_pings, network.dial_failure) = (true, Some(DialFailure::Rejected));
    // The first 19 epochs have enough holders.
    network
        .add_records(10..11)
        .add_holders(2..12, Busy)
        .edit_announcements(|announcement| announcement.slice_epochs = create_set(0..19));
    set_capabilities(
        &mut network.run_for(1).add_holders(0..2, WithholdsEpoch(19)).events,
        LEAVING_CAPABILITIES,
    );
    network.edit_announcements(|announcement| {
        let epochs = if announcement.slice == 0 { 0..19 } else { 19..20 };
        announcement.raw_heights = epochs.map(|epoch| 2 * epoch..2 * epoch + 1).collect();
    });
    assert_eq!(network.run_for(30).inventory.raw_heights, create_set(38..39));
}

#[test]
fn copies_under_manifest_keys_release_an_encoded_slice_only_after_a_proof() {
    for (behavior, expected) in [(ForgedCopy, false), (Honest, true)] {
        let mut network = start_drain_with_inventory(1, create_inventory(0..0));
        let is_drained = is_drained_after(network.add_copiers(100..112, behavior), 30);
        assert_eq!(is_drained, expected, "{behavior:?}: {}", describe_missing(&network));
        assert!(!network.hashing_times.is_empty(), "{behavior:?}");
    }
}

#[test]
fn failed_proofs_make_a_leaving_node_store_only_one_epoch_raw() {
    let mut network = Network::new(5, Inventory { slice_epochs: create_set(0..5), ..Inventory::default() });
    network.answers_pings = true;
    network.protocol.start_drain(vec![vec![([127, 1, 1, 1], 1001).into()]]);
    let tip = create_stored_state(10, Inventory::default()).tip;
    network.add_copiers(100..112, Honest).edit_announcements(|announcement| announcement.tip = tip);
    // No copier can send its droplet hashes.
    set_capabilities(&mut network.events, TEMPORARY_PEERS_CAPABILITY | MANIFEST_KEYS_CAPABILITY);
    assert!(!network.run_for(120).protocol.get_drain_status().is_drained);
    assert_eq!(network.inventory.raw_heights, create_set(0..2));
}

#[test]
fn holders_that_declare_copies_or_no_shards_do_not_end_the_audit_of_a_drain() {
    let mut network = start_drain_with_inventory(1, create_inventory(0..0));
    set_coded_certificate(&mut network);
    // These liars are sampled first.
    network.add_copiers(100..106, Honest).add_holders(106..112, Honest);
    network.edit_announcements(|announcement| announcement.load = Load::Serving);
    network.add_holders(112..124, Honest).edit_announcements(|announcement| {
        announcement.certificate_weight = u64::from(announcement.load == Load::Idle) * ONE_CERTIFICATE_WEIGHT;
    });
    assert!(is_drained_after(&mut network, 30), "{}", describe_missing(&network));
    assert_eq!(network.hashing_times, []);
}

#[test]
fn copies_under_manifest_keys_release_no_copied_slice() {
    let inventory = Inventory { key_copy_epochs: create_set(0..1), ..create_inventory(0..0) };
    let mut network = start_drain_with_inventory(1, inventory);
    let is_drained = is_drained_after(network.add_copiers(100..112, ForgedCopy), 30);
    assert!(!is_drained);
}

#[test]
fn true_copies_release_a_copied_slice_after_a_proof() {
    for role in [Role::Full, Role::Storage] {
        let inventory = Inventory { key_copy_epochs: create_set(0..1), ..create_inventory(0..0) };
        let mut network = Network::with_config(1, inventory, |config| config.role = role);
        network.answers_pings = true;
        network.protocol.start_drain(vec![vec![([127, 1, 1, 1], 1001).into()]]);
        let is_drained = is_drained_after(network.add_copiers(100..112, Honest), 30);
        assert!(is_drained, "{role:?}: {}", describe_missing(&network));
        assert!(!network.hashing_times.is_empty() && network.inventory.raw_heights.is_empty(), "{role:?}");
    }
}

#[test]
fn hidden_repair_droplets_need_a_successor() {
    let required = Box::new(RequiredData { repair_epochs: create_set(0..1), ..Default::default() });
    let mut network = start_drain_with_inventory(1, Inventory { required, ..create_inventory(0..0) });
    let slice = network.get_status().slice_id;
    assert!(!is_drained_after(network.add_holders(slice..slice + 1, Honest), 30));
    assert!(describe_missing(&network).contains("lacks repair droplets of 1 epochs"));
}

#[test]
fn successor_must_send_back_true_repair_droplets() {
    for behavior in [&Honest, &Corrupt, &Busy, &WithholdsEpoch(0)] {
        let inventory = Inventory { repair_epochs: create_set(0..1), ..create_inventory(0..0) };
        let mut network = start_drain_with_inventory(1, inventory);
        network.lists_repairs = true;
        let slice = network.get_status().slice_id;
        (network.add_holders(slice..slice + 1, OnlySlice(behavior)))
            .edit_announcements(|announcement| announcement.repair_epochs = create_set(0..1));
        let is_drained = is_drained_after(&mut network, 60);
        assert_eq!(is_drained, *behavior == Honest, "{behavior:?}: {}", describe_missing(&network));
    }
}

#[test]
fn successor_must_send_back_the_bodies_that_replace_repair_droplets() {
    for behavior in [Honest, WithholdsBodies] {
        let inventory = Inventory { repair_epochs: create_set(0..1), ..create_inventory(0..0) };
        let mut network = start_drain_with_inventory(1, inventory);
        let slice = network.get_status().slice_id;
        let is_drained = is_drained_after(network.add_raw_holders(slice..slice + 1, behavior), 30);
        assert_eq!(is_drained, behavior == Honest, "{behavior:?}: {}", describe_missing(&network));
    }
}

#[test]
fn successor_must_send_back_a_shard_or_the_certificates() {
    for (behavior, expected) in [
        (Honest, true),
        (RawCertificates, true),
        (OnlyDroplets(&Corrupt), false),
        (OnlyDroplets(&Busy), false),
    ] {
        let mut network = start_drain_with_inventory(1, create_inventory(0..0));
        set_coded_certificate(&mut network);
        let slice = network.get_status().slice_id;
        (network.add_holders(slice..slice + 1, behavior))
            .edit_announcements(|announcement| announcement.certificate_weight = ONE_CERTIFICATE_WEIGHT);
        assert_eq!(
            is_drained_after(&mut network, 30),
            expected,
            "{behavior:?}: {}",
            describe_missing(&network)
        );
    }
}

#[test]
fn shards_stay_in_the_custody_while_the_holders_of_saved_slices_announce_none() {
    for (certificate_weight, expected) in [(0, false), (ONE_CERTIFICATE_WEIGHT, true)] {
        let mut network = start_drain_with_inventory(1, create_inventory(0..0));
        set_coded_certificate(&mut network);
        (network.add_holders(100..112, Honest))
            .edit_announcements(|announcement| announcement.certificate_weight = certificate_weight);
        assert_eq!(is_drained_after(&mut network, 30), expected, "{}", describe_missing(&network));
        assert_eq!(describe_missing(&network).contains("only a shard of the certificates"), !expected);
    }
}

#[test]
fn shards_stay_in_the_custody_of_a_node_with_all_bodies() {
    let mut network = start_drain(1);
    set_coded_certificate(&mut network);
    assert!(!is_drained_after(network.add_raw_holders(100..101, Honest), 30));
    assert!(describe_missing(&network).contains("only a shard of the certificates"));
}

#[test]
fn announcements_release_no_shard_of_a_bundle_that_the_holders_lack() {
    for (behavior, expected) in [(&Corrupt, false), (&Busy, false), (&Honest, true)] {
        let mut network = start_drain_with_inventory(1, create_inventory(0..0));
        set_coded_certificate(&mut network);
        (network.add_holders(100..112, OnlyDroplets(behavior)))
            .edit_announcements(|announcement| announcement.certificate_weight = ONE_CERTIFICATE_WEIGHT);
        let is_drained = is_drained_after(&mut network, 60);
        assert_eq!(is_drained, expected, "{behavior:?}: {}", describe_missing(&network));
    }
}

#[test]
fn shard_is_released_by_holders_of_its_bundle_beside_a_third_of_liars() {
    for (honest_count, behavior, expected) in [
        (140, &Corrupt, true),
        (140, &Busy, true),
        (140, &Silent, true),
        (140, &Dripping, true),
        (100, &Corrupt, false),
    ] {
        let mut network = create_certificate_holder(false);
        network.add_holders(1..honest_count, Honest).add_holders(honest_count..210, OnlyDroplets(behavior));
        network.edit_announcements(|announcement| {
            announcement.certificate_weight = 20 * ONE_CERTIFICATE_WEIGHT;
            announcement.tip = create_stored_state(200 * BLOCKS_PER_EPOCH, Inventory::default()).tip;
        });
        network.protocol.start_drain(vec![vec![([127, 1, 1, 1], 1001).into()]]);
        let is_drained = network.run_for(60).protocol.get_drain_status().is_drained;
        assert_eq!(is_drained, expected, "{honest_count}, {behavior:?}: {}", describe_missing(&network));
    }
}

#[test]
fn second_drain_proves_the_shards_again() {
    for (behavior, expected) in [(&Corrupt, false), (&Honest, true)] {
        let mut network = start_drain_with_inventory(0, create_inventory(0..0));
        set_coded_certificate(&mut network);
        (network.add_holders(100..112, Honest))
            .edit_announcements(|announcement| announcement.certificate_weight = ONE_CERTIFICATE_WEIGHT);
        assert!(is_drained_after(&mut network, 30), "{}", describe_missing(&network));
        network.behaviors.values_mut().for_each(|held| *held = OnlyDroplets(behavior));
        network.protocol.start_drain(Vec::new());
        assert_eq!(
            is_drained_after(&mut network, 30),
            expected,
            "{behavior:?}: {}",
            describe_missing(&network)
        );
    }
}
