//! Handshakes, limits, bans and reachability between a few nodes.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use super::network::{Network, RTT, create_address};
use crate::peers::bans::{BanList, MAX_BAN_COUNT};
use crate::peers::{Demand, PeerInfo, PeeringStatus};
use crate::wire::ids::{ConnectionId, PeerKey};
use crate::wire::peering_message::{Introduction, PeeringMessage};

fn create_pair() -> Network {
    let mut network = Network::default();
    network.add_node(&[]);
    network.add_node(&[0]);
    network
}

fn get_status(network: &Network, index: usize) -> PeeringStatus {
    network.nodes[index].peering.get_status()
}

fn get_first_peer(network: &Network, index: usize) -> (ConnectionId, PeerInfo) {
    network.nodes[index].peers.first_key_value().map(|(id, peer)| (*id, peer.clone())).unwrap()
}

fn assert_dropped(network: &Network, index: usize, expected: &str) {
    let status = get_status(network, index);
    assert!(status.dropped_peers.iter().any(|report| report.reason.contains(expected)), "{status:?}");
    assert_eq!((status.connected_peer_count, status.banned_peer_count), (0, 0));
}

#[test]
fn hello_gives_the_slice_and_the_round_trip_time() {
    let mut network = create_pair();
    network.run_for_s(1);
    let (_, peer) = get_first_peer(&network, 1);
    assert_eq!((peer.slice, peer.handshake_rtt, peer.is_outbound), (0, RTT, true));
    assert!(network.nodes[0].peering.is_slice_claimed(1));
    network.call_node(1, |peering, _, _| peering.set_slice(77));
    network.run_for_s(1);
    assert!(network.nodes[0].peering.is_slice_claimed(77) && !network.nodes[0].peering.is_slice_claimed(1));
}

#[test]
fn genesis_mismatch_is_named_on_both_sides() {
    let mut network = Network::default();
    network.add_node(&[]);
    network.add_custom_node(create_address(1), vec![create_address(0)], &[], |config| {
        config.genesis_values[0].1 = "other\nline".to_owned();
    });
    network.run_for_s(1);
    assert_dropped(&network, 0, "genesis value network differs: test at this node, other\u{fffd}line");
    assert_dropped(&network, 1, "genesis value network differs");
    assert!(get_status(&network, 1).last_seed_error.unwrap().contains("genesis value network"));
}

#[test]
fn version_ranges_must_overlap() {
    for (versions, expected_peer_count) in [(1..=9, 1), (1..=1, 0), (3..=9, 0)] {
        let mut network = create_pair();
        network.nodes[1].rewrite = Some(Box::new(move |message| {
            if let PeeringMessage::Hello(hello) = message {
                hello.versions = versions.clone();
            }
        }));
        network.run_for_s(1);
        assert_eq!(network.nodes[0].peers.len(), expected_peer_count);
    }
}

#[test]
fn message_before_the_hello_closes_the_connection() {
    let mut network = create_pair();
    network.nodes[1].rewrite = Some(Box::new(|message| *message = PeeringMessage::Ping));
    network.run_for_s(1);
    assert_dropped(&network, 0, "not a hello");
}

#[test]
fn simultaneous_dials_leave_one_connection_and_none_to_self() {
    let mut network = Network::default();
    network.add_node(&[0, 1]);
    network.add_node(&[0, 1]);
    network.run_for_s(100);
    assert_eq!(get_first_peer(&network, 0).0, get_first_peer(&network, 1).0);
    assert!(network.nodes.iter().all(|node| node.peers.len() == 1 && node.dialed.len() == 2));
}

#[test]
fn dead_connection_is_closed_and_a_quiet_one_is_kept() {
    let mut network = create_pair();
    network.run_for_s(200);
    assert_eq!(get_first_peer(&network, 1).0, ConnectionId(0));
    network.stop_node(0);
    network.run_for_s(55);
    assert_dropped(&network, 1, "no response to a ping");
}

#[test]
fn ban_refuses_the_key_but_not_its_ip_address() {
    let mut network = create_pair();
    network.run_for_s(1);
    let (_, liar) = get_first_peer(&network, 0);
    network.call_node(0, |peering, now, actions| {
        peering.ban_peer(now, &liar, "bad droplet".to_owned(), actions)
    });
    network.nodes[0].dialed.clear();
    let neighbor = network.add_custom_node(
        SocketAddr::new(liar.address.ip(), 7001),
        vec![create_address(0)],
        &[],
        |_| {},
    );
    network.run_for_s(1000);
    let status = get_status(&network, 0);
    assert_eq!((status.connected_peer_count, get_first_peer(&network, 0).1.slice), (1, neighbor as u32));
    assert_eq!(
        (&status.banned_peers[0].key, &*status.banned_peers[0].reason),
        (&liar.key.to_string(), "bad droplet")
    );
    assert_eq!(network.nodes[0].peering.get_lie_count(liar.address.ip()), 1);
    // The delays of 60, 120, 240 and 480 s end within the run.
    assert_eq!(network.nodes[0].dialed.iter().filter(|address| **address == create_address(1)).count(), 4);
}

#[test]
fn ban_count_of_an_address_expires_once_the_liar_has_left() {
    let mut network = create_pair();
    network.run_for_s(1);
    let (_, liar) = get_first_peer(&network, 0);
    network.call_node(0, |peering, now, actions| peering.ban_peer(now, &liar, String::new(), actions));
    network.run_for_s(8000);
    assert!(network.nodes[0].peering.book.get(create_address(1)).unwrap().ban_count > 5);
    network.stop_node(1);
    network.run_for_s(4000);
    assert!(network.nodes[0].peering.book.get(create_address(1)).is_none());
}

#[test]
fn ban_list_forgets_its_oldest_key() {
    let mut bans = BanList::default();
    let create_key = |index| PeerKey(super::network::create_secret(index));
    (0..=MAX_BAN_COUNT)
        .for_each(|index| assert!(bans.insert(create_key(index), create_address(0), String::new())));
    assert!(!bans.contains(create_key(0)) && bans.contains(create_key(1)));
    assert_eq!(bans.get_lie_count(create_address(0).ip()) as usize, MAX_BAN_COUNT);
}

#[test]
fn dropped_peer_is_dialed_again_later() {
    let mut network = create_pair();
    network.run_for_s(2);
    let (id, _) = get_first_peer(&network, 1);
    network.call_node(1, |peering, now, actions| peering.drop_peer(now, id, "is slow", actions));
    network.run_for_s(3);
    assert_dropped(&network, 0, "closed by the peer: is slow");
    network.run_for_s(6);
    assert_eq!(network.nodes[1].peers.len(), 1);
}

#[test]
fn eviction_takes_from_the_largest_subnet() {
    let mut network = Network::default();
    network.add_custom_node(create_address(0), Vec::new(), &[], |config| config.max_inbound_count = 6);
    for index in 1..30 {
        let address = if index <= 3 {
            create_address(index)
        } else {
            SocketAddr::new(create_address(99).ip(), index as u16)
        };
        network.add_custom_node(address, vec![create_address(0)], &[], |config| config.listen = None);
    }
    network.run_for_s(20);
    let peers = &network.nodes[0].peers;
    assert!(peers.len() <= 6);
    assert_eq!(peers.values().filter(|peer| peer.slice <= 3).count(), 3);
}

/// Returns a node with `slot_count` inbound slots, and a client in each. No client can be dialed.
fn create_full_node(slot_count: usize) -> Network {
    let mut network = Network::default();
    network
        .add_custom_node(create_address(0), Vec::new(), &[], |config| config.max_inbound_count = slot_count);
    (0..slot_count).for_each(|_| _ = add_client(&mut network));
    network.run_for_s(2);
    assert_eq!(network.nodes[0].peers.len(), slot_count);
    network
}

fn add_client(network: &mut Network) -> usize {
    let address = create_address(network.nodes.len());
    network.add_custom_node(address, vec![create_address(0)], &[], |config| config.listen = None)
}

/// Returns the indices of the first node's peers.
fn list_clients(network: &Network) -> BTreeSet<u32> {
    network.nodes[0].peers.values().map(|peer| peer.slice).collect()
}

#[test]
fn burst_of_dials_evicts_one_unexpired_lease_a_second_and_no_protected_peer() {
    let mut network = create_full_node(80);
    let useful_id = *network.nodes[0].peers.keys().next_back().unwrap();
    network.nodes[0].peering.note_useful(useful_id);
    (0..10).for_each(|_| _ = add_client(&mut network));
    network.run_for_s(3);
    let evicted_count = list_clients(&network).range(81..).count();
    assert!((1..=3).contains(&evicted_count), "{evicted_count}");
    network.run_for_s(200);
    let clients = list_clients(&network);
    assert_eq!((clients.len(), clients.range(..40).count()), (80, 39));
    assert!(network.nodes[0].peers.contains_key(&useful_id));
}

#[test]
#[should_panic(expected = "known issue: liars_keep_protected_slots")]
fn old_clients_that_supply_nothing_do_not_keep_half_of_the_slots() {
    const SLOT_COUNT: usize = 80;
    const LIAR_COUNT: usize = SLOT_COUNT / 2;
    // The liars connect first, and are a third of the clients. Every client requests history, as after a seal.
    let mut network = create_full_node(SLOT_COUNT);
    (SLOT_COUNT..3 * LIAR_COUNT).for_each(|_| _ = add_client(&mut network));
    for _ in 0..300 {
        let server = &mut network.nodes[0];
        server.peers.keys().for_each(|&id| server.peering.note_client(id));
        network.run_for_s(1);
    }
    let clients = list_clients(&network);
    assert_eq!(clients.len(), SLOT_COUNT);
    let liar_slot_count = clients.range(..=LIAR_COUNT as u32).count();
    assert!(
        liar_slot_count <= SLOT_COUNT * 2 / 5,
        "known issue: liars_keep_protected_slots: liars hold {liar_slot_count} of {SLOT_COUNT} slots"
    );
}

#[test]
fn expired_leases_and_dialers_of_the_earlier_release_admit_at_once() {
    for is_expired in [false, true] {
        let mut network = create_full_node(80);
        network.run_for_s(if is_expired { 30 } else { 0 });
        for _ in 0..10 {
            let index = add_client(&mut network);
            network.nodes[index].rewrite = Some(Box::new(move |message| match message {
                PeeringMessage::Hello(hello) if !is_expired => hello.capabilities = 0,
                _ => {}
            }));
        }
        network.run_until(RTT * 5, |_| false);
        assert_eq!(list_clients(&network).range(81..).count(), 10, "is_expired: {is_expired}");
    }
}

#[test]
fn dialers_of_the_earlier_release_do_not_use_up_the_evictions_of_others() {
    let mut network = create_full_node(80);
    let index = add_client(&mut network);
    network.nodes[index].rewrite = Some(Box::new(|message| {
        if let PeeringMessage::Hello(hello) = message {
            hello.capabilities = 0;
        }
    }));
    network.run_until(RTT * 5, |_| false);
    add_client(&mut network);
    network.run_until(RTT * 5, |_| false);
    assert_eq!(list_clients(&network).range(81..).count(), 2);
}

#[test]
fn introduced_peers_do_not_use_up_the_evictions_of_others() {
    let mut network = create_full_node(80);
    let index = add_client(&mut network);
    let (key, introducer) = (network.nodes[index].peering.key, get_first_peer(&network, 0).0);
    let introduction = Introduction { key, address: create_address(index), is_dialable: false };
    network.call_node(0, |peering, now, actions| {
        peering.start_attempt(now.monotonic, introducer, introduction, None, actions)
    });
    network.run_until(RTT * 5, |_| false);
    add_client(&mut network);
    network.run_until(RTT * 5, |_| false);
    assert_eq!(list_clients(&network).range(81..).count(), 2);
}

/// Returns how often each of 100 nodes with the target `outbound_count` dials 150 nodes with `slot_count` slots each.
fn measure_dials_per_s(slot_count: usize, outbound_count: usize) -> usize {
    let mut network = Network::default();
    for index in 0..150 {
        network.add_custom_node(create_address(index), vec![create_address(0)], &[], |config| {
            config.max_inbound_count = slot_count
        });
    }
    network.run_for_s(20);
    let joiners = Vec::from_iter((0..100).map(|_| add_client(&mut network)));
    for &index in &joiners {
        network.nodes[index].peering.set_demand(Demand { outbound_count, ..Demand::default() });
    }
    network.run_for_s(60);
    joiners.iter().for_each(|&index| network.nodes[index].dialed.clear());
    network.run_for_s(20);
    let dial_count = joiners.iter().map(|&index| network.nodes[index].dialed.len()).sum::<usize>();
    assert!(joiners.iter().all(|&index| !network.nodes[index].peers.is_empty()));
    dial_count / joiners.len() / 20
}

#[test]
fn joiners_of_a_full_network_dial_about_as_often_as_it_admits_them() {
    let dials_per_s = measure_dials_per_s(16, 400);
    assert!((4..=8).contains(&dials_per_s), "{dials_per_s}");
}

#[test]
fn nodes_that_need_few_peers_dial_a_full_network_less_often() {
    let dials_per_s = measure_dials_per_s(24, 32);
    assert!((1..=3).contains(&dials_per_s), "{dials_per_s}");
}

#[test]
fn unexpired_leases_do_not_close_a_node() {
    let mut network = create_full_node(8);
    let newcomer = add_client(&mut network);
    let is_admitted = |network: &Network| list_clients(network).contains(&(newcomer as u32));
    assert!(network.run_until(Duration::from_secs(2), is_admitted).is_some());
}

#[test]
fn own_dial_confirms_only_a_dialable_inbound_peer() {
    for accepts_inbound in [true, false] {
        let mut network = create_pair();
        network.nodes[1].accepts_inbound = accepts_inbound;
        network.nodes[1].rewrite = Some(Box::new(|message| {
            if matches!(message, PeeringMessage::DialBack(_)) {
                *message = PeeringMessage::Pong;
            }
        }));
        network.run_until(Duration::from_secs(1), |network| !network.nodes[0].peers.is_empty()).unwrap();
        let (id, peer) = get_first_peer(&network, 0);
        assert!(!network.nodes[0].peering.is_dialable(peer.key));
        network.run_for_s(15);
        assert_eq!(network.nodes[0].peering.is_dialable(peer.key), accepts_inbound);
        assert_eq!(get_first_peer(&network, 0).0, id);
    }
}

#[test]
fn node_learns_its_address_and_whether_it_is_dialable() {
    for accepts_inbound in [true, false] {
        let mut network = Network::default();
        for _ in 0..8 {
            network.add_node(&[0]);
        }
        let index = network.add_custom_node(create_address(8), vec![create_address(0)], &[], |config| {
            config.listen = Some("[::]:7000".parse().unwrap());
        });
        network.nodes[index].accepts_inbound = accepts_inbound;
        network.run_for_s(120);
        let status = get_status(&network, index);
        assert_eq!((status.is_dialable, status.connected_peer_count), (Some(accepts_inbound), 8));
        assert_eq!(status.advertised_address, accepts_inbound.then_some(create_address(8)));

        network.nodes[index].accepts_inbound = !accepts_inbound;
        network.run_for_s(1000);
        assert_eq!(get_status(&network, index).is_dialable, Some(!accepts_inbound));
    }
}

#[test]
fn first_node_on_a_wildcard_address_dials_only_the_scopes_of_its_inbound_peers() {
    let mut network = Network::default();
    network.add_custom_node(create_address(0), Vec::new(), &[], |config| {
        config.listen = Some("[::]:7000".parse().unwrap());
    });
    network.add_node(&[0]);
    let liar = network.add_node(&[0]);
    let private_address: SocketAddr = "[fc00::1]:7000".parse().unwrap();
    let key = ed25519_dalek::SigningKey::from_bytes(&[9; 32]);
    let record = crate::peers::PeerRecord::sign(&key, private_address, 0, 1);
    network.nodes[liar].rewrite = Some(Box::new(move |message| {
        if let PeeringMessage::Records(records) = message {
            *records = vec![record.clone().into()];
        }
    }));
    network.run_for_s(1);
    let key = network.nodes[1].peering.key;
    network.call_node(0, |peering, now, _| peering.request_dial(now, key));
    network.run_for_s(300);
    assert!(network.nodes[0].peering.is_dialable(key));
    assert!(!network.nodes[0].dialed.contains(&private_address));
}
