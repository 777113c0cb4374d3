//! How long a joiner waits for raw holders that have disconnected.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use cistern_protocol::peers::SeedResolution;
use cistern_protocol::*;

use super::network::Behavior::*;
use super::network::*;
use crate::common::{create_stored_state, receive_announcement};

fn announce_tip(network: &mut Network) {
    network.edit_announcements(|announcement| {
        (announcement.tip, announcement.clock_unix_ms) =
            (create_stored_state(2, Inventory::default()).tip, 1);
    });
}

/// Returns a node that has its slice and waits for the bodies of 4 raw holders, and the connections of those. It also
/// knows the addresses of holders of `known_slices`.
fn create_waiting_joiner(known_slices: Range<u8>) -> (Network, Vec<ConnectionId>) {
    let mut network = Network::new(1, create_inventory(0..0));
    network.answers_pings = true;
    let connections = Vec::from_iter((6..10).map(|slice| network.add_peer(slice, Silent, None, true, true)));
    announce_tip(network.add_holders(3..5, Honest).add_records(known_slices));
    assert!(!network.run_for(5).get_status().ready);
    (network, connections)
}

#[test]
fn a_joiner_waits_for_disconnected_raw_holders_until_the_timeout() {
    let (mut network, connections) = create_waiting_joiner(0..0);
    network.events.extend(connections.into_iter().map(Event::Disconnected));
    let reason = network.run_for(110).get_status().not_ready_reason;
    assert!(reason.as_ref().is_some_and(|reason| reason.contains("1 unsaved epochs")), "{reason:?}");
    assert_eq!(network.run_for(10).get_status().not_ready_reason, None);
}

#[test]
fn a_joiner_waits_for_no_disconnected_raw_holder_once_another_has_pruned() {
    // With 3 further addresses the network may have saved the epoch. Without them the peer has lied.
    for (known_slices, is_ready_expected) in [(10..13, true), (0..0, false)] {
        let (mut network, connections) = create_waiting_joiner(known_slices);
        let connection = network.add_peer(5, Silent, None, true, true);
        network.run_for(1).events.extend(connections.into_iter().map(Event::Disconnected));
        let tip = create_stored_state(2, Inventory::default()).tip;
        let announcement = Announcement {
            tip,
            slice: 5,
            slice_epochs: create_set(0..1),
            clock_unix_ms: 6000,
            ..Announcement::default()
        };
        network.events.push(receive_announcement(connection.0 as u8, announcement));
        assert_eq!(network.run_for(2).get_status().ready, is_ready_expected);
    }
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
fn a_restarted_slice_joiner_waits_for_unreached_seeds_that_are_over_a_third_of_its_holders() {
    for (seed_count, verified_epochs, is_wait_expected) in
        [(2, 0..0, true), (1, 0..0, false), (3, 0..1, false)]
    {
        let mut network = create_slice_joiner(verified_epochs);
        let addresses = Vec::from_iter((0..seed_count).map(|index| ([127, 3, index, 1], 1000).into()));
        network.events.push(Event::SeedsResolved(SeedResolution { addresses, ..SeedResolution::default() }));
        assert_eq!(network.run_for(110).get_status().ready, !is_wait_expected, "{seed_count}");
        assert_eq!(network.run_for(15).get_status().not_ready_reason, None);
    }
}

#[test]
fn a_slice_joiner_of_a_small_network_waits_for_raw_holders_that_are_no_majority() {
    let mut network = create_slice_joiner(0..0);
    announce_tip(network.add_holders(2..3, Honest).add_raw_holders(3..5, Late(Duration::from_secs(5))));
    assert!(!network.run_for(4).get_status().ready);
    let status = network.run_for(30).get_status();
    assert_eq!((status.ready, status.unsaved_epoch_count), (true, 1));
}

fn set_join_state(network: &mut Network, join_state: JoinState) {
    network.edit_announcements(|announcement| announcement.join_state = join_state);
}

#[test]
fn a_slice_joiner_waits_for_a_sole_raw_holder_if_the_other_holders_abstain() {
    for are_joiners_dialed in [true, false] {
        let mut network = create_slice_joiner(0..0);
        for event in &mut network.events {
            if let Event::Connected { is_outbound, .. } = event {
                *is_outbound = are_joiners_dialed;
            }
        }
        set_join_state(&mut network, JoinState::Joining);
        announce_tip(network.add_raw_holders(2..3, Late(Duration::from_secs(10))));
        assert!(!network.run_for(8).get_status().ready);
        let status = network.run_for(60).get_status();
        assert_eq!((status.ready, status.unsaved_epoch_count), (true, 1));
    }
}

#[test]
fn a_silent_sole_raw_holder_delays_a_slice_joiner_until_the_timeout_unless_the_network_can_save() {
    for (joined_slices, known_slices, is_wait_expected) in [(3..4, 0..0, true), (0..0, 10..20, false)] {
        let mut network = create_slice_joiner(0..0);
        set_join_state(&mut network, JoinState::Joining);
        announce_tip(network.add_holders(joined_slices, Honest).add_records(known_slices));
        network.dial_failure = None;
        announce_tip(network.add_raw_holders(2..3, Silent));
        assert_eq!(network.run_for(8).get_status().ready, !is_wait_expected);
        assert_eq!(network.run_for(114).get_status().not_ready_reason, None);
    }
}

#[test]
fn a_sole_raw_holder_that_renews_the_progress_timeout_delays_readiness_for_a_bounded_time() {
    let epochs = create_set(0..2);
    let inventory =
        Inventory { manifest_epochs: epochs.clone(), slice_epochs: epochs, ..Inventory::default() };
    let mut network = Network::new(2, inventory);
    network.answers_pings = true;
    set_join_state(network.add_holders(0..2, Honest), JoinState::Joining);
    let tip = create_stored_state(4, Inventory::default()).tip;
    network.edit_announcements(|announcement| (announcement.tip, announcement.clock_unix_ms) = (tip, 1));
    let connection = network.add_peer(2, WithholdsBodies, None, true, true);
    for minute in 0..12 {
        let raw_heights = create_set(0..(1 + minute % 2) * BLOCKS_PER_EPOCH);
        let announcement = Announcement {
            tip,
            slice: 2,
            raw_heights,
            clock_unix_ms: minute * 60_000 + 1,
            ..Announcement::default()
        };
        network.events.push(receive_announcement(connection.0 as u8, announcement));
        let reason = network.run_for(59).get_status().not_ready_reason;
        assert_eq!(reason.is_some(), minute < 10, "{minute}: {reason:?}");
        network.run_for(1);
    }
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

#[test]
fn a_slice_joiner_waits_for_inbound_raw_holders_until_the_timeout() {
    for join_state in [JoinState::Joining, JoinState::Joined] {
        let mut network = create_slice_joiner(0..0);
        set_join_state(&mut network, join_state);
        (2..5).for_each(|slice| _ = network.add_peer(slice, Silent, None, false, true));
        announce_tip(&mut network);
        assert!(!network.run_for(8).get_status().ready);
        assert_eq!(network.run_for(114).get_status().not_ready_reason, None);
    }
}

/// Returns a slice joiner with 3 seeds in one subnet. Those of `host_numbers` are connected.
fn create_joiner_with_site_seeds(host_numbers: Range<u8>, join_state: JoinState) -> Network {
    let mut network = create_slice_joiner(0..0);
    // This drops the connections of the other joiners.
    network.events.clear();
    connect_site_seeds(&mut network, host_numbers, join_state);
    network
}

fn connect_site_seeds(network: &mut Network, host_numbers: Range<u8>, join_state: JoinState) {
    let get_address = |host_number| SocketAddr::from(([127, 3, 0, host_number], 1000));
    let addresses = Vec::from_iter((1..4).map(get_address));
    network.events.push(Event::SeedsResolved(SeedResolution { addresses, ..SeedResolution::default() }));
    for host_number in host_numbers {
        let event_index = network.events.len();
        network.add_peer(host_number.into(), Honest, None, true, false);
        if let Event::Connected { address, .. } = &mut network.events[event_index] {
            *address = get_address(host_number);
        }
    }
    announce_tip(network);
    set_join_state(network, join_state);
}

#[test]
fn a_seed_that_was_never_reached_keeps_its_vote_beside_other_seeds_of_its_subnet() {
    for join_state in [JoinState::Joined, JoinState::Joining, JoinState::Unknown] {
        let mut network = create_joiner_with_site_seeds(1..3, join_state);
        assert!(!network.run_for(20).get_status().ready, "{join_state:?}");
    }
}

#[test]
fn a_slice_joiner_waits_for_an_inbound_raw_holder_that_restarts() {
    let mut network = create_slice_joiner(0..0);
    set_join_state(&mut network, JoinState::Joining);
    let connection = network.add_peer(2, Silent, None, false, true);
    announce_tip(&mut network);
    assert!(!network.run_for(8).get_status().ready);
    network.events.push(Event::Disconnected(connection));
    assert!(!network.run_for(5).get_status().ready);
}

#[test]
fn a_seed_that_was_reached_before_a_restart_keeps_its_vote() {
    let mut network = create_joiner_with_site_seeds(1..4, JoinState::Joined);
    assert!(network.run_for(20).get_status().ready);
    connect_site_seeds(network.restart_node(), 1..3, JoinState::Joined);
    let reason = network.run_for(20).get_status().not_ready_reason;
    assert!(reason.as_ref().is_some_and(|reason| reason.contains("1 unsaved epochs")), "{reason:?}");
}

/// The other holders do not abstain, as importers and joiners of the previous release.
#[test]
fn a_slice_joiner_waits_for_a_sole_raw_holder() {
    let mut network = create_slice_joiner(0..0);
    announce_tip(network.add_raw_holders(2..3, Late(Duration::from_secs(10))));
    let status = network.run_for(8).get_status();
    assert!(!status.ready || status.unsaved_epoch_count == 1);
}

#[test]
fn an_importer_waits_for_no_sole_raw_holder() {
    let mut network = create_slice_joiner(0..1);
    announce_tip(network.add_raw_holders(2..3, Silent));
    assert_eq!(network.run_for(8).get_status().not_ready_reason, None);
}

#[test]
fn a_joiner_that_restarts_within_an_epoch_waits_for_its_raw_holder_to_connect() {
    let mut network = create_slice_joiner(0..0);
    network.inventory.raw_heights = create_set(0..1);
    announce_tip(network.restart_node().add_holders(0..1, Honest));
    assert!(!network.run_for(60).get_status().ready);
    network.add_peer(2, Honest, None, false, true);
    announce_tip(&mut network);
    let status = network.run_for(20).get_status();
    assert_eq!((status.ready, status.unsaved_epoch_count), (true, 1));
}

/// Returns a node that has copied `epoch_count` slices and has dialed 2 ready holders without bodies, and its tip.
fn create_joiner_beside_importers(epoch_count: u64) -> (Network, Option<Tip>) {
    let epochs = create_set(0..epoch_count);
    let inventory =
        Inventory { manifest_epochs: epochs.clone(), slice_epochs: epochs, ..Inventory::default() };
    let mut network = Network::new(epoch_count, inventory);
    network.answers_pings = true;
    let tip = create_stored_state(epoch_count * BLOCKS_PER_EPOCH, Inventory::default()).tip;
    network
        .add_holders(0..2, Honest)
        .edit_announcements(|announcement| (announcement.tip, announcement.clock_unix_ms) = (tip, 1));
    (network, tip)
}

#[test]
fn verified_bodies_renew_the_wait_for_an_outvoted_raw_holder() {
    let (mut network, tip) = create_joiner_beside_importers(60);
    network
        .add_raw_holders(2..3, Late(Duration::from_secs(3)))
        .edit_announcements(|announcement| (announcement.tip, announcement.clock_unix_ms) = (tip, 1));
    assert!(!network.run_for(150).get_status().ready);
    for _ in 0..200 {
        let status = network.run_for(1).get_status();
        assert_eq!(status.ready, status.unsaved_epoch_count == 60, "{status:?}");
    }
    assert!(network.get_status().ready);
}

#[test]
fn new_offers_and_keys_do_not_renew_the_wait_for_an_outvoted_raw_holder() {
    let (mut network, tip) = create_joiner_beside_importers(12);
    for index in 0..12 {
        let connection = network.add_peer(2, WithholdsBodies, Some([127, 9, 0, 1].into()), false, true);
        network.edit_announcements(|announcement| {
            (announcement.tip, announcement.clock_unix_ms) = (tip, index * 25_000 + 1);
            announcement.raw_heights.remove((index + 1) * BLOCKS_PER_EPOCH..u64::MAX);
        });
        let status = network.run_for(25).get_status();
        assert_eq!(status.ready, index >= 4, "{index}: {status:?}");
        network.events.push(Event::Disconnected(connection));
    }
}

#[test]
#[should_panic(expected = "known issue: a joiner is ready before a raw holder has announced its bodies")]
fn a_slice_joiner_waits_for_a_raw_holder_that_connects_late() {
    let mut network = create_slice_joiner(0..0);
    network.run_for(8).add_peer(2, Late(Duration::from_secs(10)), None, false, true);
    announce_tip(&mut network);
    assert!(
        !network.run_for(5).get_status().ready,
        "known issue: a joiner is ready before a raw holder has announced its bodies"
    );
}
