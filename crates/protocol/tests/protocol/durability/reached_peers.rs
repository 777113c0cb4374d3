//! Which disconnected peers count in the distribution of the slice ids.

use cistern_protocol::peers::{PeerRecord, PeeringMessage, TEMPORARY_PEER_FLAG};
use cistern_protocol::*;
use ed25519_dalek::SigningKey;

use super::network::Behavior::Honest;
use super::network::*;
use crate::common::set_capabilities;

/// Connects a dialed holder of `slice` whose hello has its record.
fn add_advertised_peer(network: &mut Network, index: u8, slice: u8) -> ConnectionId {
    let signing_key = SigningKey::from_bytes(&[index; 32]);
    let record = PeerRecord::sign(&signing_key, ([127, 2, index, 1], 1000).into(), slice.into(), 0);
    let first_index = network.events.len();
    let connection = network.add_peer(slice.into(), Honest, None, true, false);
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
        (0, 0..2, Load::default(), true),
        (TEMPORARY_PEER_FLAG, 0..2, Load::default(), false),
        (0, 0..0, Load::default(), false),
        (0, 1..2, Load::Syncing, false),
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
