//! The address that a node advertises, and what proves that peers can dial it. No packet leaves the process.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;

use super::network::{Network, create_address, create_secret};
use crate::peers::{Demand, PeeringConfig, PeeringStatus};
use crate::wire::job::Job;
use crate::wire::peering_message::PeeringMessage;

const PRIVATE_ADDRESS: &str = "[fc00::1]:7000";

fn create_network(node_count: usize) -> Network {
    let mut network = Network::default();
    (0..node_count).for_each(|_| _ = network.add_node(&[0]));
    network
}

/// Adds a node whose seed is node 0.
fn add_node(network: &mut Network, configure: impl FnOnce(&mut PeeringConfig)) -> usize {
    network.add_custom_node(create_address(network.nodes.len()), vec![create_address(0)], &[], configure)
}

fn listen_on_wildcard(config: &mut PeeringConfig) {
    config.listen = "[::]:7000".parse().ok();
}

fn get_status(network: &Network, index: usize) -> PeeringStatus {
    network.nodes[index].peering.get_status()
}

/// Returns the messages that node `index` sends from now on.
fn record_messages(network: &mut Network, index: usize) -> Rc<RefCell<Vec<PeeringMessage>>> {
    let messages = Rc::new(RefCell::new(Vec::new()));
    let recorded = messages.clone();
    network.nodes[index].rewrite = Some(Box::new(move |message| recorded.borrow_mut().push(message.clone())));
    messages
}

/// Makes the hellos of node `index` report `PRIVATE_ADDRESS` as the receiver's address.
fn observe_private_address(network: &mut Network, index: usize) {
    network.nodes[index].rewrite = Some(Box::new(|message| {
        if let PeeringMessage::Hello(hello) = message {
            hello.observed_ip = PRIVATE_ADDRESS.parse::<SocketAddr>().unwrap().ip();
        }
    }));
}

#[test]
fn wrong_advertised_address_is_not_dialable() {
    for (advertised_index, is_dialable) in [(4, true), (1000, false)] {
        let mut network = create_network(4);
        let index =
            add_node(&mut network, |config| config.advertise = Some(create_address(advertised_index)));
        network.run_for_s(200);
        assert_eq!(get_status(&network, index).is_dialable, Some(is_dialable));
    }
}

#[test]
fn wrong_advertised_port_is_not_dialable_although_peers_dial_the_real_one() {
    for (port, is_dialable) in [(7000, true), (7001, false)] {
        // Node 0 has only inbound peers.
        for index in [0, 4] {
            let mut network = create_network(index);
            let address = SocketAddr::new(create_address(index).ip(), port);
            add_node(&mut network, |config| config.advertise = Some(address));
            for round in 0..8 {
                network.add_node(&[index]);
                network.run_for_s(1);
                let status = get_status(&network, index);
                assert!(round < 6 || status.is_dialable == Some(is_dialable), "port {port} of node {index}");
                network.run_for_s(20);
            }
        }
    }
}

#[test]
fn advertised_port_that_opens_late_is_dialable_soon_after_the_first_inbound_connection() {
    let mut network = create_network(4);
    let index = add_node(&mut network, |config| config.advertise = Some(create_address(4)));
    network.nodes[index].accepts_inbound = false;
    network.run_for_s(600);
    assert_eq!(get_status(&network, index).is_dialable, Some(false));
    network.nodes[index].accepts_inbound = true;
    network.add_node(&[index]);
    network.run_for_s(5);
    assert_eq!(get_status(&network, index).is_dialable, Some(true));
}

#[test]
fn advertised_port_that_the_only_outbound_peer_cannot_dial_is_dialable_once_other_peers_dial_it() {
    let mut network = create_network(1);
    let index = add_node(&mut network, |config| config.advertise = Some(create_address(1)));
    // The dial-backs of the seed go to a closed port.
    network.nodes[index].rewrite = Some(Box::new(|message| {
        if let PeeringMessage::DialBack(port) = message {
            *port = 7001;
        }
    }));
    network.run_for_s(60);
    assert_eq!(get_status(&network, index).is_dialable, Some(false));
    network.nodes[index].rewrite = None;
    network.stop_node(0);
    (0..3).for_each(|_| _ = network.add_node(&[index]));
    network.run_for_s(45);
    assert_eq!(get_status(&network, index).is_dialable, Some(true));
}

#[test]
fn dial_back_goes_to_a_new_peer_before_the_seed_whose_dial_backs_have_failed() {
    for random_seed in 0..16 {
        let mut network = Network::default();
        network.random_seed = random_seed;
        network.add_node(&[]);
        let index = add_node(&mut network, |config| config.advertise = Some(create_address(1)));
        network.nodes[index].accepts_inbound = false;
        network.run_for_s(110);
        assert_eq!(get_status(&network, index).is_dialable, Some(false));
        // Only the new peer's connection passes, so a further dial-back of the seed would fail.
        network.nodes[index].accepts_inbound = true;
        network.add_node(&[index]);
        let is_connected = |network: &Network| network.nodes[index].peers.len() == 2;
        assert!(network.run_until(std::time::Duration::from_secs(5), is_connected).is_some());
        network.nodes[index].accepts_inbound = false;
        network.run_for_s(5);
        assert_eq!(get_status(&network, index).is_dialable, Some(true), "random_seed {random_seed}");
    }
}

#[test]
fn wrong_advertised_port_of_a_seed_is_not_dialable_although_its_peers_ignore_dial_backs() {
    let mut network = Network::default();
    add_node(&mut network, |config| config.advertise = Some(SocketAddr::new(create_address(0).ip(), 7001)));
    // Release 0.1.0 ignores a request on its outbound connection, as every release ignores this message.
    network.nodes[0].rewrite = Some(Box::new(|message| {
        if let PeeringMessage::DialBack(_) = message {
            *message = PeeringMessage::DialBackResult(false);
        }
    }));
    (0..3).for_each(|_| _ = network.add_node(&[0]));
    network.run_for_s(200);
    assert_eq!(get_status(&network, 0).is_dialable, None);
}

#[test]
fn connection_to_the_local_address_does_not_make_the_public_one_dialable() {
    let mut network = create_network(4);
    let index = add_node(&mut network, listen_on_wildcard);
    network.nodes[index].accepts_inbound = false;
    network.run_for_s(100);
    network.nodes[index].accepts_inbound = true;
    let neighbor =
        network.add_custom_node("[fc00::2]:7000".parse().unwrap(), vec![create_address(index)], &[], |_| {});
    observe_private_address(&mut network, neighbor);
    network.run_for_s(1);
    let status = get_status(&network, index);
    assert!(network.nodes[index].peers.values().any(|peer| peer.slice as usize == neighbor));
    assert_eq!((status.is_dialable, status.advertised_address), (Some(false), None));
}

#[test]
fn ipv4_listener_advertises_no_ipv6_address() {
    let mut network = create_network(4);
    let index = add_node(&mut network, |config| config.listen = "0.0.0.0:7000".parse().ok());
    let has_record = |network: &Network| get_status(network, index).advertised_address.is_some();
    assert_eq!(network.run_until(std::time::Duration::from_secs(60), has_record), None);
    assert_eq!(get_status(&network, index).is_dialable, Some(false));
}

#[test]
fn nodes_of_a_proxied_seed_advertise_their_source_address() {
    let mut network = create_network(1);
    observe_private_address(&mut network, 0);
    let indices = [(); 3].map(|()| add_node(&mut network, listen_on_wildcard));
    network.run_for_s(100);
    for index in indices {
        let status = get_status(&network, index);
        assert_eq!(
            (status.connected_peer_count, status.advertised_address),
            (3, Some(create_address(index)))
        );
    }
}

#[test]
fn nodes_advertise_their_source_address_if_the_proxy_of_their_seed_has_a_public_one() {
    for proxy_index in [0, 1000] {
        let mut network = create_network(1);
        network.nodes[0].rewrite = Some(Box::new(move |message| {
            if let PeeringMessage::Hello(hello) = message {
                hello.observed_ip = create_address(proxy_index).ip();
            }
        }));
        for index in 1..=3 {
            add_node(&mut network, listen_on_wildcard);
            // The seed's dial-backs go to its proxy, and fail. Node 3 asks the two others, which outvote the seed.
            network.nodes[index].rewrite = Some(Box::new(move |message| {
                if let PeeringMessage::DialBack(port) = message
                    && index < 3
                {
                    *port += 1;
                }
            }));
            network.run_for_s(100);
            let status = get_status(&network, index);
            assert_eq!(
                (status.connected_peer_count, status.advertised_address),
                (index, Some(create_address(index)))
            );
        }
    }
}

#[test]
fn nodes_with_two_seeds_behind_one_proxy_connect_after_one_interval_of_dial_backs() {
    for random_seed in 0..32 {
        let mut network = Network::default();
        network.random_seed = random_seed;
        for _ in 0..2 {
            let index = network.add_node(&[]);
            network.nodes[index].rewrite = Some(Box::new(|message| {
                if let PeeringMessage::Hello(hello) = message {
                    hello.observed_ip = create_address(1000).ip();
                }
            }));
        }
        for index in 2..4 {
            let seeds = vec![create_address(0), create_address(1)];
            network.add_custom_node(create_address(index), seeds, &[], listen_on_wildcard);
            // The dial-backs of the seeds go to their proxy, and fail.
            network.nodes[index].rewrite = Some(Box::new(|message| {
                if let PeeringMessage::DialBack(port) = message {
                    *port += 1;
                }
            }));
        }
        // Each seed serves one dial-back in 15 s, so the third one fails at the next tick after that.
        network.run_for_s(20);
        // A real seed sees both nodes at one address, so it cannot introduce them.
        assert!(
            network.nodes[2].peers.values().any(|peer| peer.slice == 3 && !peer.is_introduced),
            "random_seed {random_seed}"
        );
    }
}

#[test]
fn node_behind_nat_with_a_public_internal_address_advertises_the_observed_one() {
    for closed_time_s in [0, 600] {
        let mut network = create_network(1);
        let index = add_node(&mut network, listen_on_wildcard);
        network.nodes[index].internal_address = Some(create_address(1000));
        if closed_time_s > 0 {
            network.nodes[index].accepts_inbound = false;
            network.run_for_s(closed_time_s);
            let status = get_status(&network, index);
            assert_eq!(
                (status.is_dialable, status.advertised_address),
                (Some(false), Some(create_address(1000)))
            );
            network.nodes[index].accepts_inbound = true;
        }
        network.run_for_s(30 + closed_time_s);
        let status = get_status(&network, index);
        assert_eq!(
            (status.is_dialable, status.advertised_address),
            (Some(true), Some(create_address(index)))
        );
    }
}

#[test]
fn public_peer_gets_no_private_record() {
    let mut network = create_network(1);
    let index = add_node(&mut network, |config| config.listen = PRIVATE_ADDRESS.parse().ok());
    let messages = record_messages(&mut network, index);
    network.run_for_s(1);
    network.call_node(index, |peering, _, _| peering.set_slice(77));
    assert_eq!(network.nodes[index].peers.len(), 1);
    assert!(messages.borrow().iter().all(|message| match message {
        PeeringMessage::Hello(hello) => hello.record.is_none(),
        message => !matches!(message, PeeringMessage::OwnRecord(_)),
    }));
}

#[test]
fn introduction_request_has_the_advertised_port_only_if_that_is_dialable() {
    for (is_dialable, expected_port) in [(true, 7000), (false, 7410)] {
        let mut network = create_network(4);
        let index = add_node(&mut network, |config| {
            (config.listen, config.advertise) = ("[::]:7410".parse().ok(), Some(create_address(4)));
        });
        network.nodes[index].accepts_inbound = is_dialable;
        network.nodes[index].peering.set_demand(Demand { introduced_count: 4, ..Demand::default() });
        let messages = record_messages(&mut network, index);
        network.run_for_s(60);
        let ports = Vec::from_iter(messages.take().into_iter().filter_map(|message| match message {
            PeeringMessage::RequestIntroduction(request) => Some(request.port),
            _ => None,
        }));
        assert!(!ports.is_empty() && ports.iter().all(|port| *port == expected_port), "{ports:?}");
    }
}

#[test]
fn copied_identity_is_reported_and_the_own_address_is_not() {
    let mut network = create_network(1);
    let copy = add_node(&mut network, |config| config.signing_key = create_secret(0).into());
    network.run_for_s(1);
    assert_eq!(get_status(&network, 0).dropped_peers, []);
    assert!(
        get_status(&network, copy).dropped_peers.iter().any(|report| report.reason.contains("identity.key"))
    );
}

#[test]
fn peer_of_both_copies_names_the_shared_identity() {
    let mut network = create_network(2);
    network.run_for_s(1);
    add_node(&mut network, |config| config.signing_key = create_secret(1).into());
    network.run_for_s(1);
    assert!(
        get_status(&network, 1).dropped_peers.iter().any(|report| report.reason.contains("identity.key"))
    );
}

#[test]
fn book_of_a_short_run_supplies_peers_without_the_seed() {
    let mut network = create_network(4);
    network.run_for_s(10);
    let index = network.add_node(&[0]);
    network
        .run_until(std::time::Duration::from_secs(1), |network| network.nodes[index].peers.len() == 4)
        .unwrap();
    let Some(Job::SaveAddressBook(book)) = network.nodes[index].peering.take_unsaved_book() else {
        panic!("expected unsaved addresses");
    };
    [0, index].into_iter().for_each(|index| network.stop_node(index));
    let restarted = network.add_custom_node(create_address(99), vec![create_address(0)], &book, |_| {});
    network.run_for_s(1);
    assert_eq!(network.nodes[restarted].peers.len(), 3);
}

const MAPPED_PORT: u16 = 40_000;

/// Returns a network of IPv4 nodes, the last of which listens on port 7000 and can be dialed only at `open_port`.
fn create_mapped_network(peer_count: u8, open_port: u16) -> Network {
    let mut network = Network::default();
    let get_address = |index, port| SocketAddr::from(([11, index, 0, 1], port));
    for index in 0..peer_count {
        network.add_custom_node(get_address(index, 7000), vec![get_address(0, 7000)], &[], |_| {});
    }
    let address = get_address(peer_count, open_port);
    network.add_custom_node(address, vec![get_address(0, 7000)], &[], listen_on_wildcard);
    network
}

fn get_advertised_port(network: &Network) -> Option<u16> {
    get_status(network, network.nodes.len() - 1).advertised_address.map(|address| address.port())
}

fn map_port(network: &mut Network) {
    network.call_node(network.nodes.len() - 1, |peering, now, _| {
        peering.set_mapped_port(now, Some(MAPPED_PORT))
    });
}

#[test]
fn open_one_of_the_mapped_and_the_listening_port_is_advertised() {
    for (peer_count, open_port) in [(1, 7000), (1, MAPPED_PORT), (5, 7000), (5, MAPPED_PORT)] {
        for mapping_delay_ms in [0, 250, 400, 1100, 3000, 100_000] {
            let mut network = create_mapped_network(peer_count, open_port);
            network.run_until(std::time::Duration::from_millis(mapping_delay_ms), |_| false);
            map_port(&mut network);
            network.run_for_s(60);
            let case = format!("{peer_count} peers, port {open_port}, mapped after {mapping_delay_ms} ms");
            assert_eq!(get_status(&network, peer_count.into()).is_dialable, Some(true), "{case}");
            let is_wrong = |network: &Network| get_advertised_port(network) != Some(open_port);
            assert_eq!(network.run_until(std::time::Duration::from_secs(1000), is_wrong), None, "{case}");
        }
    }
}

#[test]
fn mapping_and_false_failures_never_replace_an_open_listening_port() {
    let mut network = create_mapped_network(5, 7000);
    network.run_for_s(60);
    map_port(&mut network);
    for index in 0..2 {
        network.nodes[index].rewrite = Some(Box::new(|message| {
            if let PeeringMessage::DialBackResult(is_reached) = message {
                *is_reached = false;
            }
        }));
    }
    let is_wrong = |network: &Network| get_advertised_port(network) != Some(7000);
    assert_eq!(network.run_until(std::time::Duration::from_secs(3000), is_wrong), None);
}

#[test]
fn recheck_finds_that_the_gateway_has_closed_and_reopened_the_port() {
    let mut network = create_mapped_network(5, MAPPED_PORT);
    map_port(&mut network);
    network.run_for_s(60);
    for is_open in [false, true] {
        network.nodes[5].accepts_inbound = is_open;
        network.call_node(5, |peering, now, _| peering.recheck_dialability(now));
        network.run_for_s(60);
        assert_eq!(get_status(&network, 5).is_dialable, Some(is_open));
    }
    assert_eq!(get_advertised_port(&network), Some(MAPPED_PORT));
}

#[test]
fn nodes_behind_nat_advertise_the_address_of_their_gateway_if_their_seed_is_proxied() {
    let mut network = create_network(1);
    observe_private_address(&mut network, 0);
    let indices = [(); 3].map(|()| add_node(&mut network, listen_on_wildcard));
    indices.iter().for_each(|&index| network.nodes[index].internal_address = "[fc00::2]:7000".parse().ok());
    network.run_for_s(1);
    for index in indices {
        assert_eq!(get_status(&network, index).advertised_address, None);
        network.call_node(index, |peering, _, _| peering.set_gateway_ip(Some(create_address(index).ip())));
    }
    network.run_for_s(100);
    for index in indices {
        let status = get_status(&network, index);
        assert_eq!(
            (status.connected_peer_count, status.advertised_address),
            (3, Some(create_address(index)))
        );
    }
}
