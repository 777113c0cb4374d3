//! The order in which a full uplink serves clients of different standing.

use std::collections::VecDeque;

use cistern_code::DropletId;

use super::tests::{DROPLET, MAX_UNSENT_BYTES, STANDING, create_peer};
use super::*;
use crate::wire::ids::PeerKey;
use crate::wire::message::MAX_NEW_BLOCK_COUNT;

const RESPONSE_BYTES: usize = 64 << 10;
const OUTSTANDING_COUNT: usize = 8;
const RESPONSE_COUNT: usize = 1000;
/// All later clients change their key after their first request.
const FIRST_CLIENT_COUNT: usize = 4;
const SUPPLIER: Standing = Standing { supplied_bytes: 100 << 20, ..STANDING };
const NEW_CONNECTION: Standing = Standing { connection_age: Duration::ZERO, ..STANDING };
const STORING: Standing = Standing { stores_data: true, ..NEW_CONNECTION };

/// Takes the number of earlier requests of the same client.
type CreateRequest = fn(u64) -> Request;

fn create_piece(count: u64) -> Request {
    Request::BodyPiece { height: count / 64, index: (count % 64) as u8 }
}

fn create_droplet(_: u64) -> Request {
    DROPLET
}

/// Keeps `OUTSTANDING_COUNT` requests of each client outstanding, and returns the index of the client of each response.
fn list_served_clients(clients: &[(Standing, CreateRequest)]) -> Vec<usize> {
    let (mut server, actions, now) =
        (ServeQueue::new(MAX_UNSENT_BYTES), &mut Actions::default(), Duration::ZERO);
    server.set_chain(MAX_NEW_BLOCK_COUNT, 0, Load::Idle);
    let mut request_counts = vec![0..; clients.len()];
    let mut send_request = |server: &mut ServeQueue, actions: &mut Actions, index: usize| {
        let (connection, count) = (ConnectionId(index as u64), request_counts[index].next().unwrap());
        let (standing, create_request) = clients[index];
        let key = PeerKey([u8::from(count > 0 && index >= FIRST_CLIENT_COUNT); 32]);
        let client = (connection, &PeerInfo { key, ..create_peer(connection) }, standing);
        server.handle_request(now, client, RequestId::new(count, false), create_request(count), actions);
    };
    (0..OUTSTANDING_COUNT * clients.len())
        .for_each(|index| send_request(&mut server, actions, index % clients.len()));
    let (mut started, mut served_indices) = (VecDeque::new(), Vec::new());
    while served_indices.len() < RESPONSE_COUNT {
        while let Some(action) = actions.pop() {
            if let Action::Run(Job::Serve { connection, id, .. }) = action {
                server.handle_served(now, (connection, id), Ok(vec![0; RESPONSE_BYTES].into()), actions);
                started.push_back((connection, id));
            }
        }
        let key = started.pop_front().unwrap();
        server.responses.finish_response(now, key);
        served_indices.push(key.0.0 as usize);
        send_request(&mut server, actions, key.0.0 as usize);
    }
    served_indices
}

/// Returns the share of the first clients, which are `first`, beside 100 that are `others`.
fn measure_share(first: (Standing, CreateRequest), others: (Standing, CreateRequest)) -> f64 {
    let served_indices = list_served_clients(&[vec![first; FIRST_CLIENT_COUNT], vec![others; 100]].concat());
    served_indices.iter().filter(|&&index| index < FIRST_CLIENT_COUNT).count() as f64 / RESPONSE_COUNT as f64
}

#[test]
fn new_connections_of_further_keys_divide_a_small_share_and_do_not_starve() {
    for create_request in [create_piece, create_droplet] {
        let share = measure_share((NEW_CONNECTION, create_droplet), (NEW_CONNECTION, create_request));
        // The others get 100 responses under their first keys, and then a 33rd.
        assert!((0.85..0.89).contains(&share), "{share}");
    }
}

#[test]
fn clients_that_supply_nothing_divide_a_bounded_share_of_relay() {
    let share = measure_share((SUPPLIER, create_piece), (STANDING, create_piece));
    assert!((0.85..0.9).contains(&share), "suppliers got {share}");
    let share = measure_share((STANDING, create_droplet), (STANDING, create_piece));
    assert!((0.3..0.55).contains(&share), "joiners got {share}");
}

#[test]
fn new_bodies_of_syncing_clients_take_nothing_from_the_share_of_followers() {
    let joiner = Standing { is_syncing: true, ..SUPPLIER };
    let share = measure_share((STANDING, create_piece), (joiner, create_piece));
    assert!((0.45..0.55).contains(&share), "followers got {share}");
}

#[test]
fn first_key_at_a_suspect_address_is_on_probation() {
    let suspect = Standing { is_address_suspect: true, ..NEW_CONNECTION };
    let [new_share, old_share] = [suspect, Standing { connection_age: Duration::MAX, ..suspect }]
        .map(|standing| measure_share((standing, create_droplet), (STANDING, create_droplet)));
    assert!(new_share > 0.0 && new_share < 0.035 && old_share > 0.035, "{new_share}, {old_share}");
}

#[test]
fn further_key_is_on_probation_although_the_first_one_requested_nothing() {
    let (mut server, connection) = (ServeQueue::new(MAX_UNSENT_BYTES), ConnectionId(0));
    server.handle_joined(&create_peer(connection));
    let client = (connection, &PeerInfo { key: PeerKey([1; 32]), ..create_peer(connection) }, NEW_CONNECTION);
    server.handle_request(Duration::ZERO, client, RequestId(0), DROPLET, &mut Actions::default());
    assert_eq!(server.responses.entries[&(connection, RequestId(0))].classified.tier, Some(Tier::Spare));
}

#[test]
fn one_supplied_piece_earns_a_bounded_priority() {
    let standing = Standing { supplied_bytes: RESPONSE_BYTES as u64, ..STANDING };
    let share = measure_share((standing, create_piece), (STANDING, create_piece));
    assert!((0.12..0.2).contains(&share), "{share}");
}

#[test]
fn client_that_stores_the_epoch_gets_a_full_share_of_its_first_droplets_and_then_a_small_one() {
    let create_read: CreateRequest =
        |_| Request::Droplet { epoch: 1, droplet: DropletId { slice: 0, slot: 0 } };
    let clients =
        [vec![(STANDING, create_droplet as CreateRequest); 10], vec![(STORING, create_read)]].concat();
    let served_indices = list_served_clients(&clients);
    let count_reads = |indices: &[usize]| indices.iter().filter(|&&index| index == 10).count();
    assert!(count_reads(&served_indices[..2 * clients.len()]) >= 2, "{served_indices:?}");
    assert!((5..RESPONSE_COUNT / 20).contains(&count_reads(&served_indices)), "{served_indices:?}");
}

#[test]
fn clients_that_queue_more_than_a_slice_of_stored_data_do_not_delay_a_joiner() {
    let (mut queue, mut classifier) = (TieredQueue::default(), Classifier::new());
    let clients = [vec![(STORING, MAX_OUTSTANDING_REQUESTS); 16], vec![(STANDING, 8)]].concat();
    for (index, (standing, request_count)) in (0..).zip(clients) {
        let (connection, peer) = (ConnectionId(index), create_peer(ConnectionId(index)));
        for id in 0..request_count {
            let group = ClientGroup::from_ip(peer.address.ip());
            let request = classifier.classify_request((group, false), RequestId(id.into()), DROPLET).unwrap();
            queue.push(Duration::ZERO, (connection, &peer, standing), request);
        }
    }
    let served = Vec::from_iter((0..9).map(|_| {
        let (tier, key) = queue.find_key(|_, queue| queue.find_next(|_, _| true)).unwrap();
        assert_eq!(queue.pop(Duration::ZERO, tier, key).unwrap().tier, Some(tier));
        key.0
    }));
    assert_eq!(served.iter().filter(|connection| connection.0 == 16).count(), 8, "{served:?}");
}

/// Returns the fraction of responses that go to `storing_count` clients that store the data, beside `joiner_count` joiners. Each
/// client always has one request, and a response takes `response_time`.
fn measure_read_share(storing_count: u64, joiner_count: u64, response_time: Duration) -> f64 {
    let (mut queue, mut classifier) = (TieredQueue::default(), Classifier::new());
    let mut push_request = |queue: &mut TieredQueue, now, connection: ConnectionId| {
        let (peer, standing) =
            (create_peer(connection), if connection.0 < storing_count { STORING } else { STANDING });
        let client = (ClientGroup::from_ip(peer.address.ip()), false);
        let request = classifier.classify_request(client, RequestId(0), DROPLET).unwrap();
        queue.push(now, (connection, &peer, standing), request);
    };
    (0..storing_count + joiner_count)
        .for_each(|index| push_request(&mut queue, Duration::ZERO, ConnectionId(index)));
    let reads = (0..RESPONSE_COUNT as u32).filter(|&index| {
        let (tier, key) = queue.find_key(|_, queue| queue.find_next(|_, _| true)).unwrap();
        queue.pop(response_time * index, tier, key);
        push_request(&mut queue, response_time * index, key.0);
        key.0.0 < storing_count
    });
    reads.count() as f64 / RESPONSE_COUNT as f64
}

#[test]
fn reads_and_proofs_get_a_third_of_history_however_many_or_few_the_joiners_are() {
    for joiner_count in [1, 100] {
        let share = measure_read_share(100, joiner_count, Duration::from_millis(250));
        assert!((0.32..0.35).contains(&share), "{share} beside {joiner_count} joiners");
    }
}

#[test]
fn client_that_reads_without_pause_gains_little_over_a_joiner() {
    let share = measure_read_share(1, 49, Duration::from_millis(250));
    assert!((0.02..0.05).contains(&share), "{share}");
}

#[test]
fn one_copy_of_each_fed_piece_starts_although_the_slots_are_full() {
    const PIECE_COUNT: u8 = 16;
    let count_started_responses = |first_fed_height| {
        let (mut server, actions, now) =
            (ServeQueue::new(MAX_UNSENT_BYTES), &mut Actions::default(), Duration::ZERO);
        server.set_chain(1, 0, Load::Idle);
        server.set_first_fed_height(first_fed_height);
        let mut started_count = 0;
        for client_index in 0..2 * PIECE_COUNT {
            let connection = ConnectionId(client_index.into());
            let request = Request::BodyPiece { height: 0, index: client_index % PIECE_COUNT };
            let client = (connection, &create_peer(connection), STANDING);
            server.handle_request(now, client, RequestId(0), request, actions);
            // Sockets take each response, but no echo returns to free a slot.
            while let Some(action) = actions.pop() {
                if let Action::Run(Job::Serve { connection, id, .. }) = action {
                    started_count += 1;
                    server.handle_served(now, (connection, id), Ok(vec![0; RESPONSE_BYTES].into()), actions);
                    server.handle_sent(now, (connection, id), actions);
                }
            }
        }
        started_count
    };
    let slot_count = count_started_responses(1);
    assert!(slot_count < PIECE_COUNT / 2, "{slot_count}");
    assert_eq!(count_started_responses(0), PIECE_COUNT + slot_count);
}
