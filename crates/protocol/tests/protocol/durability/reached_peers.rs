//! Which disconnected peers count in the distribution of the slice ids.

use std::ops::Range;

use cistern_protocol::peers::{PeerRecord, PeeringMessage, TEMPORARY_PEER_FLAG, TEMPORARY_PEERS_CAPABILITY};
use cistern_protocol::*;
use ed25519_dalek::SigningKey;

use super::network::Behavior::Honest;
use super::network::*;
use crate::common::set_capabilities;

/// Connects a dialed holder of `slice` whose hello has its record.
pub fn add_advertised_peer(network: &mut Network, index: u8, slice: u8) -> ConnectionId {
    let signing_key = SigningKey::from_bytes(&[index; 32]);
    let record = PeerRecord::sign(&signing_key, ([127, 2, index, 1], 1000).into(), slice.into(), 0);
    let first_index = network.events.len();
    let connection = network.add_peer(slice.into(), Honest, None, true, network.raw_listener == Some(index));
    for event in &mut network.events[first_index..] {
        match event {
            Event::Connected { key, address, .. } => (*key, *address) = (record.key, record.address),
            Event::Received {
                message: Message::Control(Control::Peering(PeeringMessage::Hello(hello))),
                ..
            } => (hello.slice, hello.record) = (slice.into(), Some(record.clone())),
            _ => {}
        }
    }
    connection
}

#[test]
fn disconnected_peers_outweigh_duplicates_only_if_they_are_holders() {
    for (capabilities, slice_epochs, load, is_prune_expected) in [
        (TEMPORARY_PEERS_CAPABILITY, 0..2, Load::default(), true),
        (0, 0..2, Load::default(), false),
        (TEMPORARY_PEER_FLAG, 0..2, Load::default(), false),
        (TEMPORARY_PEERS_CAPABILITY, 0..0, Load::default(), false),
        (TEMPORARY_PEERS_CAPABILITY, 1..2, Load::Syncing, false),
    ] {
        let mut network =
            Network::new(2, Inventory { slice_epochs: create_set(0..2), ..create_inventory(0..2) });
        let connections =
            Vec::from_iter((100..130).map(|slice| add_advertised_peer(&mut network, slice, slice)));
        set_capabilities(&mut network.events, capabilities);
        network.edit_announcements(|announcement| {
            (announcement.slice_epochs, announcement.load) = (create_set(slice_epochs.clone()), load)
        });
        network.events.extend(connections.into_iter().map(Event::Disconnected));
        network.add_holders(0..9, Honest);
        (200..208).for_each(|index| _ = add_advertised_peer(&mut network, index, 0));
        let is_pruned = !network.run_for(5).pruned_epochs.is_empty();
        assert_eq!(is_pruned, is_prune_expected, "{capabilities}, {slice_epochs:?}, {load:?}");
    }
}

/// Lets the node dial a holder of each of `slices`, which then disconnects. Their addresses start at `first_index`.
fn add_former_peers(network: &mut Network, first_index: u8, slices: impl IntoIterator<Item = u8>) {
    for (slice, index) in slices.into_iter().zip(first_index..) {
        let connection = add_advertised_peer(network, index, slice);
        network.events.push(Event::Disconnected(connection));
    }
}

fn list_pruned_epochs(network: &mut Network, slices: Range<u32>) -> Vec<u64> {
    network.add_holders(slices, Honest).run_for(5).pruned_epochs.clone()
}

#[test]
fn disconnected_duplicates_count_after_a_restart_until_a_dial_fails() {
    for (dial_failure, expected_epochs) in [(None, vec![]), (Some(DialFailure::Rejected), vec![0])] {
        let mut network = Network::new(1, create_inventory(0..2));
        add_former_peers(&mut network, 100, [0; 40]);
        network.run_for(1).restart_node().dial_failure = dial_failure;
        // These fill the outbound connections.
        assert_eq!(list_pruned_epochs(&mut network, 0..12), expected_epochs, "{dial_failure:?}");
    }
}

#[test]
fn duplicates_that_disconnected_while_they_were_behind_count_unless_they_are_temporary() {
    for (flags, expected_epochs) in [(0, vec![]), (TEMPORARY_PEER_FLAG, vec![0])] {
        let mut network = Network::new(1, create_inventory(0..2));
        add_former_peers(&mut network, 100, [0; 8]);
        set_capabilities(&mut network.events, TEMPORARY_PEERS_CAPABILITY | flags);
        network.edit_announcements(|announcement| {
            (announcement.slice_epochs, announcement.load) = (create_set(0..0), Load::Syncing)
        });
        assert_eq!(list_pruned_epochs(&mut network, 0..9), expected_epochs, "{flags}");
    }
}

#[test]
fn holders_that_were_last_seen_an_hour_ago_outweigh_no_duplicates() {
    for (delay_s, expected_epochs) in [(3500, vec![0]), (3600, vec![])] {
        let mut network = Network::new(1, create_inventory(0..2));
        add_former_peers(&mut network, 100, (100..130).chain([0; 8]));
        network.run_for(delay_s);
        assert_eq!(list_pruned_epochs(&mut network, 0..9), expected_epochs, "{delay_s}");
    }
}
