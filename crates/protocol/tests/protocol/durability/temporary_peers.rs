//! Peers that exit by design supply droplets, and count as no holders.

use std::time::Duration;

use cistern_protocol::peers::{PeeringMessage, TEMPORARY_PEER_FLAG, TEMPORARY_PEERS_CAPABILITY};
use cistern_protocol::*;

use super::network::Behavior::Honest;
use super::network::*;
use crate::common::*;

#[test]
fn temporary_peers_neither_cause_nor_prevent_a_prune() {
    let mut network = Network::new(1, create_inventory(0..2));
    set_capabilities(
        &mut network.add_holders(10..22, Honest).events,
        TEMPORARY_PEERS_CAPABILITY | TEMPORARY_PEER_FLAG,
    );
    network.add_holders(0..5, Honest);
    assert_eq!(network.run_for(10).get_status().saved_height, None);
    assert_eq!(network.inventory.raw_heights, create_set(0..2));
    assert_eq!(network.add_holders(5..6, Honest).run_for(2).pruned_epochs, [0]);
}

#[test]
fn droplets_of_temporary_peers_rebuild_an_epoch_but_do_not_save_it() {
    for (capabilities, expected_saved_epochs) in [
        (TEMPORARY_PEERS_CAPABILITY, 0..1),
        (0, 0..0),
        (TEMPORARY_PEERS_CAPABILITY | TEMPORARY_PEER_FLAG, 0..0),
    ] {
        let mut network =
            Network::with_config(1, Inventory::default(), |config| config.coding.min_saved_slices = 2);
        set_capabilities(&mut network.add_holders(0..6, Honest).events, capabilities);
        assert_eq!(network.run_for(3).inventory.slice_epochs, create_set(0..1));
        assert_eq!(network.inventory.saved_epochs, create_set(expected_saved_epochs));
    }
}

#[test]
fn temporary_node_sets_the_flag_and_announces_its_slice() {
    for (is_temporary, capabilities, is_slice_expected) in
        [(false, 0, true), (true, TEMPORARY_PEERS_CAPABILITY, true)]
    {
        let mut config = create_config();
        config.peering.is_temporary = is_temporary;
        let (mut protocol, now) =
            (create_protocol(config, 1, create_inventory(0..1)), get_clocks(Duration::ZERO));
        let mut events = list_handshake_events(true);
        set_capabilities(&mut events, capabilities);
        events.into_iter().for_each(|event| protocol.handle_event(now, event));
        let (mut has_flag, mut has_slice) = (None, None);
        while let Some(action) = protocol.poll_action(now) {
            let Action::Send { message: Message::Control(control), .. } = action else { continue };
            match control {
                Control::Peering(PeeringMessage::Hello(hello)) => {
                    assert_ne!(hello.capabilities & TEMPORARY_PEERS_CAPABILITY, 0);
                    has_flag = Some(hello.capabilities & TEMPORARY_PEER_FLAG != 0);
                }
                Control::Announce(announcement) => has_slice = Some(!announcement.slice_epochs.is_empty()),
                _ => {}
            }
        }
        assert_eq!((has_flag, has_slice), (Some(is_temporary), Some(is_slice_expected)));
    }
}

#[test]
fn an_audit_counts_no_temporary_peer() {
    for (capabilities, is_saved, is_covered) in [
        (TEMPORARY_PEERS_CAPABILITY, true, true),
        (0, false, false),
        (TEMPORARY_PEERS_CAPABILITY | TEMPORARY_PEER_FLAG, false, false),
    ] {
        let mut network = Network::new(1, create_inventory(0..0));
        set_capabilities(&mut network.add_holders(0..5, Honest).events, capabilities);
        network.add_holders(5..10, Honest).protocol.request_audit(None);
        network.edit_announcements(|announcement| {
            announcement.tip = create_stored_state(1, Inventory::default()).tip
        });
        let status = network.run_for(19).get_status();
        assert_eq!(
            (status.saved_height.is_some(), status.coverage.coverage_alarm.is_none()),
            (is_saved, is_covered)
        );
    }
}

#[test]
fn peers_of_the_first_release_never_cause_a_prune() {
    let mut network = Network::new(1, create_inventory(0..2));
    network.answers_pings = true;
    set_capabilities(&mut network.add_holders(0..9, Honest).events, 0);
    assert_eq!(network.run_for(900).pruned_epochs, []);
}
