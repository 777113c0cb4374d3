//! Standing requests, a follower's sockets, and what liars can cause by them. No packet leaves the process.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use super::introductions::{create_network, inject_message, list_introduced};
use super::network::{Network, create_address};
use crate::peers::Demand;
use crate::wire::ids::{Now, PeerKey};
use crate::wire::peering_message::{Introduction, PeeringMessage, STANDING_REQUESTS_CAPABILITY};

const INTRODUCER_COUNT: usize = 12;
const HOLDER: Demand = Demand { has_spare_uplink: true, ..FOLLOWER };
const JOINER: Demand = Demand { outbound_count: 400, introduced_count: 200, is_joiner: true, ..FOLLOWER };
const FOLLOWER: Demand = Demand {
    outbound_count: 0,
    introduced_count: 0,
    is_short: false,
    is_joiner: false,
    has_spare_uplink: false,
    are_peers_loaded: false,
    lacks_partners: false,
    seeks_full_node: false,
};

fn create_holders(holder_count: usize, get_demand: impl Fn(usize) -> Demand) -> Network {
    let mut network = create_network(INTRODUCER_COUNT, holder_count);
    (INTRODUCER_COUNT..network.nodes.len())
        .for_each(|index| network.nodes[index].peering.set_demand(get_demand(index)));
    network.run_for_s(70);
    network
}

fn add_joiner(network: &mut Network, is_dialable: bool) -> usize {
    let index = network.add_node(&[0]);
    network.nodes[index].accepts_inbound = is_dialable;
    network.nodes[index].peering.set_demand(JOINER);
    index
}

/// Rewrites the ordinary requests of node `index`, so that only its standing requests find peers.
fn suppress_ordinary_requests(network: &mut Network, index: usize) {
    network.nodes[index].rewrite = Some(Box::new(|message| {
        if matches!(message, PeeringMessage::RequestIntroduction(_)) {
            *message = PeeringMessage::Pong;
        }
    }));
}

#[test]
fn only_holders_with_a_spare_uplink_find_a_joiner() {
    for is_dialable in [false, true] {
        let mut network = create_holders(160, |index| if index % 2 == 0 { HOLDER } else { FOLLOWER });
        let joiner = add_joiner(&mut network, is_dialable);
        suppress_ordinary_requests(&mut network, joiner);
        network.run_for_s(14);
        let peers = list_introduced(&network, joiner);
        assert!(peers.iter().all(|peer| peer.slice % 2 == 0));
        // Of 80. An offer waits at half of the introducers, and each of those makes one match a second.
        assert!(peers.len() >= 76, "{}", peers.len());
    }
}

#[test]
fn joiner_withdraws_its_requests_once_it_has_enough_holders() {
    let mut network = create_holders(100, |_| HOLDER);
    let joiner = add_joiner(&mut network, false);
    network.nodes[joiner].peering.set_demand(Demand { introduced_count: 30, ..JOINER });
    suppress_ordinary_requests(&mut network, joiner);
    network.run_for_s(30);
    assert_eq!(network.nodes[joiner].attempts.len(), 30);
}

#[test]
fn undialable_joiners_find_a_bounded_number_of_each_other() {
    for (joiner_count, expected_counts) in [(2, 1..=1), (120, 12..=80)] {
        let mut network = create_network(48, 0);
        network.run_for_s(30);
        let joiners = Vec::from_iter((0..joiner_count).map(|_| add_joiner(&mut network, false)));
        joiners.iter().for_each(|&joiner| suppress_ordinary_requests(&mut network, joiner));
        network.run_for_s(40);
        for joiner in joiners {
            let partner_count = list_introduced(&network, joiner).len();
            assert!(expected_counts.contains(&partner_count), "{partner_count} of {joiner_count}");
        }
    }
}

#[test]
fn holder_takes_joiners_until_it_is_full_and_stays_within_64_sockets() {
    let mut network = create_holders(40, |_| FOLLOWER);
    let (holder, joiners) =
        (INTRODUCER_COUNT, Vec::from_iter((0..80).map(|_| add_joiner(&mut network, false))));
    joiners.iter().for_each(|&joiner| suppress_ordinary_requests(&mut network, joiner));
    network.nodes[holder].peering.set_demand(HOLDER);
    let mut client_count = 0;
    for _ in 0..200 {
        network.run_until(Duration::from_millis(100), |_| false);
        let node = &mut network.nodes[holder];
        let clients = node.peers.iter().filter(|(_, peer)| peer.slice as usize >= joiners[0]);
        client_count = clients.map(|(&id, _)| node.peering.note_client(id)).count();
        let socket_count = node.peering.connections.iter().count()
            + node.peering.dialer.pending.len()
            + node.peering.introductions.count_pending_attempts(network.time);
        assert!(socket_count <= 64, "{socket_count}");
    }
    assert!(client_count >= 30, "{client_count}");
}

#[test]
fn peer_without_the_capability_gets_no_request_and_no_offer() {
    let (mut network, message_count) = (create_network(4, 2), Rc::new(Cell::new(0)));
    for node in &mut network.nodes {
        let count = message_count.clone();
        node.rewrite = Some(Box::new(move |message| match message {
            PeeringMessage::Hello(hello) => hello.capabilities &= !STANDING_REQUESTS_CAPABILITY,
            PeeringMessage::StandingRequest(_) | PeeringMessage::UplinkOffer(_) => count.set(count.get() + 1),
            _ => {}
        }));
    }
    network.nodes[4].peering.set_demand(HOLDER);
    network.nodes[5].peering.set_demand(JOINER);
    network.run_for_s(60);
    assert_eq!((message_count.get(), list_introduced(&network, 5).len()), (0, 1));
}

/// Every peer of the last node names a new false partner each second. Returns the number of that node's attempts.
fn flood_with_matches(introducer_count: usize, demand: Demand) -> usize {
    let (mut network, mut addresses) =
        (create_network(introducer_count, 1), (1000..60_000).map(create_address));
    network.nodes[introducer_count].peering.set_demand(demand);
    for _ in 0..600 {
        network.run_for_s(1);
        for create_message in [PeeringMessage::JoinerIntroduction, PeeringMessage::UplinkIntroduction] {
            let mut forge_match = || {
                let address = addresses.next().unwrap();
                create_message(Box::new(Introduction { key: PeerKey([7; 32]), address, is_dialable: true }))
            };
            inject_message(&mut network, introducer_count, |_| true, &mut forge_match);
        }
    }
    network.nodes[introducer_count].attempts.len()
}

#[test]
fn lying_introducer_causes_no_more_attempts_than_by_ordinary_requests() {
    assert_eq!(flood_with_matches(1, FOLLOWER), 0);
    for demand in [HOLDER, JOINER] {
        let attempt_count = flood_with_matches(1, demand);
        assert!((1..=18).contains(&attempt_count), "{demand:?}: {attempt_count}");
    }
    let attempt_count = flood_with_matches(10, Demand { are_peers_loaded: true, ..HOLDER });
    assert!((128..=128 + 60).contains(&attempt_count), "{attempt_count}");
}

#[test]
fn full_joiner_admits_the_holders_that_it_has_requested() {
    let mut network = create_holders(10, |_| HOLDER);
    let address = create_address(network.nodes.len());
    let joiner = network
        .add_custom_node(address, vec![create_address(0)], &[], |config| config.max_inbound_count = 32);
    for _ in 0..32 {
        let client_address = create_address(network.nodes.len());
        network.add_custom_node(client_address, vec![address], &[], |config| config.listen = None);
    }
    network.run_for_s(3);
    network.nodes[joiner].peering.set_demand(JOINER);
    network.run_for_s(4);
    let holders = INTRODUCER_COUNT..joiner;
    let peers = network.nodes[joiner].peers.values();
    let holder_count = peers.filter(|peer| holders.contains(&(peer.slice as usize))).count();
    assert!(holder_count >= 8, "{holder_count}");
}

/// Returns the distinct joiners that a holder meets in 60 s. Those that are connected after 10 s keep requesting history if
/// `are_clients_active`, and all others request only headers, once in 10 s.
fn count_met_joiners(demand: Demand, are_clients_active: bool) -> usize {
    let mut network = create_holders(1, |_| FOLLOWER);
    let joiners = Vec::from_iter((0..150).map(|_| add_joiner(&mut network, false)));
    joiners.iter().for_each(|&joiner| suppress_ordinary_requests(&mut network, joiner));
    network.nodes[INTRODUCER_COUNT].peering.set_demand(demand);
    let mut met_slices = BTreeSet::new();
    for elapsed_s in 0..60 {
        network.run_for_s(1);
        let node = &mut network.nodes[INTRODUCER_COUNT];
        for (&id, peer) in node.peers.iter().filter(|(_, peer)| peer.slice as usize >= joiners[0]) {
            met_slices.insert(peer.slice);
            if elapsed_s % 10 == 0 {
                node.peering.note_activity(Now { monotonic: network.time, unix_ms: 0 }, id);
                node.peering.note_client(id);
            }
            node.peering.renew_clients(network.time, are_clients_active.then_some(id).into_iter());
        }
        assert!(node.peering.connections.iter().count() <= 64);
    }
    met_slices.len()
}

#[test]
fn idle_holder_replaces_its_idle_clients_while_its_peers_are_loaded() {
    let demand = Demand { are_peers_loaded: true, ..HOLDER };
    let met_count = count_met_joiners(demand, false);
    assert!(met_count >= 120, "{met_count}");
    assert!(count_met_joiners(demand, true) <= 50);
    assert!(count_met_joiners(HOLDER, false) <= 50);
}

#[test]
fn joiner_among_loaded_peers_accepts_every_idle_holder() {
    let mut network = create_holders(100, |_| HOLDER);
    let joiner = add_joiner(&mut network, false);
    network.nodes[joiner].peering.set_demand(Demand {
        introduced_count: 30,
        are_peers_loaded: true,
        ..JOINER
    });
    suppress_ordinary_requests(&mut network, joiner);
    network.run_for_s(30);
    assert!(list_introduced(&network, joiner).len() >= 95);
}

#[test]
fn each_client_refunds_one_failed_attempt() {
    let mut network = create_holders(1, |_| HOLDER);
    let joiner = add_joiner(&mut network, false);
    network.run_for_s(5);
    network.call_node(INTRODUCER_COUNT, |peering, now, actions| {
        let introducer = peering.connections.iter().find(|(_, peer)| peer.info.is_outbound).unwrap().0;
        for address in (1000..1200).map(create_address) {
            let introduction = Introduction { key: PeerKey([7; 32]), address, is_dialable: true };
            peering.start_attempt(now.monotonic, introducer, introduction, None, actions);
        }
        assert_eq!(peering.introductions.count_allowed_attempts(now.monotonic), 0);
        let client =
            peering.connections.iter().find(|(_, peer)| peer.info.slice as usize == joiner).unwrap().0;
        peering.note_client(client);
        peering.drop_peer(now, client, "", actions);
        assert_eq!(peering.introductions.count_allowed_attempts(now.monotonic), 1);
    });
}

#[test]
fn dialable_joiners_that_lack_partners_find_each_other() {
    let mut network = create_network(150, 0);
    network.run_for_s(30);
    let joiners = Vec::from_iter((0..6).map(|_| add_joiner(&mut network, true)));
    let demand = Demand { outbound_count: 80, are_peers_loaded: true, ..JOINER };
    joiners.iter().for_each(|&joiner| network.nodes[joiner].peering.set_demand(demand));
    network.run_for_s(3);
    let count_partners = |network: &Network, joiner: usize| {
        network.nodes[joiner].peers.values().filter(|peer| peer.slice as usize >= joiners[0]).count()
    };
    assert!(joiners.iter().all(|&joiner| count_partners(&network, joiner) < 5));
    let demand = Demand { lacks_partners: true, ..demand };
    joiners.iter().for_each(|&joiner| network.nodes[joiner].peering.set_demand(demand));
    network.run_for_s(5);
    assert!(joiners.iter().all(|&joiner| count_partners(&network, joiner) == 5));
}

#[test]
fn introducers_that_ignore_offers_do_not_hide_a_holder() {
    let mut network = create_network(24, 1);
    let holder = 24;
    let demand = Demand { outbound_count: 24, are_peers_loaded: true, ..HOLDER };
    network.nodes[holder].peering.set_demand(Demand { has_spare_uplink: false, ..demand });
    for liar in &mut network.nodes[16..24] {
        liar.rewrite = Some(Box::new(|message| {
            if matches!(
                message,
                PeeringMessage::JoinerIntroduction(_) | PeeringMessage::UplinkIntroduction(_)
            ) {
                *message = PeeringMessage::Pong;
            }
        }));
    }
    network.run_for_s(30);
    for _ in 0..100 {
        let joiner = add_joiner(&mut network, false);
        suppress_ordinary_requests(&mut network, joiner);
    }
    network.nodes[holder].peering.set_demand(demand);
    network.run_for_s(30);
    let attempt_count = network.nodes[holder].attempts.len();
    assert!(attempt_count >= 50, "{attempt_count}");
}

#[test]
fn holder_keeps_a_few_idle_clients_while_other_peers_fill_its_sockets() {
    let mut network = create_holders(60, |_| FOLLOWER);
    let demand = Demand { outbound_count: 32, introduced_count: 24, are_peers_loaded: true, ..HOLDER };
    network.nodes[INTRODUCER_COUNT].peering.set_demand(demand);
    network.run_for_s(30);
    let joiner = add_joiner(&mut network, false);
    suppress_ordinary_requests(&mut network, joiner);
    network.run_for_s(5);
    let find_client = |network: &Network| {
        network.nodes[INTRODUCER_COUNT]
            .peers
            .iter()
            .find(|(_, peer)| peer.slice as usize == joiner)
            .map(|(&id, _)| id)
    };
    let client = find_client(&network).unwrap();
    network.call_node(INTRODUCER_COUNT, |peering, now, actions| {
        for address in (1000..1003).map(create_address) {
            let introduction = Introduction { key: PeerKey([7; 32]), address, is_dialable: true };
            peering.start_attempt(now.monotonic, client, introduction, None, actions);
        }
    });
    network.run_for_s(5);
    assert_eq!(find_client(&network), Some(client));
}
