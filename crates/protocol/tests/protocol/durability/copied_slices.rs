//! How holders count that have copied their slice under manifest keys.

use std::time::Duration;

use cistern_protocol::*;

use super::network::Behavior::*;
use super::network::*;

fn create_raw_holder() -> Network {
    Network::new(1, create_inventory(0..2))
}

#[test]
fn forged_copies_prove_no_epoch_and_earn_no_ban() {
    // With half of the epoch raw, the node rebuilds it from those holders, and checks them against its decoder.
    for raw_heights in [0..2, 0..1] {
        let mut network = Network::with_config(1, create_inventory(raw_heights), |config| {
            config.coding.min_saved_slices = 2;
        });
        network.add_copiers(0..12, ForgedCopy).run_for(20);
        let status = network.get_status();
        assert_eq!((&network.pruned_epochs[..], status.saved_height), (&[][..], None));
        assert_eq!(
            (&network.inventory.raw_heights, status.peering.banned_peer_count),
            (&create_set(0..2), 0)
        );
    }
}

#[test]
fn true_copies_prove_an_epoch_beside_forged_ones() {
    let mut network = create_raw_holder();
    network.add_copiers(0..3, Honest).add_copiers(3..9, ForgedCopy).add_holders(9..12, Honest);
    assert_eq!(network.run_for(4).pruned_epochs, [0]);
    let hashed_requests =
        network.requests.iter().filter(|request| matches!(request, Request::DropletSample { .. }));
    assert_eq!(hashed_requests.count(), 9);
}

#[test]
fn copies_are_not_hashed_until_they_can_give_a_proof() {
    let mut network = create_raw_holder();
    network.add_copiers(0..5, Honest).add_copiers(5..9, Busy).run_for(20);
    assert_eq!((network.hashing_times.len(), network.pruned_epochs.len()), (0, 0));
    network.add_copiers(9..10, Honest).run_for(4);
    assert_eq!((network.hashing_times.len(), &network.pruned_epochs[..]), (1, &[0][..]));
}

#[test]
fn epochs_are_hashed_one_at_a_time_and_keep_their_samples_meanwhile() {
    const EPOCH_COUNT: u64 = 4;
    let mut network = Network::new(EPOCH_COUNT, create_inventory(0..EPOCH_COUNT * BLOCKS_PER_EPOCH));
    network.inventory.slice_epochs = create_set(0..EPOCH_COUNT);
    network.publish_inventory();
    (network.check_delay, network.answers_pings) = (Duration::from_secs(40), true);
    network.add_copiers(0..6, Honest).run_for(170);
    assert_eq!(network.pruned_epochs, [0, 1, 2, 3]);
    assert!(network.hashing_times.windows(2).all(|times| times[1] >= times[0] + network.check_delay));
    let hashed_requests =
        network.requests.iter().filter(|request| matches!(request, Request::DropletSample { .. }));
    assert_eq!(hashed_requests.count(), 6 * EPOCH_COUNT as usize);
}

#[test]
fn sender_of_a_false_sample_cannot_name_a_slice_that_does_not_exist() {
    let mut network = create_raw_holder();
    network.check_delay = Duration::from_secs(2);
    network.add_copiers(0..1, Corrupt).add_holders(1..9, Honest).run_for(1);
    let announcement = Announcement { slice: u32::MAX - 1, ..Announcement::default() };
    network.events.push(crate::common::receive_announcement(1, announcement));
    let checked_slices = &network.run_for(10).checked_slices;
    assert!(checked_slices.iter().all(|&slice| slice == 0), "{checked_slices:?}");
}
