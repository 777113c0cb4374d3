//! Which epochs a joiner keeps raw.

use std::time::Duration;

use cistern_protocol::peers::{STORAGE_ROLE_FLAG, TEMPORARY_PEERS_CAPABILITY};
use cistern_protocol::*;

use super::network::Behavior::*;
use super::network::*;
use crate::common::{create_stored_state, receive_announcement, set_capabilities};

#[test]
fn a_joiner_keeps_an_epoch_raw_although_one_host_offers_enough_droplets() {
    // The second node has copied its slice.
    for inventory in [Inventory::default(), create_inventory(0..0)] {
        let mut network = Network::new(1, inventory);
        (3..10)
            .for_each(|slice| _ = network.add_peer(slice, Honest, Some([127, 9, 0, 1].into()), true, false));
        network.add_raw_holders(0..3, Honest).run_for(2);
        assert_eq!(network.inventory.raw_heights, create_set(0..2));
        assert_eq!(network.requests, [Request::Bodies { heights: 0..2 }]);
        assert!(network.run_for(20).pruned_epochs.is_empty());
    }
}

#[test]
fn a_single_raw_copy_is_fetched_once_the_epoch_is_found_unsaved() {
    let mut network = Network::new(1, Inventory::default());
    network.add_holders(0..4, Honest).add_raw_holders(4..5, Honest);
    assert!(network.run_for(4).inventory.raw_heights.is_empty());
    assert_eq!(network.run_for(15).inventory.raw_heights, create_set(0..2));
    assert_eq!(network.get_status().coverage.coverage_alarm, None);
}

#[test]
fn false_claims_of_slices_do_not_keep_a_joiner_from_fetching_a_raw_copy() {
    let mut network = Network::new(1, create_inventory(0..0));
    network.add_holders(0..4, Honest).add_raw_holders(4..5, Honest).add_holders(5..7, Busy);
    assert_eq!(network.run_for(30).inventory.raw_heights, create_set(0..2));
}

#[test]
fn liars_that_offer_raw_copies_make_a_joiner_store_no_saved_epoch() {
    for (liar_count, behavior) in [(5, Honest), (8, WithholdsBodies)] {
        let mut network = Network::new(3, Inventory::default());
        network.answers_pings = true;
        network.add_raw_holders(0..liar_count, behavior).add_holders(liar_count..10, Honest).run_for(30);
        assert_eq!((network.get_status().held_height, network.inventory.raw_heights.len()), (Some(5), 0));
        // A rebuild proves an epoch only if it draws enough holders. Each other epoch takes one audit.
        assert_eq!(network.run_for(90).get_status().saved_height, Some(5));
        assert!(network.inventory.raw_heights.is_empty() && network.pruned_epochs.is_empty());
    }
}

#[test]
fn joiner_beside_liars_that_offer_raw_copies_proves_its_epochs_within_30_s() {
    for (liar_count, behavior) in [(5, Honest), (8, WithholdsBodies)] {
        let mut network = Network::new(3, Inventory::default());
        network.add_raw_holders(0..liar_count, behavior).add_holders(liar_count..10, Honest).run_for(30);
        assert_eq!(network.get_status().saved_height, Some(5), "saved_height after 30 s");
        assert_eq!(network.get_status().held_height, Some(5));
        assert!(network.inventory.raw_heights.is_empty() && network.pruned_epochs.is_empty());
    }
}

#[test]
fn a_joiner_keeps_every_epoch_that_most_holders_keep_raw() {
    // The second node has copied its slices. The reported addresses hide that the network is small.
    for slice_epochs in [0..0, 0..20] {
        let mut network =
            Network::new(20, Inventory { slice_epochs: create_set(slice_epochs), ..Inventory::default() });
        let status = network.add_raw_holders(0..5, Honest).add_records(10..20).run_for(19).get_status();
        assert_eq!((status.slice_epoch_count, status.unsaved_epoch_count), (20, 20));
        assert!(status.tail_alarm.is_some());
    }
}

#[test]
fn a_node_keeps_every_epoch_that_one_peer_offers_in_a_network_that_is_too_small() {
    let mut network = Network::new(20, Inventory { slice_epochs: create_set(0..20), ..Inventory::default() });
    network.add_holders(0..4, Honest).add_raw_holders(4..5, Honest).run_for(40);
    assert_eq!(count_raw_epochs(&network), 20);
}

#[test]
fn inbound_liars_cannot_make_a_node_exceed_the_budget() {
    let mut network = Network::new(20, Inventory { slice_epochs: create_set(0..20), ..Inventory::default() });
    (10..30).for_each(|slice| _ = network.add_peer(slice, Honest, None, false, true));
    network.add_holders(0..7, Busy).run_for(15);
    assert!(count_raw_epochs(&network) <= MAX_RETAINED_EPOCH_COUNT);
}

#[test]
fn low_disk_space_stops_retention_with_an_alarm_until_space_is_freed() {
    let inventory =
        Inventory { slice_epochs: create_set(0..20), spare_epoch_count: Some(0), ..Inventory::default() };
    let mut network = Network::new(20, inventory);
    let status = network.add_raw_holders(0..5, Honest).run_for(10).get_status();
    assert_eq!(status.unsaved_epoch_count, 0);
    assert!(status.tail_alarm.is_some_and(|alarm| alarm.contains("the disk has no room")));
    network.inventory.spare_epoch_count = None;
    network.publish_inventory();
    assert_eq!(network.run_for(9).get_status().unsaved_epoch_count, 20);
}

#[test]
fn a_joiner_is_ready_only_once_it_stores_the_epochs_that_most_holders_keep_raw() {
    for (raw_holder_count, is_ready_early) in [(3, false), (2, true)] {
        let mut network = Network::new(1, create_inventory(0..0));
        network.add_raw_holders(0..raw_holder_count, Late(Duration::from_secs(2)));
        network.add_holders(raw_holder_count..5, Honest).edit_announcements(|announcement| {
            (announcement.tip, announcement.clock_unix_ms) =
                (create_stored_state(2, Inventory::default()).tip, 1);
        });
        let status = network.run_for(2).get_status();
        assert_eq!((status.ready, status.unsaved_epoch_count), (is_ready_early, 0), "{status:?}");
        let status = network.run_for(10).get_status();
        assert_eq!((status.ready, status.unsaved_epoch_count), (true, 1), "{status:?}");
    }
}

#[test]
fn a_bare_majority_of_raw_offers_suffices_once_the_headers_have_arrived() {
    for (offer_count, offered_height_count, is_fetch_expected) in
        [(5, 100, true), (4, 100, false), (5, 300, false)]
    {
        let mut network = Network::new(1, create_inventory(0..0));
        network.add_raw_holders(0..offer_count, Honest).edit_announcements(|announcement| {
            announcement.raw_heights = create_set(0..offered_height_count)
        });
        // Nine holders save the epoch, so the node would prune it again as soon as it has checked their samples.
        network.check_delay = Duration::from_secs(10);
        let expected_heights = if is_fetch_expected { 0..2 } else { 0..0 };
        assert_eq!(
            network.add_holders(offer_count..9, Honest).run_for(3).inventory.raw_heights,
            create_set(expected_heights)
        );
    }
}

#[test]
fn epochs_that_nobody_offers_raw_take_no_part_of_the_budget() {
    let mut network =
        Network::new(200, Inventory { slice_epochs: create_set(0..200), ..Inventory::default() });
    network
        .add_raw_holders(0..1, Honest)
        .edit_announcements(|announcement| announcement.raw_heights = create_set(10..16));
    assert_eq!(network.add_holders(1..5, Honest).run_for(20).inventory.raw_heights, create_set(10..16));
}

fn count_raw_epochs(network: &Network) -> usize {
    network.inventory.raw_heights.iter().cloned().flatten().count() / BLOCKS_PER_EPOCH as usize
}

#[test]
fn an_archive_cannot_fill_the_disk_of_a_joiner_whose_dials_are_slow() {
    for holder_count in [0, 1] {
        let mut network = Network::new(60, Inventory::default());
        network
            .add_raw_holders(0..1, Honest)
            .add_holders(0..holder_count, Honest)
            .add_records(10..20)
            .run_for(15);
        // The random epochs, and those that it needed first.
        assert!(
            (MAX_RETAINED_EPOCH_COUNT..=2 * MAX_RETAINED_EPOCH_COUNT).contains(&count_raw_epochs(&network))
        );
        let status = network.add_holders(10..20, Honest).run_for(30).get_status();
        assert_eq!((status.slice_epoch_count, count_raw_epochs(&network)), (60, 0));
    }
}

#[test]
fn a_joiner_keeps_all_history_that_only_raw_copies_can_supply() {
    // Either the reported holders are gone, or most connected ones keep the history raw.
    for (dial_failure, raw_holder_count) in [(Some(DialFailure::Rejected), 1), (None, 2)] {
        let mut network = Network::new(20, Inventory::default());
        network.dial_failure = dial_failure;
        (0..raw_holder_count).for_each(|_| _ = network.add_raw_holders(0..1, Honest));
        network.add_holders(0..1, Honest).add_records(10..20).run_for(15);
        assert_eq!(count_raw_epochs(&network), 20);
    }
}

#[test]
fn history_that_a_joiner_stored_during_an_eclipse_is_pruned_afterwards() {
    let mut network = Network::new(20, Inventory::default());
    network.dial_failure = Some(DialFailure::Rejected);
    assert_eq!(count_raw_epochs(network.add_raw_holders(0..1, Honest).add_records(1..10).run_for(10)), 20);
    assert_eq!(count_raw_epochs(network.add_holders(1..10, Honest).run_for(30)), 0);
}

#[test]
fn past_the_budget_a_joiner_keeps_the_epochs_with_the_fewest_raw_copies() {
    let mut network = Network::new(20, Inventory { slice_epochs: create_set(0..20), ..Inventory::default() });
    network
        .add_raw_holders(0..4, Honest)
        .edit_announcements(|announcement| announcement.raw_heights = create_set(8..40));
    let raw_heights = &network.add_raw_holders(4..5, Honest).run_for(40).inventory.raw_heights;
    assert_eq!(raw_heights.gaps(&(0..8)).next(), None);
}

#[test]
fn a_joiner_completes_and_prunes_the_epochs_that_are_sealed_during_its_rebuild() {
    // The node lacks the last body of each of the newest epochs. Peers have pruned them in the second case.
    for (partial_epochs, offered_heights, pruned_count) in [(59..60, 118..120, 1), (50..60, 0..0, 8)] {
        let raw_heights = partial_epochs
            .clone()
            .map(|epoch| epoch * BLOCKS_PER_EPOCH..epoch * BLOCKS_PER_EPOCH + 1)
            .collect();
        let mut network =
            Network::with_config(60, Inventory { raw_heights, ..Inventory::default() }, |config| {
                config.decode_budget_bytes = config.coding.epoch_bytes
            });
        network.add_holders(0..10, Honest).edit_announcements(|announcement| {
            announcement.raw_heights = create_set(offered_heights.clone())
        });
        while network.get_status().slice_epoch_count < 30 {
            network.run_for(1);
        }
        assert!(!network.inventory.slice_epochs.contains(&45));
        assert_eq!(network.pruned_epochs, Vec::from_iter(partial_epochs.take(pruned_count)));
    }
}

#[test]
fn a_joiner_starts_no_unsealed_epoch_while_four_partial_ones_wait_for_droplets() {
    // In the last case the holders are too few for droplets to be preferred.
    for (partial_count, has_stream, holder_count, is_fetch_expected) in
        [(4, false, 10, false), (3, false, 10, true), (4, true, 10, true), (4, false, 1, true)]
    {
        let raw_heights =
            (0..partial_count).map(|epoch| epoch * BLOCKS_PER_EPOCH..epoch * BLOCKS_PER_EPOCH + 1);
        let mut network =
            Network::new(4, Inventory { raw_heights: raw_heights.collect(), ..Inventory::default() });
        let (heights, tip) = (8..9, create_stored_state(9, Inventory::default()).tip);
        network.events.push(Event::Outcome(Outcome::ChainChanged { tip, sealed: Vec::new() }));
        network.events.extend(
            has_stream.then(|| Event::StreamOpened { stream: StreamId(1), heights: heights.clone() }),
        );
        network.add_holders(0..holder_count, Late(Duration::from_secs(3))).edit_announcements(
            |announcement| (announcement.tip, announcement.raw_heights) = (tip, create_set(heights.clone())),
        );
        let is_fetched = network.run_for(2).requests.contains(&Request::Bodies { heights: heights.clone() });
        assert_eq!(is_fetched, is_fetch_expected, "{partial_count}, {has_stream}, {holder_count}");
        network.answers_pings = true;
        assert!(network.run_for(120).inventory.raw_heights.contains(&heights.start));
    }
}

#[test]
fn slice_claims_of_one_host_do_not_keep_a_joiner_from_new_bodies() {
    let raw_heights = (0..4).map(|epoch| epoch * BLOCKS_PER_EPOCH..epoch * BLOCKS_PER_EPOCH + 1);
    let mut network =
        Network::new(4, Inventory { raw_heights: raw_heights.collect(), ..Inventory::default() });
    let (heights, tip) = (8..9, create_stored_state(9, Inventory::default()).tip);
    network.answers_pings = true;
    network.events.push(Event::Outcome(Outcome::ChainChanged { tip, sealed: Vec::new() }));
    network.add_holders(0..1, Honest).edit_announcements(|announcement| {
        *announcement =
            Announcement { tip, raw_heights: create_set(heights.clone()), ..Announcement::default() }
    });
    for slice in 1..=10 {
        network.add_peer(slice, Busy, Some([127, 9, 9, 1].into()), false, false);
    }
    assert!(network.run_for(120).inventory.raw_heights.contains(&heights.start));
}

#[test]
fn holders_that_withhold_the_epochs_that_they_offer_delay_readiness_for_a_bounded_time() {
    let mut network = Network::new(1, create_inventory(0..0));
    network.answers_pings = true;
    network.add_raw_holders(0..2, WithholdsBodies).add_holders(2..3, Honest).edit_announcements(
        |announcement| {
            (announcement.tip, announcement.clock_unix_ms) =
                (create_stored_state(2, Inventory::default()).tip, 1);
        },
    );
    assert!(!network.run_for(100).get_status().ready);
    let status = network.run_for(30).get_status();
    assert!(status.ready, "{status:?}");
}

#[test]
fn one_dialed_raw_holder_is_no_majority_beside_an_inbound_holder_of_a_slice() {
    let mut network =
        Network::with_config(1, create_inventory(0..0), |config| config.coding.min_saved_slices = 1);
    network.add_raw_holders(0..1, Honest).add_peer(1, Honest, None, false, false);
    network.edit_announcements(|announcement| announcement.clock_unix_ms = 1);
    assert_eq!(network.run_for(4).requests, []);
}

#[test]
fn a_single_raw_holder_is_not_copied_while_its_claim_would_save_the_epoch() {
    let mut network =
        Network::with_config(1, create_inventory(0..0), |config| config.coding.min_saved_slices = 1);
    network.add_raw_holders(0..1, Honest).edit_announcements(|announcement| announcement.clock_unix_ms = 1);
    assert_eq!(network.run_for(4).requests, []);
}

#[test]
fn retention_leaves_the_disk_space_that_the_output_needs() {
    for (spare_epoch_count, is_fetch_expected) in [(20, false), (40, true)] {
        let inventory = Inventory { spare_epoch_count: Some(spare_epoch_count), ..Inventory::default() };
        let mut network = Network::new(20, inventory);
        // The test's executor never finishes a delivery.
        network.events.push(Event::StreamOpened { stream: StreamId::OUTPUT, heights: 0..u64::MAX });
        network.add_raw_holders(0..5, Honest).run_for(10);
        assert_eq!(count_raw_epochs(&network) > 0, is_fetch_expected, "{spare_epoch_count}");
    }
}

#[test]
fn epochs_that_do_not_all_fit_on_the_disk_are_fetched_one_at_a_time() {
    for spare_count in [1, 3, 10, 17] {
        let inventory = Inventory { spare_epoch_count: Some(spare_count), ..Inventory::default() };
        let mut network = Network::new(20, inventory);
        network.is_disk_limited = true;
        let status = network.add_raw_holders(0..5, Honest).run_for(30).get_status();
        assert_eq!((status.slice_epoch_count, status.unsaved_epoch_count), (20, spare_count));
        assert!(status.tail_alarm.is_some_and(|alarm| alarm.contains("the disk has no room")));
    }
}

#[test]
fn a_node_that_has_its_slices_is_not_ready_before_it_has_reviewed_the_first_offers() {
    let mut network = Network::new(1, create_inventory(0..0));
    network.add_raw_holders(0..3, Late(Duration::from_secs(2))).edit_announcements(|announcement| {
        (announcement.tip, announcement.clock_unix_ms) =
            (create_stored_state(2, Inventory::default()).tip, 1);
    });
    network.delay_messages(Duration::from_millis(100));
    for _ in 0..100 {
        let status = network.run_steps(Duration::from_millis(50)).get_status();
        assert!(!status.ready || status.unsaved_epoch_count == 1, "{status:?}");
    }
    assert!(network.run_for(10).get_status().ready);
}

#[test]
fn a_node_keeps_every_unsaved_epoch_although_false_claims_would_save_it() {
    let mut network = Network::new(20, Inventory { slice_epochs: create_set(0..20), ..Inventory::default() });
    network.answers_pings = true;
    network.add_holders(0..4, Honest).add_raw_holders(4..5, Honest).add_holders(5..7, Busy);
    for _ in 0..4 {
        network.protocol.request_audit(None);
        network.run_for(90);
    }
    assert_eq!(count_raw_epochs(&network), 20);
}

/// Connects a raw holder that has no slice. The test's decoder can complete an epoch from a single slice.
fn add_archive_peer(network: &mut Network) -> &mut Network {
    // Discovery ends only after a response with records.
    (network.answers_pings, network.dial_failure) = (true, Some(DialFailure::Rejected));
    network.add_records(10..11);
    network
        .add_raw_holders(0..1, Honest)
        .edit_announcements(|announcement| announcement.slice_epochs.clear());
    network
}

#[test]
fn a_joiner_without_enough_droplets_keeps_its_disk_reserve() {
    let mut network = Network::new(20, Inventory { spare_epoch_count: Some(3), ..Inventory::default() });
    network.is_disk_limited = true;
    add_archive_peer(&mut network).run_for(30);
    assert_eq!(count_raw_epochs(&network), 3);
    let status = network.run_for(90).get_status();
    assert_eq!(status.unavailable_height, None);
    assert!(status.local_error.is_some_and(|error| error.contains("disk reserve")));
    assert!(network.get_status().tail_alarm.is_some_and(|alarm| alarm.contains("the disk has no room")));
    network.inventory.spare_epoch_count = Some(17);
    network.publish_inventory();
    let status = network.run_for(30).get_status();
    assert_eq!((status.slice_epoch_count, status.local_error), (20, None));
}

#[test]
fn a_joiner_without_enough_droplets_uses_its_disk_reserve_if_that_ends_the_join() {
    for spare_count in [0, 3] {
        let epoch_count = spare_count + RESERVED_EPOCH_COUNT;
        let inventory = Inventory { spare_epoch_count: Some(spare_count), ..Inventory::default() };
        let mut network = Network::new(epoch_count, inventory);
        network.is_disk_limited = true;
        assert_eq!(add_archive_peer(&mut network).run_for(30).get_status().slice_epoch_count, epoch_count);
    }
}

#[test]
fn a_joiner_counts_only_the_part_of_its_disk_reserve_that_is_free() {
    for (epoch_count, expected_raw_count) in [(2, 2), (3, 0)] {
        let inventory =
            Inventory { spare_epoch_count: Some(0), reserve_deficit_epoch_count: 2, ..Inventory::default() };
        let mut network = Network::new(epoch_count, inventory);
        assert_eq!(count_raw_epochs(add_archive_peer(&mut network).run_for(30)), expected_raw_count);
    }
}

#[test]
fn a_joiner_with_a_stale_tip_uses_its_disk_reserve_only_once_no_headers_are_pending() {
    for (claimed_block_count, expected_raw_count) in [(40, 3), (12, 6)] {
        let inventory = Inventory { spare_epoch_count: Some(3), ..Inventory::default() };
        let mut network = Network::with_config(6, inventory, |config| config.block_interval_ms = 100);
        network.is_disk_limited = true;
        let tip = create_stored_state(claimed_block_count, Inventory::default()).tip;
        network.run_for(3).add_holders(0..1, Silent).edit_announcements(|announcement| {
            *announcement = Announcement { tip, ..Announcement::default() }
        });
        assert_eq!(count_raw_epochs(add_archive_peer(network.run_for(1)).run_for(20)), expected_raw_count);
        assert_eq!(count_raw_epochs(network.run_for(20)), 6);
    }
}

#[test]
fn only_a_verified_offer_makes_a_joiner_report_its_disk_reserve() {
    // A dripping response defers the report for 287 s on a large disk too.
    for (behavior, timeout_s) in [(WithholdsBodies, 150), (Silent, 150), (Corrupt, 150), (Dripping, 300)] {
        let mut network = Network::new(20, Inventory { spare_epoch_count: Some(0), ..Inventory::default() });
        add_archive_peer(&mut network).behaviors.insert(ConnectionId(1), behavior);
        let status = network.run_for(timeout_s).get_status();
        assert_eq!((status.unavailable_height, status.local_error), (Some(0), None), "{behavior:?}");
        let status = add_archive_peer(&mut network).run_for(60).get_status();
        assert_eq!(status.unavailable_height, None, "{behavior:?}");
        assert!(status.local_error.is_some_and(|error| error.contains("disk reserve")), "{behavior:?}");
        assert!(network.inventory.raw_heights.is_empty());
    }
}

#[test]
fn a_joiner_without_spare_disk_space_takes_no_prefix_of_the_headers_for_the_tail() {
    for (claimed_block_count, is_fetch_expected) in [(20, false), (9, true)] {
        let inventory = Inventory { spare_epoch_count: Some(0), ..Inventory::default() };
        let mut network = Network::with_config(4, inventory, |config| config.block_interval_ms = 100);
        let get_tip = |block_count| create_stored_state(block_count, Inventory::default()).tip;
        network.events.push(Event::Outcome(Outcome::ChainChanged { tip: get_tip(9), sealed: Vec::new() }));
        network.run_for(3).add_raw_holders(0..1, Silent).edit_announcements(|announcement| {
            (announcement.tip, announcement.raw_heights) = (get_tip(claimed_block_count), create_set(8..9));
            announcement.slice_epochs.clear();
        });
        add_archive_peer(network.run_for(1))
            .edit_announcements(|announcement| announcement.raw_heights = create_set(8..9));
        assert_eq!(network.run_for(20).inventory.raw_heights.contains(&8), is_fetch_expected);
    }
}

/// Returns the number of saved epochs that a node fetches from one raw holder, beside `holder_count` other holders.
fn count_restored_epochs(holder_count: u32, dial_failure: Option<DialFailure>) -> usize {
    let epochs = create_set(0..20);
    let inventory = Inventory { saved_epochs: epochs.clone(), slice_epochs: epochs, ..Inventory::default() };
    let mut network = Network::new(20, inventory);
    add_archive_peer(&mut network).add_holders(1..1 + holder_count, Honest).add_records(11..20);
    network.dial_failure = dial_failure;
    count_raw_epochs(network.run_for(15))
}

#[test]
fn a_node_fetches_a_saved_epoch_raw_only_if_the_known_peers_cannot_rebuild_it() {
    assert_eq!(count_restored_epochs(2, Some(DialFailure::Rejected)), 0);
    assert_eq!(count_restored_epochs(1, None), 0);
    assert_eq!(count_restored_epochs(1, Some(DialFailure::Rejected)), 20);
}

/// Two holders have an epoch's droplets here, and 86 with the default parameters.
#[test]
#[should_panic(expected = "known issue: false_claims_hide_restored_epoch")]
fn claims_without_droplets_do_not_prevent_the_fetch_of_a_restored_epoch() {
    let [below_count, at_count] = [1, 2].map(|liar_count| {
        let epochs = create_set(0..20);
        let inventory =
            Inventory { saved_epochs: epochs.clone(), slice_epochs: epochs, ..Inventory::default() };
        let mut network = Network::new(20, inventory);
        add_archive_peer(&mut network).add_holders(1..1 + liar_count, Silent);
        count_raw_epochs(network.run_for(1800))
    });
    assert_eq!(below_count, 20);
    assert!(at_count == 20, "known issue: false_claims_hide_restored_epoch");
}

#[test]
fn a_node_fetches_no_saved_epoch_again_that_a_low_min_saved_slices_saves() {
    let epochs = create_set(0..20);
    let inventory = Inventory { saved_epochs: epochs.clone(), slice_epochs: epochs, ..Inventory::default() };
    let mut network = Network::with_config(20, inventory, |config| config.coding.min_saved_slices = 1);
    add_archive_peer(&mut network).add_holders(1..2, Honest);
    assert_eq!(network.run_for(30).requests, []);
}

#[test]
fn restored_epochs_count_as_unsaved_and_raise_the_tail_alarm_also_after_a_restart() {
    let epochs = create_set(0..20);
    let inventory = Inventory { saved_epochs: epochs.clone(), slice_epochs: epochs, ..Inventory::default() };
    let mut network = Network::new(20, inventory);
    let statuses = [
        add_archive_peer(&mut network).run_for(30).get_status(),
        network.restart_node().run_for(5).get_status(),
    ];
    for status in statuses {
        assert_eq!((status.unsaved_epoch_count, status.tail_alarm.is_some()), (20, true));
    }
    let status = network.add_holders(1..10, Honest).run_for(30).get_status();
    assert_eq!((status.unsaved_epoch_count, status.tail_alarm), (0, None));
}

#[test]
fn restored_epochs_keep_the_disk_reserve_and_are_pruned_once_their_holders_return() {
    let epochs = create_set(0..20);
    let inventory = Inventory {
        saved_epochs: epochs.clone(),
        slice_epochs: epochs,
        spare_epoch_count: Some(10),
        ..Inventory::default()
    };
    let mut network = Network::new(20, inventory);
    network.is_disk_limited = true;
    assert_eq!(count_raw_epochs(add_archive_peer(&mut network).run_for(30)), 10);
    assert!(network.get_status().tail_alarm.is_some_and(|alarm| alarm.contains("the disk has no room")));
    network.inventory.spare_epoch_count = None;
    network.add_holders(1..10, Honest).publish_inventory();
    assert_eq!(count_raw_epochs(network.run_for(30)), 0);
    assert_eq!(network.pruned_epochs.len(), 10);
}

/// Returns a joiner and its tip at the unsealed height 120. It holds the last `raw_count` of 60 sealed epochs raw, and
/// lacks the slices of the others.
fn create_joiner_with_raw_epochs(raw_count: u64) -> (Network, Option<Tip>) {
    let inventory = Inventory {
        raw_heights: create_set((60 - raw_count) * BLOCKS_PER_EPOCH..120),
        slice_epochs: create_set(60 - raw_count..60),
        ..Inventory::default()
    };
    let mut network = Network::new(60, inventory);
    let tip = create_stored_state(121, Inventory::default()).tip;
    network.events.push(Event::Outcome(Outcome::ChainChanged { tip, sealed: Vec::new() }));
    network.answers_pings = true;
    (network, tip)
}

#[test]
fn a_joiner_starts_no_unsealed_epoch_while_eight_raw_ones_await_a_proof() {
    // With 4 holders, only the addresses that remain to be dialed can save an epoch.
    for (raw_count, holder_count, known_slices, offered_heights, is_fetch_expected) in [
        (8, 10, 0..0, 120..121, false),
        (8, 4, 10..20, 120..121, false),
        (7, 10, 0..0, 120..121, true),
        (8, 4, 0..0, 120..121, true),
        (8, 10, 0..0, 104..121, true),
    ] {
        let (mut network, tip) = create_joiner_with_raw_epochs(raw_count);
        network.check_delay = Duration::from_secs(20);
        network.add_records(known_slices.clone());
        network
            .add_holders(0..holder_count, Late(Duration::from_secs(1)))
            .edit_announcements(|announcement| announcement.tip = tip);
        // The tail is offered once the node has learned the addresses.
        network.run_for(2);
        for index in 0..holder_count {
            let announcement = Announcement {
                tip,
                slice: index,
                slice_epochs: create_set(0..60),
                raw_heights: create_set(offered_heights.clone()),
                ..Announcement::default()
            };
            network.events.push(receive_announcement(index as u8 + 1, announcement));
        }
        let is_fetched = network.run_for(8).inventory.raw_heights.contains(&120);
        let case = format!("{raw_count}, {holder_count}, {known_slices:?}, {offered_heights:?}");
        assert_eq!(is_fetched, is_fetch_expected, "{case}");
        assert!(network.run_for(400).inventory.raw_heights.contains(&120), "{case}");
    }
}

#[test]
fn eight_unproven_raw_epochs_stop_no_new_bodies_once_no_available_history_is_missing() {
    // The holders lack epoch 0 in the second case.
    for first_held_epoch in [0, 1] {
        let (mut network, tip) = create_joiner_with_raw_epochs(8);
        network.inventory.slice_epochs.insert(first_held_epoch..60);
        network.publish_inventory();
        network.check_delay = Duration::from_hours(1);
        network.add_holders(0..10, Honest).edit_announcements(|announcement| {
            (announcement.tip, announcement.clock_unix_ms) = (tip, 1);
            announcement.slice_epochs = create_set(first_held_epoch..60);
            announcement.raw_heights = create_set(120..121);
        });
        assert_eq!(network.run_for(90).inventory.raw_heights, create_set(104..121), "{first_held_epoch}");
    }
}

#[test]
fn inconclusive_audit_does_not_make_a_node_exceed_the_budget() {
    for behavior in [Busy, Silent] {
        let mut network =
            Network::new(40, Inventory { slice_epochs: create_set(0..40), ..Inventory::default() });
        network.answers_pings = true;
        network.add_holders(0..4, Honest).add_raw_holders(4..5, Honest);
        // Discovery ends with the first records and the dial to them.
        network.add_records(10..11).dial_failure = Some(DialFailure::Rejected);
        network.protocol.request_audit(None);
        // These holders reconnect before their requests time out.
        for _ in 0..10 {
            let first_index = network.behaviors.len() as u64 + 1;
            network.add_holders(5..8, behavior).run_for(17);
            network
                .events
                .extend((first_index..first_index + 3).map(|index| Event::Disconnected(ConnectionId(index))));
        }
        assert!(network.get_status().coverage.audit_count > 0);
        assert_eq!(count_raw_epochs(&network), MAX_RETAINED_EPOCH_COUNT, "{behavior:?}");
        network.add_holders(5..8, Honest).protocol.request_audit(None);
        assert_eq!(count_raw_epochs(network.run_for(60)), 0, "{behavior:?}");
    }
}

#[test]
fn joiner_takes_no_raw_copy_while_its_peel_waits_for_loaded_holders() {
    for (load, is_copy_expected) in [(Load::Serving, false), (Load::Idle, true)] {
        let mut network = Network::new(3, Inventory::default());
        network.answers_pings = true;
        network.add_holders(0..9, Busy).edit_announcements(|announcement| announcement.load = load);
        let connection = network.add_peer(9, Honest, None, true, true);
        let announcement = Announcement { raw_heights: create_set(0..6), ..Announcement::default() };
        network.events.push(receive_announcement(connection.0 as u8, announcement));
        assert_eq!(count_raw_epochs(network.run_for(20)) > 0, is_copy_expected, "{load:?}");
        // Holders that only claim to be loaded do not keep the node from the copy.
        assert_eq!(count_raw_epochs(network.run_for(40)), 3, "{load:?}");
    }
}

/// Connects seven holders in the storage role, and two peers that offer every epoch raw. Further addresses are untried.
fn add_storage_holders(network: &mut Network) -> &mut Network {
    network.add_holders(0..7, Busy);
    set_capabilities(&mut network.events, TEMPORARY_PEERS_CAPABILITY | STORAGE_ROLE_FLAG);
    network.add_raw_holders(7..9, Honest).add_records(10..20)
}

#[test]
fn few_raw_peers_among_storage_nodes_cannot_make_a_node_exceed_the_budget() {
    for slice_epochs in [0..0, 0..20] {
        let mut network =
            Network::new(20, Inventory { slice_epochs: create_set(slice_epochs), ..Inventory::default() });
        add_storage_holders(&mut network).run_for(15);
        assert!(count_raw_epochs(&network) <= MAX_RETAINED_EPOCH_COUNT, "{}", count_raw_epochs(&network));
    }
}

#[test]
fn few_raw_peers_among_storage_nodes_do_not_make_another_act_as_a_full_node() {
    let inventory = Inventory { slice_epochs: create_set(0..20), ..Inventory::default() };
    let mut network = Network::with_config(20, inventory, |config| config.role = Role::Storage);
    assert_eq!(add_storage_holders(&mut network).run_for(5).get_status().acting_role, Role::Storage);
}

#[test]
fn dialed_liars_cannot_make_a_seed_exceed_the_budget() {
    let mut network = Network::new(20, Inventory { slice_epochs: create_set(0..20), ..Inventory::default() });
    for slice in 0..9 {
        let first_index = network.events.len();
        network.add_peer(slice, Busy, None, false, false);
        // The second connection is this node's check that the peer can be dialed.
        let Event::Connected { key, address, .. } = network.events[first_index] else { panic!() };
        let connection = ConnectionId(1000 + u64::from(slice));
        network.events.push(Event::Connected { connection, key, address, is_outbound: true });
    }
    network.run_for(1).add_raw_holders(9..11, Honest).run_for(10);
    assert!(count_raw_epochs(&network) <= MAX_RETAINED_EPOCH_COUNT, "{}", count_raw_epochs(&network));
}

/// Returns a storage node that has dialed `holder_count` others, and whose only full peer is undialable and offers every
/// epoch raw.
fn create_storage_network(holder_count: u32) -> Network {
    let inventory = Inventory { slice_epochs: create_set(0..20), ..Inventory::default() };
    let mut network = Network::with_config(20, inventory, |config| config.role = Role::Storage);
    network.answers_pings = true;
    network.add_holders(0..holder_count, Busy);
    set_capabilities(&mut network.events, TEMPORARY_PEERS_CAPABILITY | STORAGE_ROLE_FLAG);
    network.add_peer(100, Honest, None, false, true);
    network
}

#[test]
fn storage_node_stores_unsaved_epochs_of_an_undialable_full_node() {
    // With no failure, the dials to the made-up addresses stay in progress.
    for dial_failure in [Some(DialFailure::Rejected), None] {
        let mut network = create_storage_network(3);
        network.add_records(10..200).dial_failure = dial_failure;
        assert_eq!(network.run_for(240).get_status().acting_role, Role::Full, "{dial_failure:?}");
        assert_eq!(count_raw_epochs(&network), 20, "{dial_failure:?}");
    }
}

#[test]
fn slices_of_undialable_peers_do_not_hide_unsaved_epochs_from_a_storage_node() {
    for (dial_failure, duration_s) in [(Some(DialFailure::Rejected), 20), (None, 240)] {
        let mut network = create_storage_network(3);
        (101..131).for_each(|slice| _ = network.add_peer(slice, Busy, None, false, false));
        network.add_records(40..200).dial_failure = dial_failure;
        assert_eq!(network.run_for(duration_s).get_status().acting_role, Role::Full, "{dial_failure:?}");
        assert_eq!(count_raw_epochs(network.run_for(240)), 20, "{dial_failure:?}");
    }
}

#[test]
fn inbound_raw_offer_costs_a_storage_node_of_a_saving_network_only_one_census() {
    let mut network = create_storage_network(1);
    network.listeners.extend((10..100).map(|index| (index, (index, Honest))));
    network.add_records(10..100);
    let mut dial_counts = Vec::new();
    for _ in 0..600 {
        assert_eq!(network.run_for(1).get_status().acting_role, Role::Storage);
        dial_counts.push(network.dial_count);
    }
    assert!(dial_counts[599] <= 110, "{dial_counts:?}");
    assert_eq!(network.requests, []);
}

#[test]
fn untried_addresses_do_not_keep_a_storage_node_from_acting_as_a_full_node() {
    for raw_holder_count in 1..=2 {
        let inventory = Inventory { slice_epochs: create_set(0..20), ..Inventory::default() };
        let mut network = Network::with_config(20, inventory, |config| config.role = Role::Storage);
        network.add_holders(0..3, Busy);
        set_capabilities(&mut network.events, TEMPORARY_PEERS_CAPABILITY | STORAGE_ROLE_FLAG);
        network.add_raw_holders(3..3 + raw_holder_count, Honest).add_records(10..20).run_for(3);
        assert_eq!(network.get_status().acting_role, Role::Full, "{raw_holder_count}");
    }
}

#[test]
fn slice_holder_fetches_the_epochs_of_an_absent_archive_only_from_a_raw_majority() {
    for (archive_count, raw_count, coded_count, expected) in
        [(0, 1, 0, true), (0, 2, 1, true), (0, 1, 2, false), (1, 1, 0, false)]
    {
        let mut network = Network::new(1, crate::statements::declare_archive(&create_inventory(0..0)));
        (network.answers_pings, network.dial_failure) = (true, Some(DialFailure::Rejected));
        network.step = Duration::from_millis(200);
        network.add_records(10..11).add_raw_holders(0..archive_count, Honest);
        network.edit_announcements(|announcement| announcement.slice = ARCHIVE_SLICE);
        network.add_raw_holders(0..raw_count, Honest).add_holders(raw_count..raw_count + coded_count, Honest);
        let has_bodies = !network.run_for(900).inventory.raw_heights.is_empty();
        assert_eq!(has_bodies, expected, "{archive_count} archives, {raw_count} raw, {coded_count} coded");
    }
}
