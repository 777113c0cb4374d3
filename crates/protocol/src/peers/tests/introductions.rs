//! Introductions, and what a lying introducer can cause. No packet leaves the process.

use std::cell::Cell;
use std::net::SocketAddr;
use std::rc::Rc;

use super::network::{Network, create_address};
use crate::peers::{Demand, HolderSearch, PeerInfo};
use crate::wire::ids::PeerKey;
use crate::wire::peering_message::{Introduction, IntroductionRequest, PeeringMessage};

/// The dialable nodes come first.
pub(super) fn create_network(dialable_count: usize, undialable_count: usize) -> Network {
    let mut network = Network::default();
    for index in 0..dialable_count + undialable_count {
        network.add_node(&[0]);
        network.nodes[index].accepts_inbound = index < dialable_count;
    }
    network
}

pub(super) fn list_introduced(network: &Network, index: usize) -> Vec<PeerInfo> {
    network.nodes[index].peers.values().filter(|peer| peer.is_introduced).cloned().collect()
}

/// Delivers `message` to node `index` on each of its connections that `is_sender` selects.
pub(super) fn inject_message(
    network: &mut Network,
    index: usize,
    is_sender: impl Fn(&PeerInfo) -> bool,
    mut create_message: impl FnMut() -> PeeringMessage,
) {
    for (id, _) in network.nodes[index].peers.clone().into_iter().filter(|(_, peer)| is_sender(peer)) {
        network.call_node(index, |peering, now, actions| {
            peering.handle_message(now, id, create_message(), actions)
        });
    }
}

fn forge_introduction(address: SocketAddr) -> PeeringMessage {
    PeeringMessage::Introduction(Box::new(Introduction { key: PeerKey([7; 32]), address, is_dialable: true }))
}

/// Every peer of the last node sends it an introduction each second. Returns the number of that node's attempts.
fn flood_last_node(
    network: &mut Network,
    duration_s: u64,
    mut get_address: impl FnMut() -> SocketAddr,
) -> usize {
    let index = network.nodes.len() - 1;
    for _ in 0..duration_s {
        network.run_for_s(1);
        inject_message(network, index, |_| true, || forge_introduction(get_address()));
    }
    network.nodes[index].attempts.len()
}

#[test]
fn undialable_nodes_connect_and_stay_undialable() {
    let mut network = create_network(12, 40);
    network.run_for_s(100);
    for index in 12..52 {
        let (peers, peering) = (list_introduced(&network, index), &network.nodes[index].peering);
        assert!((11..=32).contains(&peers.len()), "{}", peers.len());
        assert!(peers.iter().all(|peer| !peer.is_outbound && !peering.is_dialable(peer.key)));
        assert_eq!(peering.get_status().is_dialable, Some(false));
    }
}

#[test]
fn undialable_nodes_dial_a_seeker_which_counts_only_once_they_draw_it() {
    let mut network = create_network(60, 20);
    network.run_for_s(70);
    let seeker = network.add_node(&[0]);
    network.nodes[seeker].peering.set_demand(Demand {
        outbound_count: 60,
        introduced_count: 20,
        ..Demand::default()
    });
    network.run_for_s(30);
    let (peers, key) = (list_introduced(&network, seeker), network.nodes[seeker].peering.key);
    assert!(peers.len() >= 10, "{}", peers.len());
    assert_eq!(network.nodes[seeker].attempts, []);

    let holder = peers[0].slice as usize;
    assert!(!network.nodes[holder].peering.is_dialable(key));
    network.call_node(holder, |peering, now, actions| {
        peering.start_dial(now.monotonic, create_address(seeker), actions)
    });
    network.run_for_s(1);
    assert!(network.nodes[holder].peering.is_dialable(key));
    assert!(list_introduced(&network, holder).iter().all(|peer| peer.key != key));
}

#[test]
fn peer_without_the_capability_gets_no_request_and_cannot_introduce() {
    let mut network = create_network(4, 1);
    let request_count = Rc::new(Cell::new(0));
    for node in &mut network.nodes {
        let request_count = request_count.clone();
        node.rewrite = Some(Box::new(move |message| match message {
            PeeringMessage::Hello(hello) => hello.capabilities = 0,
            PeeringMessage::RequestIntroduction(_) => request_count.set(request_count.get() + 1),
            _ => {}
        }));
    }
    assert_eq!(flood_last_node(&mut network, 100, || create_address(1000)), 0);
    assert_eq!(request_count.get(), 0);
}

#[test]
fn peer_that_the_node_did_not_draw_cannot_introduce() {
    let mut network = create_network(4, 4);
    network.run_for_s(55);
    assert!(!list_introduced(&network, 7).is_empty());
    inject_message(&mut network, 7, |peer| !peer.is_outbound, || forge_introduction(create_address(1000)));
    assert!(network.nodes[7].attempts.iter().all(|(_, address)| *address != create_address(1000)));
}

#[test]
fn third_party_subnet_gets_one_attempt_in_ten_minutes() {
    let mut hosts = (1..).map(|host| SocketAddr::from(([0x2001, 0xdb8, 1000, 0, 0, 0, 0, host], host)));
    let mut network = create_network(10, 1);
    assert_eq!(flood_last_node(&mut network, 600, || hosts.next().unwrap()), 1);
    assert!(network.nodes[10].dialed.iter().all(|address| address.port() == 7000));
}

#[test]
fn each_port_of_a_local_host_gets_one_attempt_in_ten_minutes() {
    let create_local_address = |host, port| SocketAddr::from(([10, 0, 0, host], port));
    let mut network = Network::default();
    for host in 1..=11 {
        let seeds = vec![create_local_address(1, 7000)];
        network.add_custom_node(create_local_address(host, 7000), seeds, &[], |_| {});
    }
    network.nodes[10].accepts_inbound = false;
    let mut addresses = (7000..7003).cycle().map(|port| create_local_address(200, port));
    assert_eq!(flood_last_node(&mut network, 600, || addresses.next().unwrap()), 3);
}

#[test]
fn flood_is_limited_for_each_introducer_and_for_the_node() {
    let mut addresses = (1000..60_000).cycle().map(create_address);
    let attempt_count = flood_last_node(&mut create_network(1, 1), 600, || addresses.next().unwrap());
    assert!((1..=18).contains(&attempt_count), "{attempt_count}");

    let mut network = create_network(60, 1);
    network.nodes[60].peering.set_demand(Demand { outbound_count: 60, ..Demand::default() });
    let attempt_count = flood_last_node(&mut network, 600, || addresses.next().unwrap());
    assert!((128..=128 + 60).contains(&attempt_count), "{attempt_count}");
}

#[test]
fn address_outside_the_scopes_or_narrower_than_the_introducer_is_not_dialed() {
    let texts = [
        "127.0.0.1:7000",
        "10.0.0.1:7000",
        "[::ffff:10.0.0.1]:7000",
        "0.0.0.0:7000",
        "[fe80::1]:7000",
        "[2001:db8:999::1]:0",
    ];
    for text in texts {
        let mut network = create_network(4, 0);
        network.add_custom_node(create_address(4), vec![create_address(0)], &[], |config| {
            config.allowed_scopes = vec![crate::peers::Scope::Private]
        });
        network.nodes[4].accepts_inbound = false;
        assert_eq!(flood_last_node(&mut network, 100, || text.parse().unwrap()), 0, "{text}");
        assert_eq!(flood_last_node(&mut network, 100, || create_address(1000)), 1);
    }
}

#[test]
fn connection_to_another_key_than_the_introduced_one_is_closed() {
    let mut network = create_network(4, 0);
    let bystander = network.add_node(&[]);
    let index = network.add_node(&[0]);
    network.nodes[index].accepts_inbound = false;
    assert_eq!(flood_last_node(&mut network, 100, || create_address(bystander)), 1);
    assert_eq!(network.nodes[bystander].received_bytes, 0);
    assert!(list_introduced(&network, index).is_empty());
}

#[test]
fn one_introducer_fills_only_a_few_slots() {
    let mut network = create_network(1, 40);
    network.run_for_s(200);
    assert!((1..=40).all(|index| (1..=6).contains(&list_introduced(&network, index).len())));
}

#[test]
fn flood_of_requests_starts_few_pairings() {
    let mut network = create_network(1, 40);
    network.run_for_s(1);
    let introduction_count = Rc::new(Cell::new(0));
    let count = introduction_count.clone();
    network.nodes[0].rewrite = Some(Box::new(move |message| {
        count.set(count.get() + usize::from(matches!(message, PeeringMessage::Introduction(_))))
    }));
    let create_request = |is_seeking| {
        PeeringMessage::RequestIntroduction(IntroductionRequest {
            port: 7000,
            is_dialable: false,
            is_seeking,
        })
    };
    inject_message(&mut network, 0, |_| true, || create_request(false));
    for _ in 0..100 {
        inject_message(&mut network, 0, |peer| peer.slice == 1, || create_request(true));
    }
    assert_eq!(introduction_count.get(), 2 * 8);
}

#[test]
fn introducer_cannot_reset_its_backoff_by_disconnecting() {
    let mut addresses = (1000..60_000).map(create_address);
    let mut network = create_network(1, 1);
    for _ in 0..20 {
        flood_last_node(&mut network, 30, || addresses.next().unwrap());
        let id = *network.nodes[0].peers.keys().next().unwrap();
        network.call_node(0, |peering, now, actions| peering.drop_peer(now, id, "", actions));
    }
    let attempt_count = network.nodes[1].attempts.len();
    assert!((1..=18).contains(&attempt_count), "{attempt_count}");
}

#[test]
fn holder_search_asks_no_introduced_peer_for_addresses() {
    let mut network = create_network(1, 2);
    network.run_for_s(50);
    assert_eq!(list_introduced(&network, 1).len(), 1);
    network.call_node(1, |peering, now, actions| {
        peering.poll_search(now.monotonic, &mut HolderSearch::new(now.monotonic, 77), |_| true, actions);
    });
    let mut connections = network.nodes[1].peering.connections.iter();
    assert!(connections.all(|(_, peer)| peer.queries.requested_count.is_some() != peer.info.is_introduced));
}

/// Runs a search of the last node for `slice`, and calls `after_poll` before any answer arrives.
fn run_search(network: &mut Network, slice: u32, mut after_poll: impl FnMut(&mut Network)) {
    let (index, mut search, mut has_ended) = (network.nodes.len() - 1, None, false);
    while !has_ended {
        network.call_node(index, |peering, now, actions| {
            let search = search.get_or_insert_with(|| HolderSearch::new(now.monotonic, slice));
            search.max_request_count = 100;
            has_ended = peering.poll_search(now.monotonic, search, |_| true, actions);
        });
        after_poll(network);
        network.run_for_s(1);
    }
}

#[test]
fn search_connects_to_an_undialable_holder_of_its_slice() {
    // Each node's slice id is its index.
    for (holder, is_dialable) in [(45, false), (46, true)] {
        let mut network = create_network(40, 80);
        network.run_for_s(70);
        let joiner = network.add_node(&[0]);
        network.nodes[joiner].accepts_inbound = is_dialable;
        network.run_for_s(3);
        let is_connected =
            |network: &Network| list_introduced(network, joiner).iter().any(|peer| peer.slice == holder);
        assert!(!is_connected(&network));
        // Without announcements, the peer is replaced after a minute like any other.
        let mut was_connected = false;
        run_search(&mut network, holder, |network| was_connected |= is_connected(network));
        assert!(was_connected, "is_dialable: {is_dialable}");
    }
}

#[test]
fn holder_introduction_needs_a_request_and_gives_one_attempt_for_each_subnet() {
    let forge_holder = |index| {
        let holder =
            Introduction { key: PeerKey([7; 32]), address: create_address(index), is_dialable: true };
        PeeringMessage::HolderIntroduction(Some(Box::new(holder)))
    };
    let mut network = create_network(10, 1);
    network.run_for_s(1);
    inject_message(&mut network, 10, |_| true, || forge_holder(1000));
    run_search(&mut network, 77, |network| inject_message(network, 10, |_| true, || forge_holder(1001)));
    let targets = Vec::from_iter(network.nodes[10].attempts.iter().map(|(_, address)| *address));
    assert_eq!(targets, [create_address(1001)]);

    // Both kinds together stay within the bound for one introducer.
    let mut network = create_network(1, 1);
    for index in 0..600 {
        network.run_for_s(1);
        inject_message(&mut network, 1, |_| true, || forge_holder(1000 + index));
        inject_message(&mut network, 1, |_| true, || forge_introduction(create_address(2000 + index)));
    }
    assert!((2..=18).contains(&network.nodes[1].attempts.len()), "{}", network.nodes[1].attempts.len());
}

/// Returns a network whose last node has started a simultaneous open to the one before it, which has no introduction yet.
fn start_early_open() -> Network {
    let mut network = create_network(4, 2);
    for node in &mut network.nodes[..4] {
        node.rewrite = Some(Box::new(|message| {
            if matches!(message, PeeringMessage::Introduction(_)) {
                *message = PeeringMessage::Pong;
            }
        }));
    }
    network.run_for_s(70);
    network.nodes[4].accepts_early_opens = true;
    introduce_node(&mut network, 5, 4);
    network.run_for_s(1);
    network
}

fn introduce_node(network: &mut Network, receiver: usize, index: usize) {
    let (key, address) = (network.nodes[index].peering.key, network.nodes[index].address);
    let introduction = Introduction { key, address, is_dialable: false };
    inject_message(network, receiver, |_| true, || PeeringMessage::Introduction(Box::new(introduction)));
}

#[test]
fn open_that_precedes_its_introduction_proves_no_dialability() {
    let mut network = start_early_open();
    introduce_node(&mut network, 4, 5);
    network.run_for_s(15);
    assert_eq!(network.nodes[4].peering.get_status().is_dialable, Some(false));
    assert_eq!((list_introduced(&network, 4).len(), network.nodes[4].attempts.len()), (1, 0));
}

#[test]
fn false_claim_of_an_introduction_takes_no_introduced_slot_and_is_closed() {
    let mut network = start_early_open();
    assert_eq!(list_introduced(&network, 4).len(), 1);
    assert_eq!(network.nodes[4].peering.count_introduced_sockets(network.time), 0);
    assert_eq!(network.nodes[4].peering.count_missing_introduced_peers(network.time), 12);
    network.run_for_s(10);
    assert!(network.nodes[4].peers.values().all(|peer| peer.is_outbound));
}
