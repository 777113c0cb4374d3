//! Whole networks: convergence, joins, liars and outages. All times are virtual.

use std::net::SocketAddr;
use std::time::Duration;

use ed25519_dalek::SigningKey;

use super::network::{Network, RTT, create_address, create_secret};
use crate::address::Subnet;
use crate::peers::Demand;
use crate::wire::peering_message::{MAX_RECORDS_PER_MESSAGE, PeeringMessage};
use crate::wire::record::PeerRecord;

const TIMEOUT: Duration = Duration::from_secs(30);

fn create_settled_network(node_count: usize) -> Network {
    let mut network = Network::default();
    for index in 0..node_count {
        network.add_node(&[(index + 1) % node_count, index / 2]);
    }
    network.run_for_s(8);
    network
}

fn add_newcomer(network: &mut Network, seed_indices: &[usize], outbound_count: usize) -> usize {
    let newcomer = network.add_node(seed_indices);
    network.nodes[newcomer].peering.set_demand(Demand { outbound_count, ..Demand::default() });
    newcomer
}

fn knows_most_addresses(network: &Network) -> bool {
    network.nodes.iter().all(|node| node.peering.book.len() >= network.nodes.len() * 9 / 10)
}

fn count_peers(network: &Network, index: usize, is_counted: impl Fn(usize) -> bool) -> usize {
    network.nodes[index].peers.values().filter(|peer| is_counted(peer.slice as usize)).count()
}

/// Makes a node answer each query with the next `records`, cyclically.
fn replace_records(network: &mut Network, index: usize, records: Vec<PeerRecord>) {
    let mut records = records.into_iter().cycle();
    network.nodes[index].rewrite = Some(Box::new(move |message| {
        if let PeeringMessage::Records(sent) = message {
            *sent = records.by_ref().take(MAX_RECORDS_PER_MESSAGE).map(Into::into).collect();
        }
    }));
}

#[test]
fn nodes_with_one_seed_that_starts_last_find_each_other() {
    let mut network = Network::default();
    for _ in 0..400 {
        network.add_node(&[400]);
    }
    network.run_for_s(20);
    assert!(network.nodes[0].peering.get_status().last_seed_error.unwrap().contains("refused"));
    let seed = network.add_node(&[400]);
    let elapsed = network.run_until(TIMEOUT, knows_most_addresses).unwrap();
    assert!(elapsed < Duration::from_secs(6), "{elapsed:?}");
    assert!(count_peers(&network, seed, |_| true) <= 320 + 12);
    assert_eq!(network.nodes[0].peering.get_status().last_seed_error, None);
}

#[test]
fn nodes_that_a_full_seed_evicts_unanswered_retry_soon() {
    let mut network = Network::default();
    network.add_custom_node(create_address(0), Vec::new(), &[], |config| config.max_inbound_count = 8);
    for _ in 0..60 {
        network.add_node(&[0]);
    }
    assert!(network.run_until(Duration::from_secs(4), knows_most_addresses).is_some());
}

#[test]
fn nodes_on_one_loopback_address_find_each_other() {
    let times = Vec::from_iter((0..10).map(measure_loopback_discovery));
    assert!(times.iter().sum::<Duration>() / 10 < Duration::from_millis(2750), "{times:?}");
    assert!(times.iter().filter(|time| **time >= Duration::from_secs(4)).count() == 0, "{times:?}");
}

fn measure_loopback_discovery(random_seed: u8) -> Duration {
    let mut network = Network::default();
    network.random_seed = random_seed;
    let create_loopback_address = |index: u16| SocketAddr::from(([127, 0, 0, 1], 7000 + index));
    for index in 0..300 {
        network.add_custom_node(
            create_loopback_address(index),
            vec![create_loopback_address(index / 2)],
            &[],
            |_| {},
        );
    }
    network.run_until(TIMEOUT, knows_most_addresses).unwrap()
}

#[test]
fn dials_are_limited_after_many_were_slow() {
    let mut network = create_settled_network(250);
    let newcomer = add_newcomer(&mut network, &[10], 0);
    network.run_for_s(5);
    // The actions are dropped, so no dial completes.
    network.call_node(newcomer, |peering, now, _| {
        peering.set_demand(Demand { outbound_count: 110, ..Demand::default() });
        let mut count_dials = |elapsed_s| {
            peering.run_dial_round(now.monotonic + Duration::from_secs(elapsed_s), &mut Default::default());
            peering.dialer.pending.len()
        };
        let initial_count = count_dials(0);
        assert!(initial_count > 90, "{initial_count}");
        assert_eq!([count_dials(2), count_dials(6)], [initial_count, initial_count + 48]);
    });
}

#[test]
fn newcomer_connects_in_a_few_round_trips_and_then_idles() {
    let mut network = create_settled_network(450);
    let newcomer = add_newcomer(&mut network, &[10, 20, 30], 400);
    let elapsed = network.run_until(TIMEOUT, |network| network.nodes[newcomer].peers.len() >= 300).unwrap();
    network.run_for_s(3);
    let node = &mut network.nodes[newcomer];
    assert!(elapsed <= RTT * 7, "{elapsed:?}");
    assert_eq!(node.peering.get_outbound_count(), 400);
    assert!(node.received_bytes < 500_000, "{}", node.received_bytes);

    let useful: Vec<_> =
        node.peers.iter().filter(|(_, peer)| peer.is_outbound).map(|(id, _)| *id).take(5).collect();
    useful.iter().for_each(|id| node.peering.note_useful(*id));
    node.peering.set_demand(Demand::default());
    network.run_for_s(20);
    assert_eq!(network.nodes[newcomer].peering.get_outbound_count(), 10);
    assert!(useful.iter().all(|id| network.nodes[newcomer].peers.contains_key(id)));
}

#[test]
fn trimming_keeps_old_useful_connections_instead_of_recent_ones() {
    let mut network = create_settled_network(80);
    let follower = add_newcomer(&mut network, &[10], 0);
    network.run_for_s(25);
    let node = &mut network.nodes[follower];
    let useful =
        Vec::from_iter(node.peers.iter().filter(|(_, peer)| peer.is_outbound).map(|(id, _)| *id).take(8));
    useful.iter().for_each(|id| node.peering.note_useful(*id));
    network.call_node(follower, |peering, _, _| {
        peering.set_demand(Demand { outbound_count: 40, ..Demand::default() })
    });
    network.run_for_s(2);
    assert_eq!(network.nodes[follower].peering.get_outbound_count(), 40);
    network.nodes[follower].peering.set_demand(Demand::default());
    network.run_for_s(20);
    assert_eq!(network.nodes[follower].peering.get_outbound_count(), 10);
    assert!(useful.iter().all(|id| network.nodes[follower].peers.contains_key(id)));
}

#[test]
fn idle_nodes_keep_few_connections_and_send_little() {
    let mut network = create_settled_network(60);
    network.run_for_s(300);
    network.nodes.iter_mut().for_each(|node| node.received_bytes = 0);
    network.run_for_s(600);
    let mean_bytes_per_s = network.nodes.iter().map(|node| node.received_bytes).sum::<usize>() / 60 / 600;
    assert!(mean_bytes_per_s < 50, "{mean_bytes_per_s}");
    assert!(network.nodes.iter().all(|node| (8..=12).contains(&node.peering.get_outbound_count())));
}

#[test]
fn liars_that_report_only_liars_do_not_eclipse_a_newcomer() {
    let mut network = create_settled_network(300);
    let is_liar = |index: usize| index < 200;
    let get_record = |index: usize| network.nodes[index].peering.reachability.get_record().unwrap().clone();
    let records: Vec<_> = (0..200).map(get_record).collect();
    (0..200).for_each(|index| replace_records(&mut network, index, records.clone()));
    let newcomer = add_newcomer(&mut network, &[0, 1, 299], 90);
    network.run_for_s(2);
    let honest_count = count_peers(&network, newcomer, |index| !is_liar(index));
    assert!(honest_count >= 30, "{honest_count}");
}

#[test]
fn made_up_and_forged_records_do_not_hide_honest_peers() {
    let mut network = create_settled_network(150);
    let liar_key = SigningKey::from_bytes(&create_secret(0));
    let get_record = |index: usize| network.nodes[index].peering.reachability.get_record().unwrap().clone();
    let made_up = (1000..4000).map(|index| PeerRecord::sign(&liar_key, create_address(index), 0, 1));
    // Honest keys at false addresses, false keys at honest addresses, and altered honest records.
    let moved =
        (0..150).map(|index| PeerRecord { address: create_address(5000 + index), ..get_record(index) });
    let usurped = (0..75).map(|index| PeerRecord::sign(&liar_key, create_address(index), 0, u64::MAX));
    let altered = (75..150).map(|index| PeerRecord { sequence: u64::MAX, ..get_record(index) });
    let records: Vec<_> = altered.chain(usurped).chain(moved).chain(made_up).collect();
    (0..50).for_each(|index| replace_records(&mut network, index, records.clone()));

    let newcomer = add_newcomer(&mut network, &[0, 1, 149], 400);
    let has_honest_peers = |network: &Network| count_peers(network, newcomer, |index| index >= 50) >= 95;
    let elapsed = network.run_until(TIMEOUT, has_honest_peers).unwrap();
    network.run_for_s(5);
    let node = &network.nodes[newcomer];
    assert!(elapsed < Duration::from_secs(2), "{elapsed:?}");
    assert!(node.received_bytes < 1_100_000, "{}", node.received_bytes);
    assert!(
        node.dialed.iter().all(|address| !(create_address(5000)..create_address(5150)).contains(address))
    );
    assert_eq!(node.peering.get_status().banned_peer_count, 0);
}

#[test]
fn partitions_merge_and_an_isolated_node_returns() {
    let mut network = create_settled_network(61);
    network.nodes.iter_mut().enumerate().for_each(|(index, node)| node.partition = index / 30);
    network.run_for_s(900);
    let count_crossing = |network: &Network| {
        (0..30).map(|index| count_peers(network, index, |peer| peer / 30 == 1)).sum::<usize>()
    };
    assert_eq!((count_crossing(&network), network.nodes[60].peers.len()), (0, 0));

    network.nodes.iter_mut().for_each(|node| node.partition = 0);
    let is_healed = |network: &Network| count_crossing(network) > 0 && network.nodes[60].peers.len() >= 8;
    assert!(network.run_until(Duration::from_secs(60), is_healed).is_some());
}

#[test]
fn saved_book_replaces_a_seed_that_is_gone() {
    let mut network = create_settled_network(30);
    let first_run = network.add_node(&[0]);
    network.run_for_s(2);
    network.stop_node(first_run);
    network.stop_node(0);
    let (address, saved_book) =
        (network.nodes[first_run].address, network.nodes[first_run].saved_book.clone());
    // Neither a seed nor the listening address allows the public scope now.
    let second_run = network.add_custom_node(address, Vec::new(), &saved_book, |config| config.listen = None);
    network.run_for_s(2);
    assert_eq!(network.nodes[second_run].peering.get_outbound_count(), 10);
}

#[test]
fn wrong_seed_address_does_not_disable_the_book_and_is_resolved_again() {
    for wrong_address in ["0.0.0.0:7000", "127.0.0.1:7000", "192.168.1.1:7000"] {
        let mut network = create_settled_network(30);
        let mut saved_book = Vec::new();
        for seed in [create_address(0), wrong_address.parse().unwrap(), wrong_address.parse().unwrap()] {
            let address = create_address(network.nodes.len());
            let index =
                network.add_custom_node(address, vec![seed], &saved_book, |config| config.listen = None);
            network.run_for_s(10);
            assert!(network.nodes[index].peering.get_outbound_count() >= 10, "{seed}");
            saved_book.clone_from(&network.nodes[index].saved_book);
        }
        assert!(network.nodes[32].peering.get_status().last_seed_error.is_some());
        network.nodes[32].seeds = vec![create_address(0)];
        network.run_for_s(40);
        assert_eq!(network.nodes[32].peering.get_status().last_seed_error, None);
    }
}

#[test]
fn unchanged_book_is_saved_again_after_a_failed_write() {
    let mut network = create_settled_network(2);
    network.run_for_s(2000);
    network.nodes[0].saved_book.clear();
    network.run_for_s(3700);
    assert!(!network.nodes[0].saved_book.is_empty());
}

#[test]
fn future_dated_record_does_not_outrank_a_current_one() {
    let mut network = create_settled_network(2);
    let (key, address) = (SigningKey::from_bytes(&create_secret(9)), create_address(9));
    let [current, future] = [0, 86_400_000]
        .map(|skew_ms| PeerRecord::sign(&key, address, 0, network.get_now().unix_ms + skew_ms));
    let book = &mut network.nodes[0].peering.book;
    book.insert_reported([future.clone(), current.clone(), future], Subnet::from_ip(address.ip()));
    assert_eq!(book.get(address).unwrap().record, Some(current.into()));
}

#[test]
fn addresses_of_undialable_nodes_do_not_spread() {
    let mut network = Network::default();
    for index in 0..200 {
        network.add_node(&[0, index % 50]);
        network.nodes[index].accepts_inbound = index < 50;
    }
    network.run_for_s(20);
    let newcomer = add_newcomer(&mut network, &[1, 2], 400);
    network.run_for_s(20);
    let dialed = std::collections::BTreeSet::from_iter(network.nodes[newcomer].dialed.iter().copied());
    assert_eq!(dialed, (0..50).map(create_address).collect());
}
