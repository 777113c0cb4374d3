//! A server whose sockets drain at the max-min fair shares of its uplink, in virtual time. As under an upload limit,
//! echoes show no queue.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::tests::{DROPLET, MAX_UNSENT_BYTES, STANDING, create_peer, poll_server};
use super::*;

const STEP: Duration = Duration::from_millis(20);
const SMALL_BUDGET_BYTES: u64 = 2 << 20;
const DROPLET_BYTES: u64 = 250_000;
const PIECE_BYTES: u64 = 64 << 10;
const HEADER_BYTES: u64 = 100;
const FIRST_HEIGHT: u64 = 1000;
const UNLIMITED_BYTES_PER_S: f64 = 1e9;

#[derive(Clone, Default)]
struct Client {
    downlink_bytes_per_s: f64,
    /// Whether it keeps a droplet request outstanding.
    is_fetching_history: bool,
    outstanding: BTreeMap<RequestId, (Request, Duration)>,
    /// The responses in the driver, with their sizes and the bytes that the socket has taken.
    sending: VecDeque<(RequestId, u64, f64)>,
    /// Each answered request, with its latency.
    responses: Vec<(Request, Duration)>,
}

impl Client {
    fn count_droplets(&self) -> usize {
        self.responses.iter().filter(|(request, _)| *request == DROPLET).count()
    }
}

fn create_clients(count: usize, downlink_bytes_per_s: f64, is_fetching_history: bool) -> Vec<Client> {
    vec![Client { downlink_bytes_per_s, is_fetching_history, ..Client::default() }; count]
}

#[derive(Debug, Default)]
struct Totals {
    disconnect_count: usize,
    max_unsent_bytes: u64,
}

struct Network {
    server: ServeQueue,
    actions: Actions,
    now: Duration,
    uplink_bytes_per_s: f64,
    body_bytes: u64,
    clients: Vec<Client>,
    next_id: u64,
    totals: Totals,
}

impl Network {
    fn new(max_unsent_bytes: u64, uplink_bytes_per_s: f64, clients: Vec<Client>) -> Self {
        let mut server = ServeQueue::new(max_unsent_bytes);
        server.set_chain(FIRST_HEIGHT, 0, Load::Idle);
        let (actions, now, totals) = Default::default();
        Self { server, actions, now, uplink_bytes_per_s, body_bytes: 2_000_000, clients, next_id: 0, totals }
    }

    fn send_request(&mut self, index: usize, request: Request) {
        let (connection, id) = (ConnectionId(index as u64), RequestId::new(self.next_id, false));
        self.next_id += 1;
        self.clients[index].outstanding.insert(id, (request.clone(), self.now));
        self.server.handle_request(
            self.now,
            (connection, &create_peer(connection), STANDING),
            id,
            request,
            &mut self.actions,
        );
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            for index in 0..self.clients.len() {
                let Client { is_fetching_history, outstanding, .. } = &self.clients[index];
                if *is_fetching_history && outstanding.values().all(|(request, _)| *request != DROPLET) {
                    self.send_request(index, DROPLET);
                }
            }
            poll_server(&mut self.server, self.now, self.clients.len() as u64, &mut self.actions);
            self.apply_actions();
            self.now += STEP;
            self.drain_sockets();
        }
    }

    /// A disconnected client connects again at once.
    fn apply_actions(&mut self) {
        let Self { server, actions, now, clients, totals, .. } = self;
        while let Some(action) = actions.pop() {
            match action {
                Action::Run(Job::Serve { connection, id, request, .. }) => {
                    let byte_count = match request {
                        Request::Headers { .. } => HEADER_BYTES,
                        Request::BodyPiece { .. } => PIECE_BYTES,
                        Request::Bodies { .. } => self.body_bytes,
                        _ => DROPLET_BYTES,
                    };
                    server.handle_served(
                        *now,
                        (connection, id),
                        Ok(vec![0; byte_count as usize].into()),
                        actions,
                    );
                }
                Action::Send { connection, message } => match message {
                    Message::Data { id, payload } => {
                        clients[connection.0 as usize].sending.push_back((id, payload.len() as u64, 0.0))
                    }
                    Message::Control(Control::Echo { id }) => {
                        server.handle_echo_reply(*now, (connection, id), now.as_millis() as u64, actions)
                    }
                    Message::Control(Control::Refuse { id, refusal: Refusal::Cancelled }) => {
                        clients[connection.0 as usize].outstanding.remove(&id);
                    }
                    other => panic!("unexpected message {other:?}"),
                },
                Action::Disconnect(connection) => {
                    totals.disconnect_count += 1;
                    clients[connection.0 as usize].outstanding.clear();
                    clients[connection.0 as usize].sending.clear();
                }
                other => panic!("unexpected action {other:?}"),
            }
        }
        let unsent = clients.iter().flat_map(|client| &client.sending);
        totals.max_unsent_bytes = totals.max_unsent_bytes.max(unsent.map(|response| response.1).sum());
    }

    fn drain_sockets(&mut self) {
        let Self { server, actions, now, clients, .. } = self;
        let mut readers = Vec::from_iter((0..).zip(clients).filter(|(_, client)| !client.sending.is_empty()));
        readers.sort_by(|left, right| left.1.downlink_bytes_per_s.total_cmp(&right.1.downlink_bytes_per_s));
        let mut free_bytes_per_s = self.uplink_bytes_per_s;
        for (remaining_count, (index, client)) in (1..=readers.len()).rev().zip(readers) {
            let bytes_per_s = client.downlink_bytes_per_s.min(free_bytes_per_s / remaining_count as f64);
            free_bytes_per_s -= bytes_per_s;
            let (id, byte_count, sent_bytes) = &mut client.sending[0];
            *sent_bytes += bytes_per_s * STEP.as_secs_f64();
            if *sent_bytes < *byte_count as f64 {
                server.handle_send_progress(*now, (ConnectionId(index), *id), *sent_bytes as u64);
                continue;
            }
            server.handle_sent(*now, (ConnectionId(index), *id), actions);
            let (request, sent_at) = client.outstanding.remove(id).unwrap();
            client.responses.push((request, *now - sent_at));
            client.sending.pop_front();
        }
    }

    /// Cancels the requests for which `is_cancelled` holds.
    fn cancel_requests(&mut self, is_cancelled: impl Fn(&Request) -> bool) {
        for (index, client) in (0..).zip(&self.clients) {
            for (&id, _) in client.outstanding.iter().filter(|(_, (request, _))| is_cancelled(request)) {
                self.server.handle_cancel(ConnectionId(index), id, &mut self.actions);
            }
        }
    }

    /// The greatest latency of a client's requests, the outstanding ones included.
    fn get_max_latency(&self, index: usize) -> Duration {
        let Client { outstanding, responses, .. } = &self.clients[index];
        let ages = outstanding.values().map(|(_, sent_at)| self.now - *sent_at);
        responses.iter().map(|(_, latency)| *latency).chain(ages).max().unwrap()
    }
}

#[test]
fn upload_limit_disconnects_no_client() {
    let mut network =
        Network::new(SMALL_BUDGET_BYTES, 125e3, create_clients(16, UNLIMITED_BYTES_PER_S, true));
    network.run_for(Duration::from_secs(120));
    let counts = Vec::from_iter(network.clients.iter().map(Client::count_droplets));
    assert_eq!(network.totals.disconnect_count, 0);
    assert!(counts.iter().all(|&count| count >= 2) && counts.iter().sum::<usize>() >= 52, "{counts:?}");
}

#[test]
fn very_low_upload_limit_completes_responses() {
    let mut network =
        Network::new(SMALL_BUDGET_BYTES, 12.5e3, create_clients(16, UNLIMITED_BYTES_PER_S, true));
    network.run_for(Duration::from_secs(1200));
    let counts = Vec::from_iter(network.clients.iter().map(Client::count_droplets));
    assert!(counts.iter().sum::<usize>() >= 36, "{counts:?} of 60 in total, with {:?}", network.totals);
}

#[test]
fn slow_readers_do_not_hold_the_budget() {
    for slow_bytes_per_s in [0.0, 100.0, 1e3, 5e3, 10e3, 50e3] {
        let mut network = Network::new(SMALL_BUDGET_BYTES, 10e6, create_clients(24, slow_bytes_per_s, true));
        network.run_for(Duration::from_secs(30));
        network.clients.extend(create_clients(1, 1e6, true));
        network.run_for(Duration::from_secs(240));
        let droplet_count = network.clients[24].count_droplets();
        assert!(droplet_count > 400, "{droplet_count} droplets beside readers of {slow_bytes_per_s} bytes/s");
        assert!(network.totals.max_unsent_bytes < SMALL_BUDGET_BYTES + DROPLET_BYTES, "{:?}", network.totals);
    }
}

#[test]
fn slow_newcomers_and_a_fast_follower_are_all_served() {
    for max_unsent_bytes in [SMALL_BUDGET_BYTES, MAX_UNSENT_BYTES] {
        let clients =
            [create_clients(24, 50e3, true), create_clients(1, UNLIMITED_BYTES_PER_S, false)].concat();
        let mut network = Network::new(max_unsent_bytes, UNLIMITED_BYTES_PER_S, clients);
        for height in FIRST_HEIGHT..FIRST_HEIGHT + 120 {
            network.server.set_chain(height + 1, 0, Load::Idle);
            for index in 0..=24 {
                if network.clients[index].outstanding.len() < 3 {
                    network.send_request(index, Request::Headers { heights: height..height + 1 });
                    network.send_request(index, Request::BodyPiece { height, index: 0 });
                }
            }
            if network.clients[24].outstanding.len() < 24 {
                (1..6).for_each(|index| network.send_request(24, Request::BodyPiece { height, index }));
            }
            network.run_for(Duration::from_secs(1));
            if height == FIRST_HEIGHT + 20 {
                network.clients[24].responses.clear();
            }
        }
        let latency = network.get_max_latency(24);
        assert!(latency < Duration::from_secs(2), "{latency:?} with a budget of {max_unsent_bytes}");
        let counts = Vec::from_iter(network.clients[..24].iter().map(|client| client.responses.len()));
        assert!(counts.iter().all(|&count| count >= 6), "{counts:?} with a budget of {max_unsent_bytes}");
    }
}

/// Makes every client request a body every 5 s. If `is_forwarded`, the others cancel 300 ms after one has it. Returns
/// the number of bodies that no client has.
fn relay_whole_bodies(network: &mut Network, block_count: u64, is_forwarded: bool) -> u64 {
    let get_height = |request: &Request| match request {
        Request::Bodies { heights } => heights.start,
        _ => unreachable!("the clients request only bodies"),
    };
    let first_height = network.server.classifier.get_next_height();
    let mut delivered_heights = BTreeSet::new();
    for height in first_height..first_height + block_count {
        network.server.set_chain(height + 1, 0, Load::Idle);
        for index in 0..network.clients.len() {
            network.send_request(index, Request::Bodies { heights: height..height + 1 });
        }
        for _ in 0..25 {
            network.run_for(Duration::from_millis(200));
            network
                .cancel_requests(|request| is_forwarded && delivered_heights.contains(&get_height(request)));
            let responses = network.clients.iter().flat_map(|client| &client.responses);
            delivered_heights.extend(responses.map(|(request, _)| get_height(request)));
        }
    }
    block_count - delivered_heights.range(first_height..).count() as u64
}

#[test]
fn home_uplink_keeps_up_with_whole_bodies() {
    let clients = create_clients(14, UNLIMITED_BYTES_PER_S, false);
    let mut network = Network::new(MAX_UNSENT_BYTES, 1.25e6, clients);
    assert_eq!(relay_whole_bodies(&mut network, 40, true), 0);
    let copy_count: usize = network.clients.iter().map(|client| client.responses.len()).sum();
    assert!(copy_count <= 3 * 40, "{copy_count} copies of 40 bodies");
}

#[test]
fn fast_uplink_sends_whole_bodies_to_many_slow_followers_at_once() {
    let mut network = Network::new(MAX_UNSENT_BYTES, UNLIMITED_BYTES_PER_S, create_clients(12, 625e3, false));
    relay_whole_bodies(&mut network, 40, false);
    let latency = (0..12).map(|index| network.get_max_latency(index)).max().unwrap();
    assert!(latency < Duration::from_secs(15), "{latency:?}");

    network.uplink_bytes_per_s = 1.25e6;
    assert!(relay_whole_bodies(&mut network, 40, true) <= 1, "the limit must follow a slower uplink");
}

#[test]
fn slow_readers_do_not_stop_whole_bodies() {
    for slow_bytes_per_s in [0.0, 1e3, 50e3] {
        let clients = [create_clients(8, slow_bytes_per_s, false), create_clients(1, 10e6, false)].concat();
        let mut network = Network::new(MAX_UNSENT_BYTES, UNLIMITED_BYTES_PER_S, clients);
        relay_whole_bodies(&mut network, 30, false);
        let latency = network.get_max_latency(8);
        assert!(
            latency < Duration::from_secs(25),
            "{latency:?} beside readers of {slow_bytes_per_s} bytes/s"
        );
    }
}

/// Their constant total rate looks like a full uplink, and their idle time has put them first in the fair queue.
/// Returns the longest time in which no follower gets one of the new bodies, of which there is one each second.
fn measure_stall_s_beside_slow_readers() -> u32 {
    const READER_COUNT: usize = 12;
    const READER_BYTES_PER_S: f64 = 700e3;
    let mut network =
        Network::new(MAX_UNSENT_BYTES, UNLIMITED_BYTES_PER_S, create_clients(3 * READER_COUNT, 1e8, false));
    let (mut stall_s, mut max_stall_s) = (0, 0);
    for height in FIRST_HEIGHT..FIRST_HEIGHT + 60 {
        network.server.set_chain(height + 1, 0, Load::Idle);
        for index in 0..network.clients.len() {
            let is_reader = index < READER_COUNT;
            if network.clients[index].outstanding.is_empty() && (!is_reader || height > FIRST_HEIGHT + 5) {
                let height = if is_reader { height - 2 } else { height };
                network.send_request(index, Request::Bodies { heights: height..height + 1 });
            }
        }
        for _ in 0..Duration::from_secs(1).div_duration_f64(STEP) as u32 {
            let readers = &mut network.clients[..READER_COUNT];
            let active_count = readers.iter().filter(|reader| !reader.sending.is_empty()).count().max(1);
            for reader in readers {
                reader.downlink_bytes_per_s = READER_BYTES_PER_S / active_count as f64;
            }
            network.run_for(STEP);
        }
        let followers = network.clients[READER_COUNT..].iter_mut();
        let body_count = followers.flat_map(|follower| follower.responses.drain(..)).count();
        stall_s = if body_count > 0 { 0 } else { stall_s + 1 };
        max_stall_s = max_stall_s.max(stall_s);
    }
    max_stall_s
}

#[test]
fn slow_readers_with_a_common_limit_do_not_stop_whole_bodies() {
    let max_stall_s = measure_stall_s_beside_slow_readers();
    assert!(max_stall_s < 6, "no follower got a body for {max_stall_s} s");
}

#[test]
#[should_panic(expected = "known issue: slow readers delay whole bodies")]
fn slow_readers_with_a_common_limit_do_not_delay_whole_bodies() {
    let max_stall_s = measure_stall_s_beside_slow_readers();
    assert!(max_stall_s < 2, "known issue: slow readers delay whole bodies by {max_stall_s} s");
}

#[test]
fn relay_flows_are_charged_the_size_of_their_responses() {
    let mut network = Network::new(MAX_UNSENT_BYTES, 1e6, create_clients(4, UNLIMITED_BYTES_PER_S, false));
    // Both bodies are estimated at the same size.
    for (index, body_bytes) in [(0, 4_000_000), (1, 100_000)] {
        network.send_request(index, Request::Bodies { heights: FIRST_HEIGHT - 1..FIRST_HEIGHT });
        network.body_bytes = body_bytes;
        network.apply_actions();
        network.server.classifier = Classifier::new();
        network.server.set_chain(FIRST_HEIGHT, 0, Load::Idle);
        network.run_for(Duration::from_secs(5));
    }
    for index in [2, 3, 0, 1] {
        network.send_request(index, Request::Bodies { heights: FIRST_HEIGHT - 2..FIRST_HEIGHT - 1 });
    }
    let next_key = network.server.relay_queue.find_first(|_, _| true);
    assert_eq!(next_key, Some((ConnectionId(1), Class::Relay)));
}

#[test]
fn request_without_data_keeps_its_priority() {
    let (mut server, actions, now) =
        (ServeQueue::new(MAX_UNSENT_BYTES), &mut Actions::default(), Duration::ZERO);
    server.set_chain(FIRST_HEIGHT, 0, Load::Idle);
    let connection = ConnectionId(0);
    let request_piece = |server: &mut ServeQueue, actions: &mut Actions, id, index| {
        let request = Request::BodyPiece { height: FIRST_HEIGHT - 1, index };
        server.handle_request(
            now,
            (connection, &create_peer(connection), STANDING),
            RequestId(id),
            request,
            actions,
        );
    };
    request_piece(&mut server, actions, 0, 0);
    request_piece(&mut server, actions, 1, 1);
    server.handle_cancel(connection, RequestId(1), actions);
    server.handle_served(now, (connection, RequestId(0)), Err(Refusal::Unavailable), actions);
    for (id, index, class) in [(2, 0, Class::Relay), (3, 1, Class::Relay), (4, 1, Class::Bulk)] {
        request_piece(&mut server, actions, id, index);
        assert_eq!(server.responses.entries[&(connection, RequestId(id))].classified.class, class);
        server.handle_sent(now, (connection, RequestId(id)), actions);
    }
}
