//! When stored raw bodies are deleted.

use std::collections::BTreeSet;
use std::time::Duration;

use cistern_protocol::*;

use super::network::Behavior::*;
use super::network::*;

fn create_raw_holder() -> Network {
    Network::new(1, create_inventory(0..2))
}

#[track_caller]
fn assert_unsaved(network: &Network) {
    assert_eq!(network.inventory.raw_heights, create_set(0..2));
    assert_eq!((network.pruned_epochs.len(), network.get_status().saved_height), (0, None));
}

#[test]
fn the_last_required_holder_makes_a_node_prune() {
    let mut network = create_raw_holder();
    assert_unsaved(network.add_holders(0..5, Honest).run_for(5));
    assert!(network.requests.is_empty(), "{:?}", network.requests);
    network.add_holders(5..6, Honest).run_for(1);
    assert_eq!((&network.pruned_epochs[..], network.get_status().saved_height), (&[0][..], Some(1)));
    assert_eq!((network.run_for(5).requests.len(), network.count_droplet_requests()), (2 * 6, 6));
}

#[test]
fn samples_are_256_bytes_at_random_locations() {
    let mut network = create_raw_holder();
    let (mut slots, mut offsets) = (BTreeSet::new(), BTreeSet::new());
    let requests = network.add_holders(0..12, Honest).run_for(2).requests.iter();
    for request in requests.filter(|request| !matches!(request, Request::Droplet { .. })) {
        let Request::DropletRange { droplet, range, .. } = request else { panic!("{request:?}") };
        assert!(range.end == range.start + 256 && range.end <= SYMBOL_BYTES, "{range:?}");
        slots.insert(droplet.slot);
        offsets.insert(range.start);
    }
    assert!(slots.len() > 4 && offsets.len() > 8, "{slots:?} {offsets:?}");
}

#[test]
fn a_false_or_missing_sample_does_not_count() {
    for behavior in [Corrupt, Busy, Silent] {
        assert_unsaved(create_raw_holder().add_holders(0..5, Honest).add_holders(5..9, behavior).run_for(10));
    }
}

#[test]
fn liars_do_not_delay_pruning_if_the_honest_holders_suffice() {
    for behavior in [Corrupt, Busy, Silent] {
        let mut network = create_raw_holder();
        assert_eq!(
            network.add_holders(0..6, Honest).add_holders(6..9, behavior).run_for(4).pruned_epochs,
            [0]
        );
    }
}

#[test]
fn a_holder_that_cannot_be_dialed_does_not_count() {
    for raw_heights in [0..2, 0..1] {
        let mut network = Network::with_config(1, create_inventory(raw_heights), |config| {
            config.coding.min_saved_slices = 1;
        });
        (0..6).for_each(|slice| _ = network.add_peer(slice, Honest, None, false, false));
        assert_unsaved(network.run_for(10));
    }
}

#[test]
fn a_duplicate_slice_requires_another_distinct_one_while_its_holder_responds() {
    let mut network = create_raw_holder();
    assert_unsaved(network.add_holders(0..6, Honest).add_holders(0..1, Honest).run_for(5));
    assert!(network.requests.is_empty(), "{:?}", network.requests);
    assert_eq!(network.add_holders(6..7, Honest).run_for(2).pruned_epochs, [0]);

    let mut network = create_raw_holder();
    network.add_peer(0, Honest, None, false, false);
    assert_eq!(network.add_holders(0..6, Honest).run_for(2).pruned_epochs, [0]);
}

#[test]
fn a_sample_counts_only_within_its_challenge() {
    for (delay_s, expected_count) in [(2, 1), (35, 0)] {
        let mut network = create_raw_holder();
        network.add_holders(0..5, Honest).add_holders(5..7, Busy).run_for(5);
        network.events.push(Event::Disconnected(ConnectionId(1)));
        network.run_for(delay_s).behaviors.insert(ConnectionId(6), Honest);
        assert_eq!(network.run_for(15).pruned_epochs.len(), expected_count);
    }
}

#[test]
fn a_slow_holder_completes_a_challenge() {
    let mut network = create_raw_holder();
    network.add_holders(0..5, Honest).add_holders(5..6, Late(Duration::from_secs(6)));
    assert_unsaved(network.run_for(5));
    assert_eq!(network.run_for(3).pruned_epochs, [0]);
}

#[test]
fn the_stored_mark_of_a_saved_epoch_deletes_nothing() {
    for raw_heights in [0..2, 0..1] {
        let mut network =
            Network::new(1, Inventory { saved_epochs: create_set(0..1), ..create_inventory(raw_heights) });
        assert_eq!(network.add_holders(0..5, Honest).run_for(10).inventory.raw_heights, create_set(0..2));
        assert_eq!(network.add_holders(5..6, Honest).run_for(2).pruned_epochs, [0]);
    }
}

#[test]
fn a_proof_does_not_delete_bodies_that_are_stored_after_it() {
    // The first proof comes from a challenge, and the second from a rebuild.
    for inventory in [create_inventory(0..2), Inventory::default()] {
        let mut network = Network::with_config(1, inventory, |config| config.coding.min_saved_slices = 2);
        assert_eq!(network.add_holders(0..6, Honest).run_for(3).get_status().saved_height, Some(1));
        network.events.extend((1..=6).map(|index| Event::Disconnected(ConnectionId(index))));
        network.inventory.raw_heights.insert(0..2);
        network.publish_inventory();
        assert_eq!(network.run_for(10).inventory.raw_heights, create_set(0..2));
    }
}

#[test]
fn a_failed_prune_is_repeated_after_a_delay() {
    let mut network = create_raw_holder();
    network.prune_failure_count = 3;
    assert!(network.add_holders(0..6, Honest).run_for(3).pruned_epochs.is_empty());
    assert_eq!(network.run_for(3).pruned_epochs, [0]);
}

#[test]
fn a_damaged_raw_copy_is_restored_and_not_deleted() {
    assert_unsaved(Network::new(1, create_inventory(0..1)).add_holders(0..5, Honest).run_for(10));
}

#[test]
fn a_partly_raw_epoch_reaches_the_disk_only_if_its_holders_fail_the_challenge() {
    for (behavior, expected_heights) in [(Honest, 0..0), (Silent, 0..2)] {
        // The rebuild's 16 droplets verify too few holders.
        let mut network =
            Network::with_config(1, create_inventory(0..1), |config| config.coding.min_saved_slices = 20);
        network.check_delay = Duration::from_secs(2);
        network.add_holders(0..19, Honest).add_holders(19..20, behavior);
        let was_stored = (0..15).any(|_| network.run_for(1).inventory.raw_heights.contains(&1));
        assert_eq!(
            (was_stored, network.inventory.raw_heights),
            (behavior == Silent, create_set(expected_heights))
        );
    }
}

#[test]
fn an_epoch_without_holders_does_not_block_later_ones() {
    let inventory = Inventory { slice_epochs: create_set(0..3), ..create_inventory(0..6) };
    let mut network = Network::new(3, inventory);
    network
        .add_holders(0..6, Honest)
        .edit_announcements(|announcement| announcement.slice_epochs.remove(0..2));
    assert_eq!(network.run_for(5).pruned_epochs, [2]);
    assert_eq!(network.inventory.saved_epochs, create_set(2..3));
}

#[test]
fn a_proof_deletes_nothing_before_the_own_slice_is_stored_or_after_it_expires() {
    for (delay_s, expected_count) in [(5, 1), (70, 0)] {
        let inventory = Inventory { raw_heights: create_set(0..1), ..Inventory::default() };
        let mut network = Network::with_config(1, inventory, |config| config.coding.min_saved_slices = 2);
        network.is_slice_write_failing = true;
        assert_eq!(network.add_holders(0..6, Honest).run_for(3).get_status().saved_height, Some(1));
        network.events.extend((1..=6).map(|index| Event::Disconnected(ConnectionId(index))));
        assert!(network.run_for(delay_s).pruned_epochs.is_empty());
        network.is_slice_write_failing = false;
        assert_eq!(network.run_for(5).pruned_epochs.len(), expected_count);
    }
}

#[test]
fn an_archived_epoch_is_saved_only_by_its_own_samples() {
    let mut network = Network::new(2, Inventory::default());
    network.protocol.challenge_archived_epochs(0..1);
    network.add_holders(0..5, Honest).add_holders(5..7, Busy).run_for(3);
    let expected = ChallengeProgress {
        claimed_slice_count: 7,
        confirmed_slice_count: 5,
        required_slice_count: 6,
        is_limited_by_subnet_cap: false,
    };
    assert_eq!(network.protocol.get_challenge_progress(), expected);

    network.protocol.challenge_archived_epochs(1..2);
    network.behaviors.insert(ConnectionId(1), Corrupt);
    assert!(network.add_holders(7..8, Honest).run_for(3).inventory.saved_epochs.is_empty());
    assert_eq!(network.add_holders(8..9, Honest).run_for(3).inventory.saved_epochs, create_set(1..2));
}

#[test]
fn a_slow_check_of_one_epoch_confirms_no_holder_of_another() {
    let mut network = Network::new(2, Inventory { slice_epochs: create_set(0..2), ..create_inventory(0..4) });
    network.check_delay = Duration::from_secs(35);
    network
        .add_holders(0..6, WithholdsEpoch(1))
        .run_for(1)
        .behaviors
        .values_mut()
        .for_each(|behavior| *behavior = Silent);
    assert_eq!(network.run_for(40).pruned_epochs, [0]);
}

#[test]
fn a_partly_raw_epoch_is_not_completed_while_its_challenge_waits_for_loaded_holders() {
    for (load, is_write_expected) in [(Load::Serving, false), (Load::Idle, true)] {
        let mut network =
            Network::with_config(1, create_inventory(0..1), |config| config.coding.min_saved_slices = 20);
        network.add_holders(0..19, Honest).add_holders(19..20, Late(Duration::from_secs(12)));
        network.edit_announcements(|announcement| announcement.load = load);
        let was_stored = (0..28).any(|_| network.run_for(1).inventory.raw_heights.contains(&1));
        assert_eq!(was_stored, is_write_expected, "{load:?}");
        assert_eq!(network.run_for(20).pruned_epochs, [0], "{load:?}");
    }
}

#[test]
fn late_response_to_a_cancelled_request_does_not_make_a_pruned_epoch_partly_raw() {
    let mut network = Network::new(1, Inventory { raw_heights: create_set(0..1), ..Inventory::default() });
    network.answers_pings = true;
    network.add_raw_holders(0..1, Late(Duration::from_secs(12))).run_for(1);
    assert!(network.requests.contains(&Request::Bodies { heights: 1..2 }));
    network.add_raw_holders(1..8, Honest);
    assert_eq!(network.run_for(10).pruned_epochs, [0]);
    network.run_for(20);
    assert_eq!((&network.pruned_epochs[..], network.inventory.raw_heights.len()), (&[0][..], 0));
}

#[test]
fn a_holder_whose_tip_differs_from_the_held_chain_does_not_count() {
    let held_tip = crate::common::create_stored_state(1, Default::default()).tip.unwrap();
    for (id, expected_epochs) in [(held_tip.id, &[0][..]), (cistern_ledger::BlockId([9; 32]), &[])] {
        let mut network = create_raw_holder();
        network
            .add_holders(0..6, Honest)
            .edit_announcements(|announcement| announcement.tip = Some(Tip { id, ..held_tip }));
        assert_eq!(network.run_for(5).pruned_epochs, expected_epochs);
    }
}

#[test]
fn challenge_that_a_slow_prune_overtakes_causes_no_local_error() {
    // The proof expires after 60 s, and a second challenge starts. Its samples arrive before or after the prune.
    for behavior in [Honest, Late(Duration::from_secs(4))] {
        let mut network = create_raw_holder();
        (network.answers_pings, network.prune_delay) = (true, Duration::from_secs(62));
        network
            .add_holders(0..6, Honest)
            .run_for(30)
            .behaviors
            .values_mut()
            .for_each(|held| *held = behavior);
        for _ in 0..45 {
            assert_eq!(network.run_for(1).get_status().local_error, None, "{behavior:?}");
        }
        assert_eq!(network.pruned_epochs, [0]);
    }
}
