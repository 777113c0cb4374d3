//! Proofs and the storage cap while joiners fill the holders' uplinks and inbound slots.

use std::ops::Range;
use std::time::Duration;

use cistern_protocol::*;

use super::network::Behavior::{self, *};
use super::network::*;
use super::visits::add_listeners;
use crate::common::receive_announcement;

const REQUIRED_SLICE_COUNT: u32 = 20;

/// Returns a node that keeps its peers, and whose rebuild of an epoch verifies too few holders for a proof.
fn create_node(epoch_count: u64, inventory: Inventory, change_config: impl FnOnce(&mut Config)) -> Network {
    let mut network = Network::with_config(epoch_count, inventory, |config| {
        (config.coding.min_saved_slices, config.block_interval_ms) = (REQUIRED_SLICE_COUNT, 3_600_000);
        change_config(config);
    });
    network.answers_pings = true;
    network
}

fn add_loaded_holders(network: &mut Network, slices: Range<u32>, behavior: Behavior) -> &mut Network {
    network
        .add_holders(slices, behavior)
        .edit_announcements(|announcement| announcement.load = Load::Serving);
    network
}

/// Adds 15 holders that accept dials, and a peer without slices that reports them.
fn add_open_listeners(network: &mut Network) -> &mut Network {
    network.add_holders(0..1, Honest).edit_announcements(|announcement| announcement.slice_epochs.clear());
    add_listeners(network, 50..65, Honest)
}

fn add_full_listeners(network: &mut Network, indices: Range<u8>) -> &mut Network {
    network.full_listeners.extend(indices.clone());
    add_listeners(network, indices, Honest)
}

/// Lets the first `holder_count` peers announce `load`, and their slices of `epoch_count` epochs.
fn announce_load(network: &mut Network, holder_count: u32, epoch_count: u64, load: Load) -> &mut Network {
    for slice in 0..holder_count {
        let announcement =
            Announcement { slice, slice_epochs: create_set(0..epoch_count), load, ..Announcement::default() };
        network.events.push(receive_announcement(slice as u8 + 1, announcement));
    }
    network
}

/// Returns whether the body at `height` was stored at any time within `duration_s`.
fn is_body_stored_within(network: &mut Network, height: u64, duration_s: u64) -> bool {
    (0..duration_s * 4)
        .any(|_| network.run_steps(Duration::from_millis(250)).inventory.raw_heights.contains(&height))
}

#[test]
fn proof_of_the_newest_epoch_waits_until_the_load_of_the_holders_ends() {
    let mut network = create_node(1, create_inventory(0..2), |_| {});
    add_listeners(add_loaded_holders(&mut network, 0..20, Honest), 100..200, Honest).run_for(50);
    assert_eq!(network.requests, []);
    // A tour starts with 32 dials.
    assert!(network.dial_count < 32, "{}", network.dial_count);
    assert_eq!(announce_load(&mut network, 20, 1, Load::Idle).run_for(25).pruned_epochs, [0]);
}

#[test]
fn joiners_among_the_peers_do_not_hide_the_load_of_the_holders() {
    let mut network = create_node(1, create_inventory(0..2), |_| {});
    network.add_holders(0..100, Honest);
    network.edit_announcements(|announcement| {
        announcement.load = if announcement.slice < 20 { Load::Serving } else { Load::Syncing }
    });
    assert_eq!(network.run_for(20).requests, []);
}

#[test]
fn claims_of_load_delay_a_proof_by_at_most_ten_minutes() {
    let mut network = create_node(1, create_inventory(0..2), |_| {});
    assert_eq!(add_loaded_holders(&mut network, 0..20, Honest).run_for(590).pruned_epochs, [0; 0]);
    assert_eq!(network.run_for(25).pruned_epochs, [0]);
}

#[test]
fn periodic_audit_ends_the_wait_of_a_proof() {
    let mut network = create_node(1, create_inventory(0..2), |config| {
        config.coverage.audit_interval = std::time::Duration::from_secs(60)
    });
    assert_eq!(add_loaded_holders(&mut network, 0..20, Honest).run_for(200).pruned_epochs, [0]);
}

#[test]
fn a_third_of_the_dialed_peers_and_any_inbound_ones_delay_no_proof() {
    let mut network = create_node(1, create_inventory(0..2), |_| {});
    (30..90).for_each(|slice| _ = network.add_peer(slice, Honest, None, false, false));
    add_loaded_holders(&mut network, 0..10, Honest).add_holders(10..30, Honest);
    assert_eq!(network.run_for(3).pruned_epochs, [0]);
}

#[test]
fn load_delays_no_proof_of_two_epochs_or_on_a_full_disk() {
    for (epoch_count, spare_epoch_count) in [(2, None), (1, Some(0))] {
        let inventory = Inventory {
            slice_epochs: create_set(0..epoch_count),
            spare_epoch_count,
            ..create_inventory(0..epoch_count * BLOCKS_PER_EPOCH)
        };
        let mut network = create_node(epoch_count, inventory, |_| {});
        add_loaded_holders(&mut network, 0..20, Honest).run_for(3);
        assert_eq!(network.pruned_epochs, Vec::from_iter(0..epoch_count));
    }
}

fn count_samples(network: &Network) -> usize {
    network.requests.iter().filter(|request| matches!(request, Request::DropletRange { .. })).count()
}

#[test]
fn decoded_epoch_waits_in_memory_until_the_load_of_the_holders_ends() {
    let mut network = create_node(1, create_inventory(0..1), |_| {});
    add_full_listeners(add_loaded_holders(&mut network, 0..10, Honest), 100..110);
    assert!(!is_body_stored_within(&mut network, 1, 100));
    assert_eq!(count_samples(&network), 0);
    announce_load(&mut network, 10, 1, Load::Idle).full_listeners.clear();
    assert!(!is_body_stored_within(&mut network, 1, 60));
    assert_eq!(network.pruned_epochs, [0]);
    assert_eq!(network.opened_epochs, [0]);
}

#[test]
fn joiner_among_loaded_holders_seeks_no_proof_before_it_has_caught_up() {
    let inventory = Inventory { raw_heights: create_set(0..1), ..Inventory::default() };
    let mut network = create_node(2, inventory, |_| {});
    add_loaded_holders(&mut network, 0..20, WithholdsEpoch(1)).run_for(3);
    assert_eq!((network.get_status().missing_slice_count, count_samples(&network)), (1, 0));
    network.behaviors.values_mut().for_each(|behavior| *behavior = Honest);
    assert!(!is_body_stored_within(&mut network, 1, 40));
    assert_eq!(network.pruned_epochs, [0]);
}

#[test]
fn decoded_epoch_is_not_stored_while_holders_have_no_free_slot() {
    let mut network = create_node(1, create_inventory(0..1), |_| {});
    add_full_listeners(add_open_listeners(&mut network), 100..105);
    assert!(!is_body_stored_within(&mut network, 1, 200));
    network.full_listeners.clear();
    assert!(!is_body_stored_within(&mut network, 1, 20));
    assert_eq!(network.pruned_epochs, [0]);
}

#[test]
fn samples_last_while_full_holders_are_dialed_again() {
    let mut network = create_node(1, create_inventory(0..2), |_| {});
    add_full_listeners(add_open_listeners(&mut network), 100..105).run_for(100);
    network.full_listeners.clear();
    assert_eq!(network.run_for(20).pruned_epochs, [0]);
    assert_eq!(network.requests.len(), 2 * REQUIRED_SLICE_COUNT as usize);
}

#[test]
fn decoded_epoch_is_stored_if_the_reached_holders_are_too_few_despite_their_load() {
    let mut network = create_node(1, create_inventory(0..1), |_| {});
    network.dial_failure = Some(DialFailure::Rejected);
    add_full_listeners(add_open_listeners(&mut network), 100..104).add_records(110..200);
    assert!(is_body_stored_within(&mut network, 1, 10));
}

#[test]
fn decoded_epoch_yields_its_memory_to_the_next_one_and_stays_partly_raw() {
    let inventory = Inventory { raw_heights: create_set(0..1), ..Inventory::default() };
    let mut network =
        create_node(3, inventory, |config| config.decode_budget_bytes = config.coding.epoch_bytes);
    add_full_listeners(add_open_listeners(&mut network), 100..105);
    assert!(!is_body_stored_within(&mut network, 1, 45));
    assert_eq!(network.get_status().missing_slice_count, 0);
    network.full_listeners.clear();
    assert!(!is_body_stored_within(&mut network, 1, 30));
    assert_eq!(network.pruned_epochs, [0]);
}

#[test]
fn decoded_epoch_that_most_holders_keep_raw_is_stored_at_once() {
    let mut network =
        create_node(1, Inventory { raw_heights: create_set(0..1), ..Inventory::default() }, |_| {});
    add_loaded_holders(network.add_raw_holders(0..15, WithholdsBodies), 15..20, Honest);
    assert!(is_body_stored_within(&mut network, 1, 15));
}

#[test]
fn old_tails_of_returning_peers_are_no_sign_that_an_epoch_is_unsaved() {
    // The node has used up its budget, and its dials are slow.
    let inventory = Inventory { slice_epochs: create_set(1..30), ..create_inventory(2..18) };
    let mut network = create_node(30, inventory, |_| {});
    network.add_holders(0..5, Honest).edit_announcements(|announcement| {
        (announcement.slice_epochs, announcement.raw_heights) = (create_set(0..0), create_set(0..1))
    });
    assert!(!is_body_stored_within(network.add_holders(5..6, Honest).add_records(10..40), 0, 20));
}

#[test]
fn audit_takes_no_holder_without_a_free_slot_for_lost() {
    let inventory = Inventory { saved_epochs: create_set(0..1), ..create_inventory(0..0) };
    let mut network = create_node(1, inventory, |_| {});
    add_full_listeners(network.add_holders(0..10, Honest), 100..130).protocol.request_audit(None);
    let status = network.run_for(100).get_status().coverage;
    assert_eq!((status.audit_count, status.coverage_alarm), (1, None));
}

#[test]
fn early_audit_of_a_joiner_waits_until_the_load_of_the_holders_ends() {
    let mut network = create_node(1, create_inventory(0..0), |_| {});
    add_listeners(add_loaded_holders(&mut network, 0..20, Honest), 100..200, Honest).run_for(50);
    assert_eq!(network.requests, []);
    assert!(network.dial_count < 32, "{}", network.dial_count);
    assert_eq!(announce_load(&mut network, 20, 1, Load::Idle).run_for(60).get_status().saved_height, Some(1));
}

#[test]
fn block_is_not_unavailable_before_the_search_timeout_while_its_holders_have_no_free_slot() {
    let mut network = create_node(1, Inventory::default(), |_| {});
    network.add_holders(0..1, Honest).edit_announcements(|announcement| {
        (announcement.slice_epochs, announcement.clock_unix_ms) = (create_set(0..0), 1)
    });
    add_full_listeners(&mut network, 100..110);
    assert!((0..50).all(|_| network.run_for(1).get_status().unavailable_height.is_none()));
    assert_eq!(network.run_for(30).get_status().unavailable_height, Some(0));
}

/// Connects ten holders in each of two subnets, of which the first `raw_count` also offer every epoch raw.
fn add_shared_subnets(network: &mut Network, raw_count: u32, behavior: Behavior) -> &mut Network {
    for slice in 0..20 {
        let ip = [127, 9, slice as u8 / 10, slice as u8].into();
        network.add_peer(slice, behavior, Some(ip), true, slice % 10 < raw_count);
    }
    network.add_records(100..200)
}

#[test]
fn one_raw_copy_in_each_subnet_is_no_majority() {
    for (subnet_cap, raw_count, is_write_expected) in
        [(1, 1, false), (100, 1, false), (1, 6, true), (100, 6, true)]
    {
        // The first node has a part of the epoch, and the second has only its slice.
        for raw_heights in [0..1, 0..0] {
            let inventory = Inventory {
                slice_epochs: create_set(0..30),
                saved_epochs: create_set(1..30),
                ..create_inventory(raw_heights.clone())
            };
            let mut network = create_node(30, inventory, |config| config.max_holders_per_subnet = subnet_cap);
            add_shared_subnets(&mut network, raw_count, Honest)
                .edit_announcements(|announcement| announcement.load = Load::Serving);
            network.check_delay = Duration::from_secs(60);
            let is_written = is_body_stored_within(&mut network, 1, 10);
            assert_eq!(is_written, is_write_expected, "{subnet_cap}, {raw_count}, {raw_heights:?}");
        }
    }
}

#[test]
fn one_raw_copy_in_each_subnet_does_not_lift_the_budget() {
    let inventory = Inventory { slice_epochs: create_set(1..30), ..create_inventory(2..18) };
    let mut network = create_node(30, inventory, |_| {});
    add_shared_subnets(&mut network, 1, OnlySamples(&Busy));
    assert!(!is_body_stored_within(&mut network, 0, 10));
}

#[test]
fn decoded_epoch_is_not_stored_while_dials_to_further_holders_are_slow() {
    let mut network = create_node(1, create_inventory(0..1), |_| {});
    network.add_holders(0..10, Honest).add_records(100..200);
    assert!(!is_body_stored_within(&mut network, 1, 25));
}

#[test]
fn one_raw_offer_does_not_suffice_while_the_other_holders_have_no_free_slot() {
    let mut network = create_node(1, create_inventory(0..0), |_| {});
    network
        .add_holders(0..5, Honest)
        .add_raw_holders(5..6, Honest)
        .edit_announcements(|announcement| announcement.clock_unix_ms = 1);
    assert!(!is_body_stored_within(add_full_listeners(&mut network, 100..130), 0, 60));
}
