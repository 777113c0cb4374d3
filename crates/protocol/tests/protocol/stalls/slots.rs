//! A joiner among loaded holders whose inbound slots are full.

use std::time::Duration;

use cistern_protocol::peers::{PeeringMessage, STANDING_REQUESTS_CAPABILITY};
use cistern_protocol::*;

use super::harness::*;
use super::needs::{announce_chain, create_tip};
use crate::common::*;

const HOLDER_COUNT: u32 = 300;
const REFUSAL_REASON: &str = "no inbound slot is free";

/// Returns the connections that a rebuild keeps after 8 s and after 80 s, if it requests no droplet.
fn count_kept_holders(reason: &str, count_goodbyes: fn(u32) -> u32, loaded_count: u32) -> [usize; 2] {
    let stored = StoredState { slice: Some(500), ..create_stored_state(1, Inventory::default()) };
    let mut network = Network::new(Config { is_full_rebuild: true, ..create_config() }, stored);
    for slice in 0..HOLDER_COUNT {
        let load = if slice < loaded_count { Load::Serving } else { Load::Idle };
        network.connect_peer(
            false,
            Announcement { slice, slice_epochs: [0..1; 1].into(), load, ..Default::default() },
        );
    }
    let mut counts = Vec::new();
    for elapsed_s in 1..=80 {
        for _ in 0..count_goodbyes(elapsed_s) {
            let connection = network.connect_peer(false, Announcement::default());
            let goodbye = PeeringMessage::Goodbye(reason.to_owned());
            network.send_control(Duration::from_millis(500), connection, Control::Peering(goodbye));
        }
        network.run_for(1.0, |_, _| {});
        counts.push(network.node.get_status(get_clocks(network.elapsed)).peering.outbound_peer_count);
    }
    [counts[7], counts[79]]
}

#[test]
fn refused_joiner_releases_idle_holders_and_leaves_room_for_substitutes() {
    for reason in [REFUSAL_REASON, "evicted at the inbound connection limit"] {
        let counts =
            count_kept_holders(reason, |elapsed_s| if elapsed_s == 2 { 40 } else { 0 }, HOLDER_COUNT);
        assert!(counts.iter().all(|count| (120..=126).contains(count)), "{counts:?}");
    }
}

#[test]
fn joiner_yields_half_of_those_slots_while_its_peers_stay_full() {
    assert_eq!(count_kept_holders(REFUSAL_REASON, |_| 10, HOLDER_COUNT)[1], 63);
}

#[test]
fn neither_load_nor_a_minority_of_false_refusals_and_loads_reduces_the_connections() {
    assert_eq!(count_kept_holders(REFUSAL_REASON, |_| 0, HOLDER_COUNT), [300, 300]);
    assert_eq!(count_kept_holders(REFUSAL_REASON, |_| 10, HOLDER_COUNT * 2 / 5), [300, 300]);
}

/// Whether a joiner withdraws its standing requests once it lacks only `body_count` unsealed bodies.
fn are_requests_withdrawn(body_count: u64, load: Load) -> bool {
    let stored = StoredState { tip: create_tip(body_count), ..create_stored_state(1, Inventory::default()) };
    let mut network = Network::new(create_config(), stored);
    network.capabilities |= STANDING_REQUESTS_CAPABILITY;
    for slice in 0..200 {
        let announcement = announce_chain(body_count, 1..body_count + 1);
        network.connect_peer(
            false,
            Announcement { slice, slice_epochs: [0..1; 1].into(), load, ..announcement },
        );
    }
    let list_requests = |network: &mut Network| {
        let mut requests = Vec::new();
        network.run_for(2.0, |_, action| {
            if let Action::Send { message: Message::Control(Control::Peering(message)), .. } = action
                && let PeeringMessage::StandingRequest(request) = message
            {
                requests.push(request);
            }
        });
        requests
    };
    assert!((0..5).any(|_| list_requests(&mut network).iter().any(Option::is_some)));
    let inventory =
        Inventory { slice_epochs: [0..1; 1].into(), saved_epochs: [0..1; 1].into(), ..Inventory::default() };
    network.send_outcome(Outcome::InventoryChanged(inventory));
    list_requests(&mut network).iter().any(Option::is_none)
}

#[test]
fn joiner_seeks_idle_holders_until_it_has_the_old_unsealed_bodies() {
    assert!(!are_requests_withdrawn(100, Load::Serving));
    assert!(are_requests_withdrawn(10, Load::Serving));
    assert!(are_requests_withdrawn(100, Load::Idle));
}
