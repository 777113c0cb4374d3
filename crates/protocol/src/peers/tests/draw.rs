//! Which inbound peers count as drawn. No packet leaves the process.

use std::net::SocketAddr;

use super::network::{Network, create_address};
use crate::wire::peering_message::PeeringMessage;

/// Returns the numbers of the drawn and of all inbound peers of node `index`.
fn count_inbound_peers(network: &Network, index: usize) -> (usize, usize) {
    let node = &network.nodes[index];
    let inbound = node.peers.values().filter(|peer| !peer.is_outbound);
    let drawn = inbound.clone().filter(|peer| node.peering.get_draw_time(network.time, peer.key).is_some());
    (drawn.count(), inbound.count())
}

/// Adds a node that keeps a connection to node `index`, and dials few others.
fn add_client(network: &mut Network, index: usize) -> usize {
    let address = create_address(network.nodes.len());
    network.add_custom_node(address, vec![create_address(index)], &[], |config| {
        config.idle_outbound_count = 1;
    })
}

#[test]
fn seed_with_no_other_address_draws_its_dialable_peers() {
    let mut network = Network::default();
    network.add_node(&[]);
    for index in 1..=9 {
        network.add_node(&[0]);
        network.nodes[index].accepts_inbound = index <= 6;
    }
    network.run_for_s(10);
    assert_eq!(count_inbound_peers(&network, 0), (6, 9));
}

#[test]
fn peers_that_dial_a_node_of_a_large_network_do_not_select_themselves() {
    let mut network = Network::default();
    (0..300).for_each(|index| _ = network.add_node(&[index / 2]));
    network.run_for_s(60);
    (0..60).for_each(|_| _ = add_client(&mut network, 299));
    network.run_for_s(120);
    let (drawn_count, inbound_count) = count_inbound_peers(&network, 299);
    assert!(inbound_count >= 30 && drawn_count <= inbound_count / 10, "{drawn_count} of {inbound_count}");
}

fn falsify_observations(network: &mut Network, liar: usize) {
    network.nodes[liar].rewrite = Some(Box::new(|message| {
        if let PeeringMessage::Hello(hello) = message {
            hello.observed_ip = create_address(1000).ip();
        }
    }));
}

#[test]
fn one_dialed_liar_does_not_replace_the_address_of_a_seed() {
    check_address_of_seed(true, 1);
}

#[test]
fn one_dialed_liar_does_not_replace_the_address_of_a_seed_with_undialable_peers() {
    check_address_of_seed(false, 1);
}

#[test]
#[should_panic(expected = "known issue: dialed_liars_replace_address")]
fn six_dialed_liars_do_not_replace_the_address_of_a_seed_with_undialable_peers() {
    check_address_of_seed(false, 6);
}

#[test]
fn false_address_ends_when_its_observers_leave() {
    let mut network = Network::default();
    (0..4).for_each(|_| _ = network.add_node(&[0]));
    network.run_for_s(10);
    let index = network.add_custom_node(create_address(4), vec![create_address(0)], &[], |config| {
        config.listen = Some(SocketAddr::from(([0; 16], 7000)));
    });
    network.run_for_s(30);
    let liars = Vec::from_iter((0..7).map(|allocation| {
        let address = SocketAddr::from(([0x3fff, allocation, 0, 0, 0, 0, 0, 1], 7000));
        network.add_custom_node(address, vec![create_address(index)], &[], |config| {
            config.idle_outbound_count = 1;
        })
    }));
    for &liar in &liars {
        network.nodes[liar].accepts_inbound = false;
        falsify_observations(&mut network, liar);
    }
    network.run_for_s(1);
    assert_ne!(network.nodes[index].peering.get_status().advertised_addresses, [create_address(index)]);
    for liar in liars {
        network.call_node(liar, |peering, now, actions| {
            for id in Vec::from_iter(peering.connections.iter().map(|(id, _)| id)) {
                peering.close_connection(now.monotonic, id, "leaving", actions);
            }
        });
        network.stop_node(liar);
    }
    network.run_for_s(2);
    assert_eq!(network.nodes[index].peering.get_status().advertised_addresses, [create_address(index)]);
}

#[test]
fn inbound_liars_do_not_replace_the_address_that_the_outbound_peers_observe() {
    let mut network = Network::default();
    (0..12).for_each(|_| _ = network.add_node(&[0]));
    network.run_for_s(10);
    let index = network.add_custom_node(create_address(12), vec![create_address(0)], &[], |config| {
        config.listen = Some(SocketAddr::from(([0; 16], 7000)));
    });
    network.run_for_s(30);
    for _ in 0..40 {
        let liar = add_client(&mut network, index);
        network.nodes[liar].accepts_inbound = false;
        falsify_observations(&mut network, liar);
    }
    for _ in 0..30 {
        network.run_for_s(1);
        assert_eq!(network.nodes[index].peering.get_status().advertised_addresses, [create_address(index)]);
    }
    assert!(count_inbound_peers(&network, index).1 >= 30);
}

fn check_address_of_seed(are_peers_dialable: bool, liar_count: usize) {
    let mut network = Network::default();
    network.add_custom_node(create_address(0), Vec::new(), &[], |config| {
        config.listen = Some(SocketAddr::from(([0; 16], 7000)));
    });
    for _ in 0..11 * liar_count {
        let index = network.add_node(&[0]);
        network.nodes[index].accepts_inbound = are_peers_dialable;
    }
    network.run_for_s(10);
    for _ in 0..liar_count {
        let liar = network.add_node(&[1]);
        falsify_observations(&mut network, liar);
        network.call_node(0, |peering, now, actions| {
            peering.start_dial(now.monotonic, create_address(liar), actions)
        });
    }
    // This is longer than an inbound connection proves the seed dialable.
    for _ in 0..20 {
        network.run_for_s(60);
        assert!(network.nodes[0].peers.values().any(|peer| peer.is_outbound));
        let addresses = network.nodes[0].peering.get_status().advertised_addresses;
        assert_eq!(addresses, [create_address(0)], "known issue: dialed_liars_replace_address");
    }
}
