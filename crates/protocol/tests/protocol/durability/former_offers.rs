//! How long a joiner waits for raw holders that have disconnected.

use cistern_protocol::peers::SeedResolution;
use cistern_protocol::*;

use super::network::Behavior::*;
use super::network::*;
use crate::common::{create_stored_state, receive_announcement};

/// Returns a node that has its slice and waits for the bodies of 3 raw holders, and the connections of those.
fn create_waiting_joiner() -> (Network, Vec<ConnectionId>) {
    let mut network = Network::new(1, create_inventory(0..0));
    network.answers_pings = true;
    let connections = Vec::from_iter((0..3).map(|slice| network.add_peer(slice, Silent, None, true, true)));
    network.add_holders(3..5, Honest).edit_announcements(|announcement| {
        (announcement.tip, announcement.clock_unix_ms) =
            (create_stored_state(2, Inventory::default()).tip, 1);
    });
    assert!(!network.run_for(5).get_status().ready);
    (network, connections)
}

#[test]
fn a_joiner_waits_for_disconnected_raw_holders_until_the_timeout() {
    let (mut network, connections) = create_waiting_joiner();
    network.events.extend(connections.into_iter().map(Event::Disconnected));
    let reason = network.run_for(110).get_status().not_ready_reason;
    assert!(reason.as_ref().is_some_and(|reason| reason.contains("1 unsaved epochs")), "{reason:?}");
    assert_eq!(network.run_for(10).get_status().not_ready_reason, None);
}

#[test]
fn a_joiner_waits_for_no_disconnected_raw_holder_once_another_has_pruned() {
    let (mut network, connections) = create_waiting_joiner();
    network.events.extend(connections[1..].iter().copied().map(Event::Disconnected));
    let tip = create_stored_state(2, Inventory::default()).tip;
    let announcement =
        Announcement { tip, slice_epochs: create_set(0..1), clock_unix_ms: 5000, ..Announcement::default() };
    network.events.push(receive_announcement(1, announcement));
    assert_eq!(network.run_for(2).get_status().not_ready_reason, None);
}

#[test]
fn a_restarted_slice_joiner_waits_for_unreached_seeds_that_outnumber_its_holders() {
    for (seed_count, verified_epochs, is_wait_expected) in
        [(3, 0..0, true), (2, 0..0, false), (3, 0..1, false)]
    {
        let (manifest_epochs, verified_epochs) = (create_set(0..1), create_set(verified_epochs));
        let mut network =
            Network::new(1, Inventory { manifest_epochs, verified_epochs, ..create_inventory(0..0) });
        (network.answers_pings, network.dial_failure) = (true, Some(DialFailure::Rejected));
        let addresses = Vec::from_iter((0..seed_count).map(|index| ([127, 3, index, 1], 1000).into()));
        network.events.push(Event::SeedsResolved(SeedResolution { addresses, ..SeedResolution::default() }));
        network.add_holders(0..2, Honest).edit_announcements(|announcement| {
            (announcement.tip, announcement.clock_unix_ms) =
                (create_stored_state(2, Inventory::default()).tip, 1);
        });
        assert_eq!(network.run_for(110).get_status().ready, !is_wait_expected, "{seed_count}");
        assert_eq!(network.run_for(15).get_status().not_ready_reason, None);
    }
}
