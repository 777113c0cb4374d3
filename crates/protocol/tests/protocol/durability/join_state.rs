//! The join state that a node announces, which peers of 0.2.0 use in their votes.

use std::ops::Range;
use std::time::Duration;

use cistern_protocol::*;

use super::network::Behavior::*;
use super::network::*;
use crate::common::create_stored_state;

fn announce_tip(network: &mut Network) {
    network.edit_announcements(|announcement| {
        (announcement.tip, announcement.clock_unix_ms) =
            (create_stored_state(2, Inventory::default()).tip, 1);
    });
}

/// Returns a node that has copied its slice, and has dialed 2 other joiners.
fn create_slice_joiner(verified_epochs: Range<u64>) -> Network {
    let (manifest_epochs, verified_epochs) = (create_set(0..1), create_set(verified_epochs));
    let mut network =
        Network::new(1, Inventory { manifest_epochs, verified_epochs, ..create_inventory(0..0) });
    (network.answers_pings, network.dial_failure) = (true, Some(DialFailure::Rejected));
    announce_tip(network.add_holders(0..2, Honest));
    network
}

#[test]
fn a_slice_joiner_abstains_until_it_is_ready() {
    let mut network = create_slice_joiner(0..0);
    announce_tip(network.add_raw_holders(2..4, Late(Duration::from_secs(5))));
    assert_eq!(network.run_for(4).last_announcement.join_state, JoinState::Joining);
    assert_eq!(network.run_for(30).last_announcement.join_state, JoinState::Joined);
}

#[test]
fn a_ready_node_with_a_full_disk_abstains_only_if_it_has_copied_a_slice() {
    for (verified_epochs, expected_state) in [(0..0, JoinState::Joining), (0..1, JoinState::Joined)] {
        let mut network = create_slice_joiner(verified_epochs);
        assert_eq!(network.run_for(15).last_announcement.join_state, JoinState::Joined);
        network.inventory.spare_epoch_count = Some(0);
        network.publish_inventory();
        assert_eq!(network.run_for(15).last_announcement.join_state, expected_state);
    }
}
