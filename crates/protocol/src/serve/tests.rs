//! A server whose uplink is shared equally by its connections, in virtual time.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use cistern_code::DropletId;

use super::*;
use crate::address::Subnet;
use crate::wire::ids::PeerKey;
use crate::wire::message::{MAX_HEADERS_PER_REQUEST, MAX_NEW_BLOCK_COUNT};

const DROPLET_BYTES: u64 = 256 << 10;
pub(super) const MAX_UNSENT_BYTES: u64 = 32 << 20;
const SOCKET_BUFFER_BYTES: u64 = 64 << 10;
pub(super) const DROPLET: Request = Request::Droplet { epoch: 0, droplet: DropletId { slice: 0, slot: 0 } };
pub(super) const PEER: PeerInfo = PeerInfo {
    key: PeerKey([0; 32]),
    address: SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1),
    subnet: Subnet::V4([127, 0, 0]),
    is_outbound: false,
    is_introduced: false,
    slice: 0,
    handshake_rtt: Duration::ZERO,
};

/// An old connection that has supplied nothing.
pub(super) const STANDING: Standing = Standing {
    connection_age: Duration::MAX,
    supplied_bytes: 0,
    stores_data: false,
    is_syncing: false,
    is_address_suspect: false,
};

/// A loopback client with an address of its own.
pub(super) fn create_peer(connection: ConnectionId) -> PeerInfo {
    PeerInfo { address: SocketAddr::from(([127, 1, 0, connection.0 as u8], 1)), ..PEER }
}

/// Lets `server` measure its uplink through the first `peer_count` connections.
pub(super) fn poll_server(server: &mut ServeQueue, now: Duration, peer_count: u64, actions: &mut Actions) {
    server.poll(now, (0..peer_count).map(|index| (ConnectionId(index), &PEER, Load::Idle)), actions);
}

/// A client that keeps `window` droplet requests outstanding.
#[derive(Default)]
struct TestClient {
    window: usize,
    downlink_bytes_per_s: f64,
    ignores_busy: bool,
    /// Whether its echoes find a short queue, which losses empty for a third of the time.
    has_lossy_queue: bool,
    /// `None` for droplets. Each response has the size of a droplet.
    request: Option<Request>,
    /// Makes it a follower, which requests new pieces of this size.
    piece_bytes: Option<u64>,
    /// `None` for a loopback client.
    public_subnet: Option<u16>,
    retry_at: Duration,
    /// The time from each response to the next request.
    pause: Duration,
    outstanding: BTreeMap<RequestId, Duration>,
    /// Responses in the driver or the socket, with their unsent bytes and whether the socket has all of those.
    sending: VecDeque<(RequestId, f64, bool)>,
    /// The markers that the client has not read yet.
    echoes: Vec<RequestId>,
    /// The time from each request to the end of its response.
    latencies: Vec<Duration>,
    started: BTreeMap<RequestId, Duration>,
    /// The time from the start of each response to its end.
    durations: Vec<Duration>,
    was_refused: bool,
    is_disconnected: bool,
}

fn create_client(window: usize, downlink_bytes_per_s: f64) -> TestClient {
    TestClient { window, downlink_bytes_per_s, ..TestClient::default() }
}

/// Runs for `step_count` steps of `step`. A job takes one step.
fn run_server(uplink_bytes_per_s: f64, clients: &mut [TestClient], step: Duration, step_count: u32) {
    run_queue(ServeQueue::new(MAX_UNSENT_BYTES), uplink_bytes_per_s, clients, step, step_count)
}

fn run_queue(
    mut server: ServeQueue,
    uplink_bytes_per_s: f64,
    clients: &mut [TestClient],
    step: Duration,
    step_count: u32,
) {
    let (mut actions, mut next_id) = (Actions::default(), 0);
    let mut jobs = Vec::<(ConnectionId, RequestId)>::new();
    for now in (0..step_count).map(|index| step * index) {
        for (connection, id) in std::mem::take(&mut jobs) {
            let byte_count = clients[connection.0 as usize].piece_bytes.unwrap_or(DROPLET_BYTES);
            let payload = vec![0; byte_count as usize].into();
            server.handle_served(now, (connection, id), Ok(payload), &mut actions);
        }
        let is_reading =
            |client: &&TestClient| !client.sending.is_empty() && client.downlink_bytes_per_s > 0.0;
        let share_bytes_per_s = uplink_bytes_per_s / clients.iter().filter(is_reading).count().max(1) as f64;
        for (index, client) in clients.iter_mut().enumerate() {
            let connection = ConnectionId(index as u64);
            let mut budget_bytes = share_bytes_per_s.min(client.downlink_bytes_per_s) * step.as_secs_f64();
            let mut preceding_bytes = 0.0;
            client.sending.retain_mut(|(id, unsent_bytes, is_in_socket)| {
                let sent_bytes = budget_bytes.min(*unsent_bytes);
                (budget_bytes, *unsent_bytes) = (budget_bytes - sent_bytes, *unsent_bytes - sent_bytes);
                preceding_bytes += *unsent_bytes;
                if preceding_bytes <= SOCKET_BUFFER_BYTES as f64 && !std::mem::replace(is_in_socket, true) {
                    server.handle_sent(now, (connection, *id), &mut actions);
                }
                if *unsent_bytes == 0.0 {
                    client.latencies.push(now - client.outstanding.remove(id).unwrap());
                    client.durations.push(now - client.started.remove(id).unwrap());
                    client.retry_at = client.retry_at.max(now + client.pause);
                }
                *unsent_bytes > 0.0
            });
            let is_read = |id: &mut RequestId| {
                client.downlink_bytes_per_s > 0.0
                    && client.sending.iter().all(|sending| sending.0 != *id || !sending.2)
            };
            for id in client.echoes.extract_if(.., is_read) {
                let now_ms = now.as_millis() as u64;
                let queue_ms = if client.has_lossy_queue && now_ms % 900 >= 300 { 50 } else { 0 };
                server.handle_echo_reply(now, (connection, id), now_ms + queue_ms, &mut actions);
            }
            while client.outstanding.len() < client.window && (client.ignores_busy || now >= client.retry_at)
            {
                next_id += 1;
                client.outstanding.insert(RequestId(next_id), now);
                let peer = client.public_subnet.map_or(create_peer(connection), |subnet| {
                    let address = SocketAddr::from(([0x2001, 0xdb8, subnet, 0, 0, 0, 0, 1], 1));
                    PeerInfo { address, subnet: Subnet::from_ip(address.ip()), ..PEER }
                });
                let request = match (client.piece_bytes, client.latencies.len() as u64) {
                    (Some(_), count) => Request::BodyPiece { height: count / 64, index: (count % 64) as u8 },
                    (None, _) => client.request.clone().unwrap_or(DROPLET),
                };
                server.handle_request(
                    now,
                    (connection, &peer, STANDING),
                    RequestId(next_id),
                    request,
                    &mut actions,
                );
            }
        }
        poll_server(&mut server, now, clients.len() as u64, &mut actions);
        while let Some(action) = actions.pop() {
            match action {
                Action::Run(Job::Serve { connection, id, .. }) => jobs.push((connection, id)),
                Action::Send { connection, message: Message::Data { id, payload } } => {
                    clients[connection.0 as usize].sending.push_back((id, payload.len() as f64, false));
                    clients[connection.0 as usize].started.insert(id, now);
                }
                Action::Send {
                    connection,
                    message:
                        Message::Control(Control::Refuse { id, refusal: Refusal::Busy { retry_after_ms } }),
                } => {
                    let client = &mut clients[connection.0 as usize];
                    client.outstanding.remove(&id).expect("each request gets one response");
                    client.was_refused = true;
                    client.retry_at = now + Duration::from_millis(retry_after_ms.into());
                }
                Action::Send { connection, message: Message::Control(Control::Echo { id }) } => {
                    clients[connection.0 as usize].echoes.push(id)
                }
                Action::Disconnect(connection) => {
                    clients[connection.0 as usize] =
                        TestClient { is_disconnected: true, ..TestClient::default() };
                    server.handle_left(now, connection, &mut actions);
                }
                other => panic!("unexpected action {other:?}"),
            }
        }
    }
}

fn count_received_bytes(clients: &[TestClient]) -> f64 {
    let count_bytes =
        |client: &TestClient| client.latencies.len() as u64 * client.piece_bytes.unwrap_or(DROPLET_BYTES);
    clients.iter().map(count_bytes).sum::<u64>() as f64
}

/// Returns the ids of the jobs started and the refusals sent.
fn drain_actions(actions: &mut Actions) -> (Vec<u64>, Vec<(u64, Refusal)>) {
    let (mut started, mut refused) = (Vec::new(), Vec::new());
    while let Some(action) = actions.pop() {
        match action {
            Action::Run(Job::Serve { id, .. }) => started.push(id.0),
            Action::Send { message: Message::Control(Control::Refuse { id, refusal }), .. } => {
                refused.push((id.0, refusal))
            }
            Action::Send { message: Message::Control(Control::Echo { .. }), .. } => {}
            other => panic!("unexpected action {other:?}"),
        }
    }
    (started, refused)
}

#[test]
fn one_client_fills_a_fast_uplink() {
    let mut clients = [create_client(32, 1e12)];
    run_server(2e9, &mut clients, Duration::from_micros(200), 2500);
    assert!(count_received_bytes(&clients) > 0.95 * 1e9, "{}", count_received_bytes(&clients));
}

const MAX_LATENCY: Duration = Duration::from_millis(700);

fn compute_p90<'times>(times: impl Iterator<Item = &'times Duration>) -> Duration {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    *times[times.len() * 9 / 10]
}

#[test]
fn overload_keeps_the_uplink_full_and_the_latency_bounded() {
    let mut clients: Vec<_> = (0..100).map(|_| create_client(4, 1e12)).collect();
    run_server(12.5e6, &mut clients, Duration::from_millis(2), 5000);
    assert!(count_received_bytes(&clients) > 0.9 * 125e6, "{}", count_received_bytes(&clients));
    let p90_duration = compute_p90(clients.iter().flat_map(|client| &client.durations));
    assert!(p90_duration < MAX_LATENCY, "{p90_duration:?}");
    assert!(clients.iter().all(|client| client.latencies.len() >= 4));
}

#[test]
fn slots_stay_bounded_although_losses_often_empty_a_short_queue() {
    let mut clients =
        Vec::from_iter((0..100).map(|_| TestClient { has_lossy_queue: true, ..create_client(2, 1e12) }));
    run_server(2.5e6, &mut clients, Duration::from_millis(10), 9000);
    assert!(count_received_bytes(&clients) > 0.9 * 90.0 * 2.5e6, "{}", count_received_bytes(&clients));
    let p90_duration = compute_p90(clients.iter().flat_map(|client| &client.durations));
    assert!(p90_duration < Duration::from_secs(2), "{p90_duration:?}");
}

#[test]
fn node_that_lags_shares_a_full_uplink_among_few_responses_although_echoes_pass_its_queue() {
    for uplink_bytes_per_s in [1e6, 10e6] {
        let mut server = ServeQueue::new(MAX_UNSENT_BYTES);
        server.set_chain(100, 1, Load::Serving);
        server.set_first_missing_height(96);
        // Slots grow this far while clients are few or slow.
        server.slots.record_delivery(MAX_UNSENT_BYTES);
        let mut clients = Vec::from_iter((0..100).map(|_| create_client(1, 1e12)));
        run_queue(server, uplink_bytes_per_s, &mut clients, Duration::from_millis(10), 4000);
        assert!(count_received_bytes(&clients) > 0.9 * 40.0 * uplink_bytes_per_s, "{uplink_bytes_per_s}");
        let p90_duration = compute_p90(clients.iter().flat_map(|client| &client.durations));
        assert!(p90_duration < Duration::from_secs(3), "{p90_duration:?} at {uplink_bytes_per_s}");
    }
}

/// Returns a server whose slots hold every request, as they do after a time with few clients.
fn create_server_with_open_slots() -> ServeQueue {
    let mut server = ServeQueue::new(MAX_UNSENT_BYTES);
    server.slots.record_delivery(MAX_UNSENT_BYTES);
    server
}

#[test]
fn node_that_does_not_lag_bounds_its_responses_although_echoes_pass_its_queue() {
    for (uplink_bytes_per_s, client_count) in [(1e6, 50), (4e6, 100)] {
        let mut clients = Vec::from_iter((0..client_count).map(|_| create_client(1, 1e12)));
        let step = Duration::from_millis(20);
        run_queue(create_server_with_open_slots(), uplink_bytes_per_s, &mut clients, step, 15_000);
        assert!(count_received_bytes(&clients) > 0.95 * 300.0 * uplink_bytes_per_s, "{uplink_bytes_per_s}");
        // The first response of each client starts before any is slow.
        let p90_duration = compute_p90(clients.iter().flat_map(|client| &client.durations[1..]));
        let response_count = p90_duration.as_secs_f64() * uplink_bytes_per_s / DROPLET_BYTES as f64;
        assert!(response_count < 0.4 * f64::from(client_count), "{response_count} of {client_count}");
    }
}

#[test]
fn bound_on_responses_grows_while_slow_clients_limit_the_rate() {
    const DOWNLINK_BYTES_PER_S: f64 = 50e3;
    let mut clients = Vec::from_iter((0..100).map(|_| create_client(1, DOWNLINK_BYTES_PER_S)));
    run_queue(create_server_with_open_slots(), 100e6, &mut clients, Duration::from_millis(20), 15_000);
    let utilization = count_received_bytes(&clients) / (100.0 * 300.0 * DOWNLINK_BYTES_PER_S);
    assert!(utilization > 0.75, "{utilization}");
}

/// Returns the fraction of a full uplink that 50 followers get beside 50 joiners. Their tiers have equal shares.
fn measure_follower_share(piece_bytes: u64, uplink_bytes_per_s: f64) -> f64 {
    const FOLLOWER_COUNT: usize = 50;
    let mut server = create_server_with_open_slots();
    server.set_chain(MAX_NEW_BLOCK_COUNT, 1, Load::Serving);
    server.set_first_missing_height(MAX_NEW_BLOCK_COUNT);
    server.set_first_fed_height(u64::MAX);
    let mut clients = Vec::from_iter((0..2 * FOLLOWER_COUNT).map(|index| TestClient {
        piece_bytes: (index < FOLLOWER_COUNT).then_some(piece_bytes),
        ..create_client(1, 1e12)
    }));
    run_queue(server, uplink_bytes_per_s, &mut clients, Duration::from_millis(20), 7500);
    count_received_bytes(&clients[..FOLLOWER_COUNT]) / count_received_bytes(&clients)
}

#[test]
fn pieces_that_exceed_a_socket_buffer_keep_their_share_beside_history() {
    for piece_bytes in [96 << 10, 256 << 10] {
        for uplink_bytes_per_s in [1e6, 3e6, 10e6] {
            let share = measure_follower_share(piece_bytes, uplink_bytes_per_s);
            assert!(
                (0.4..0.6).contains(&share),
                "followers got {share} with piece_bytes={piece_bytes} and uplink_bytes_per_s={uplink_bytes_per_s}"
            );
        }
    }
}

#[test]
fn fast_client_does_not_wait_for_the_responses_of_slow_ones() {
    const IDLE_CLIENT_COUNT: usize = 5;
    const FAST_BYTES_PER_S: f64 = 30e6;
    for (slow_count, slow_bytes_per_s) in [(12, 125e3), (24, 60e3), (60, 125e3)] {
        // The starts fall into different rounds of the load limit.
        for start_s in [12, 15, 18, 21, 24, 27] {
            let mut clients = Vec::from_iter((0..IDLE_CLIENT_COUNT).map(|_| create_client(0, 1e12)));
            let create_slow_client =
                |index| create_client(2, slow_bytes_per_s * (1.0 + f64::from(index) / 100.0));
            clients.extend((0..slow_count).map(create_slow_client));
            let retry_at = Duration::from_secs(start_s.into());
            clients.push(TestClient { retry_at, ..create_client(8, FAST_BYTES_PER_S) });
            run_server(1e10, &mut clients, Duration::from_millis(4), (start_s + 2) * 250);
            let byte_count = count_received_bytes(&clients[clients.len() - 1..]);
            assert!(
                byte_count > 0.5 * FAST_BYTES_PER_S,
                "{byte_count} bytes in 2 s with slow_count={slow_count} and start_s={start_s}"
            );
        }
    }
}

#[test]
fn overload_starves_no_request() {
    let mut clients: Vec<_> = (0..100).map(|_| create_client(4, 1e12)).collect();
    run_server(12.5e6, &mut clients, Duration::from_millis(2), 15_000);
    // By Little's law, 400 outstanding requests take this long on average at any server that refuses none.
    let mean_latency = Duration::from_secs_f64(400.0 * DROPLET_BYTES as f64 / 12.5e6);
    let ages = clients
        .iter()
        .flat_map(|client| client.outstanding.values())
        .map(|&time| Duration::from_secs(30) - time);
    let max_latency = clients.iter().flat_map(|client| client.latencies.clone()).chain(ages).max().unwrap();
    assert!(max_latency < mean_latency + MAX_LATENCY, "{max_latency:?}");
    assert!(clients.iter().all(|client| !client.was_refused));
}

/// A client with one request has no queue of its own, so its whole wait is the server's doing.
#[test]
fn overload_delays_no_request_by_more_than_one_round_of_the_other_clients() {
    let mut clients: Vec<_> =
        (0..100).map(|index| create_client(if index < 90 { 4 } else { 1 }, 1e12)).collect();
    run_server(12.5e6, &mut clients, Duration::from_millis(2), 15_000);
    let round_time = Duration::from_secs_f64(100.0 * DROPLET_BYTES as f64 / 12.5e6);
    for client in &clients[90..] {
        let ages = client.outstanding.values().map(|&time| Duration::from_secs(30) - time);
        let max_latency = client.latencies.iter().copied().chain(ages).max().unwrap();
        assert!(max_latency < round_time + MAX_LATENCY, "{max_latency:?}");
    }
}

#[test]
fn overload_does_not_delay_clients_below_their_share() {
    let create_light_client = |index| TestClient {
        retry_at: Duration::from_millis(370) * index,
        pause: Duration::from_secs(5),
        ..create_client(1, 1e12)
    };
    let mut clients: Vec<_> = (0..100).map(|_| create_client(4, 1e12)).collect();
    clients.extend((10..20).map(create_light_client));
    run_server(12.5e6, &mut clients, Duration::from_millis(2), 15_000);
    let max_latency = *clients[100..].iter().flat_map(|client| &client.latencies).max().unwrap();
    assert!(max_latency < MAX_LATENCY, "{max_latency:?}");
    assert!(clients[100..].iter().all(|client| client.latencies.len() >= 4));
}

#[test]
fn greedy_client_gets_no_more_than_its_share() {
    for uplink_bytes_per_s in [1e6, 12.5e6] {
        let mut clients: Vec<_> = (0..8).map(|_| create_client(2, 1e12)).collect();
        clients[0] = TestClient { ignores_busy: true, ..create_client(100, 1e12) };
        run_server(uplink_bytes_per_s, &mut clients, Duration::from_millis(10), 3000);
        let greedy_fraction = count_received_bytes(&clients[..1]) / count_received_bytes(&clients);
        assert!(greedy_fraction < 0.2, "{greedy_fraction}");
    }
}

#[test]
fn clients_that_never_read_or_read_slowly_do_not_block_the_others() {
    for downlink_bytes_per_s in [0.0, 250e3] {
        let mut clients: Vec<_> = (0..6).map(|_| create_client(50, downlink_bytes_per_s)).collect();
        clients.push(create_client(8, 1e12));
        // Slow clients leave most of their equal share unused, and this model does not pass it on.
        run_server(70e6, &mut clients, Duration::from_millis(5), 6000);
        assert!(count_received_bytes(&clients[6..]) > 150e6, "{}", count_received_bytes(&clients[6..]));
    }
}

#[test]
fn many_slow_clients_fill_a_fast_uplink() {
    let mut clients: Vec<_> = (0..40).map(|_| create_client(2, 500e3)).collect();
    run_server(10e6, &mut clients, Duration::from_millis(10), 6000);
    assert!(count_received_bytes(&clients) > 0.7 * 600e6, "{}", count_received_bytes(&clients));
}

#[test]
fn memory_in_stalled_responses_is_bounded() {
    let mut clients: Vec<_> = (0..200).map(|_| create_client(1, 0.0)).collect();
    run_server(1e6, &mut clients, Duration::from_millis(100), 3000);
    let disconnected_count = clients.iter().filter(|client| client.is_disconnected).count();
    // An eighth of the budget is reserved for new blocks.
    assert_eq!(disconnected_count as u64, 200 - MAX_UNSENT_BYTES * 7 / 8 / DROPLET_BYTES);
}

#[test]
fn headers_overtake_waiting_droplets() {
    let (mut server, mut actions, now) =
        (ServeQueue::new(MAX_UNSENT_BYTES), Actions::default(), Duration::ZERO);
    for index in 0..10 {
        server.handle_request(
            now,
            (ConnectionId(index), &PEER, STANDING),
            RequestId(index),
            DROPLET,
            &mut actions,
        );
    }
    assert!(drain_actions(&mut actions).0.len() < 10);
    server.handle_request(
        now,
        (ConnectionId(0), &PEER, STANDING),
        RequestId(99),
        Request::Headers { heights: 0..256 },
        &mut actions,
    );
    assert_eq!(drain_actions(&mut actions), (vec![99], vec![]));
}

#[test]
fn reads_exceed_full_slots_up_to_a_third_of_the_responses() {
    let (mut server, mut actions) = (ServeQueue::new(MAX_UNSENT_BYTES), Actions::default());
    server.slots.record_delivery(3 * DROPLET_BYTES);
    for index in 0..10 {
        let connection = ConnectionId(index);
        let client = (connection, &create_peer(connection), Standing { stores_data: index >= 6, ..STANDING });
        server.handle_request(Duration::ZERO, client, RequestId(index), DROPLET, &mut actions);
    }
    assert_eq!(drain_actions(&mut actions), (vec![0, 1, 2, 3, 6, 7], vec![]));
}

#[test]
fn cancelled_request_gets_exactly_one_refusal() {
    let (mut server, mut actions, now) =
        (ServeQueue::new(MAX_UNSENT_BYTES), Actions::default(), Duration::ZERO);
    let connection = ConnectionId(0);
    (0..2).for_each(|id| {
        server.handle_request(now, (connection, &PEER, STANDING), RequestId(id), DROPLET, &mut actions)
    });
    [0, 1, 1, 7].into_iter().for_each(|id| server.handle_cancel(connection, RequestId(id), &mut actions));
    server.handle_served(now, (connection, RequestId(0)), Ok(vec![0].into()), &mut actions);
    assert_eq!(
        drain_actions(&mut actions),
        (vec![0], vec![(1, Refusal::Cancelled), (0, Refusal::Cancelled)])
    );
    assert_eq!(server.get_next_timeout(), None);
}

#[test]
fn background_requests_get_only_idle_capacity() {
    let (mut server, mut actions) = (ServeQueue::new(MAX_UNSENT_BYTES), Actions::default());
    let ids = [RequestId::new(0, true), RequestId::new(1, false), RequestId::new(2, true)];
    for (index, id) in (0..).zip(ids) {
        server.handle_request(
            Duration::ZERO,
            (ConnectionId(index), &PEER, STANDING),
            id,
            DROPLET,
            &mut actions,
        );
    }
    assert_eq!(drain_actions(&mut actions), (vec![ids[0].0], vec![(ids[2].0, BUSY)]));
}

#[test]
fn requests_past_the_limits_are_refused() {
    let (mut server, mut actions) = (ServeQueue::new(MAX_UNSENT_BYTES), Actions::default());
    for request in [
        Request::Headers { heights: 0..MAX_HEADERS_PER_REQUEST + 1 },
        Request::Headers { heights: std::ops::Range { start: 5, end: 4 } },
        Request::Bodies { heights: 0..u64::MAX },
        Request::Bodies { heights: 3..3 },
    ] {
        server.handle_request(
            Duration::ZERO,
            (ConnectionId(0), &PEER, STANDING),
            RequestId(0),
            request,
            &mut actions,
        );
        assert_eq!(drain_actions(&mut actions), (vec![], vec![(0, Refusal::Unavailable)]));
    }
}

#[test]
fn public_subnet_with_many_connections_gets_one_share() {
    let create_public_client = |subnet| TestClient {
        public_subnet: Some(subnet),
        ignores_busy: subnet == 0,
        ..create_client(4, 1e12)
    };
    let mut clients: Vec<_> = [1, 2, 3].into_iter().chain([0; 32]).map(create_public_client).collect();
    run_server(12.5e6, &mut clients, Duration::from_millis(2), 5000);
    let share = count_received_bytes(&clients[3..]) / count_received_bytes(&clients);
    assert!((0.2..0.4).contains(&share), "32 of 35 connections got a share of {share}");
}

#[test]
fn local_subnet_gets_one_share() {
    let public_clients =
        (1..=3).map(|subnet| TestClient { public_subnet: Some(subnet), ..create_client(4, 1e12) });
    let mut clients = Vec::from_iter(public_clients.chain((0..16).map(|_| create_client(4, 1e12))));
    run_server(12.5e6, &mut clients, Duration::from_millis(2), 5000);
    let share = count_received_bytes(&clients[3..]) / count_received_bytes(&clients);
    assert!((0.2..0.4).contains(&share), "16 addresses of one of 4 subnets got a share of {share}");
    let counts = Vec::from_iter(clients[3..].iter().map(|client| client.latencies.len()));
    assert!(
        counts.iter().max().unwrap() - counts.iter().min().unwrap() <= 4,
        "responses by address: {counts:?}"
    );
}

#[test]
fn local_subnet_gets_one_share_of_old_headers() {
    let request = Some(Request::Headers { heights: 0..MAX_HEADERS_PER_REQUEST });
    let subnets = [Some(1), Some(2), Some(3)].into_iter().chain([None; 16]);
    let mut clients = Vec::from_iter(subnets.map(|public_subnet| TestClient {
        public_subnet,
        request: request.clone(),
        ..create_client(4, 1e12)
    }));
    run_server(12.5e6, &mut clients, Duration::from_millis(2), 5000);
    let share = count_received_bytes(&clients[3..]) / count_received_bytes(&clients);
    assert!((0.2..0.4).contains(&share), "16 addresses of one of 4 subnets got a share of {share}");
}

#[test]
fn slow_client_of_another_subnet_does_not_limit_a_local_subnet_to_one_downlink() {
    const DOWNLINK_BYTES_PER_S: f64 = 2.5e6;
    for outside_bytes_per_s in [0.0, 2e4] {
        let outside_client = TestClient { public_subnet: Some(1), ..create_client(4, outside_bytes_per_s) };
        let local_clients = (0..8).map(|_| create_client(4, DOWNLINK_BYTES_PER_S));
        let mut clients = Vec::from_iter(local_clients.chain([outside_client]));
        run_server(125e6, &mut clients, Duration::from_millis(2), 10_000);
        let utilization = count_received_bytes(&clients[..8]) / (8.0 * 20.0 * DOWNLINK_BYTES_PER_S);
        assert!(utilization > 0.8, "beside {outside_bytes_per_s} B/s, the downlinks carried {utilization}");
    }
}

/// Starts a first response, and queues `requests` of the given clients behind it. Returns their indices in the order served.
fn list_served_indices(requests: &[(u64, Request)]) -> Vec<u64> {
    let (mut server, actions, mut now) =
        (ServeQueue::new(MAX_UNSENT_BYTES), &mut Actions::default(), Duration::ZERO);
    server.set_chain(1000, 100, Load::Idle);
    let first_id = RequestId(requests.len() as u64);
    server.handle_request(now, (ConnectionId(first_id.0), &PEER, STANDING), first_id, DROPLET, actions);
    // Each request has a connection of its own, as under a new key.
    for (index, (client, request)) in (0..).zip(requests) {
        let peer = create_peer(ConnectionId(*client));
        server.handle_request(
            now,
            (ConnectionId(index), &peer, STANDING),
            RequestId(index),
            request.clone(),
            actions,
        );
    }
    let mut order = Vec::new();
    for _ in 0..=requests.len() {
        for index in drain_actions(actions).0 {
            let key = (ConnectionId(index), RequestId(index));
            server.responses.finish_response(now, key);
            order.push(index);
        }
        now += Duration::from_secs(60);
        poll_server(&mut server, now, 0, actions);
    }
    order.split_off(1)
}

#[test]
fn new_piece_passes_history_only_once_for_each_host() {
    let piece = |index| Request::BodyPiece { height: 999, index };
    let (mut server, mut actions) = (ServeQueue::new(MAX_UNSENT_BYTES), Actions::default());
    server.set_chain(1000, 100, Load::Idle);
    let range =
        Request::DropletRange { epoch: 0, droplet: DropletId { slice: 0, slot: 0 }, range: 0..250_000 };
    let whole = Request::Bodies { heights: 999..1000 };
    let requests =
        [(1, DROPLET), (2, piece(0)), (2, piece(0)), (2, piece(1)), (3, piece(0)), (3, whole), (4, range)];
    for (index, (client, request)) in (0..).zip(requests) {
        let peer = create_peer(ConnectionId(client));
        server.handle_request(
            Duration::ZERO,
            (ConnectionId(index), &peer, STANDING),
            RequestId(index),
            request,
            &mut actions,
        );
        server.handle_sent(Duration::ZERO, (ConnectionId(index), RequestId(index)), &mut actions);
        // The first droplet keeps the slots full.
        if index > 0 {
            server.responses.finish_response(Duration::ZERO, (ConnectionId(index), RequestId(index)));
        }
    }
    assert_eq!(drain_actions(&mut actions), (vec![0, 1, 3, 4], vec![]));
}

#[test]
fn recent_droplet_passes_an_old_one_only_once_for_each_host() {
    let recent = |slot| Request::Droplet { epoch: 99, droplet: DropletId { slice: 0, slot } };
    let requests =
        [(1, DROPLET), (1, DROPLET), (2, recent(0)), (2, recent(1)), (2, recent(2)), (2, recent(0))];
    assert_eq!(list_served_indices(&requests), [2, 3, 4, 0, 5, 1]);
}

#[test]
fn old_bodies_do_not_outweigh_the_droplets_of_the_last_epoch() {
    let (mut classifier, client) = (Classifier::new(), (ClientGroup::from_ip(PEER.address.ip()), true));
    classifier.set_chain(1000, 4);
    let droplet = Request::Droplet { epoch: 3, droplet: DropletId { slice: 0, slot: 0 } };
    let weights = [droplet, Request::BodyPiece { height: 970, index: 0 }]
        .map(|request| classifier.classify_request(client, RequestId(0), request).unwrap().weight);
    assert_eq!(weights, [2.0, 2.0]);
}

#[test]
fn reply_must_match_the_connection_and_a_sent_response() {
    let (mut server, actions, now) =
        (ServeQueue::new(MAX_UNSENT_BYTES), &mut Actions::default(), Duration::ZERO);
    let [first, second] = [0, 1].map(|index| (ConnectionId(index), RequestId(index)));
    for (connection, id) in [first, second] {
        server.handle_request(now, (connection, &create_peer(connection), STANDING), id, DROPLET, actions);
    }
    server.handle_echo_reply(now, first, 0, actions);
    server.handle_sent(now, first, actions);
    for key in [(second.0, first.1), (first.0, second.1), (first.0, REFLECTOR_ECHO_ID)] {
        server.handle_echo_reply(now, key, 0, actions);
    }
    assert_eq!(drain_actions(actions).0, [0]);
    server.handle_echo_reply(now, first, 0, actions);
    assert_eq!(drain_actions(actions).0, [1]);
}

#[test]
fn client_gets_half_of_its_share_beside_greedy_ones_with_four_shares() {
    let push_request = |queue: &mut FairQueue, index, weight| {
        let (connection, id, class) = (ConnectionId(index), RequestId(0), Class::Bulk);
        let group = ClientGroup::from_ip(create_peer(connection).address.ip());
        queue.push(
            connection,
            class::ClassifiedRequest {
                id,
                request: DROPLET,
                group,
                class,
                tier: None,
                is_first_fed_copy: false,
                is_stored: false,
                weight,
                byte_count: DROPLET_BYTES,
                is_size_known: false,
            },
        );
    };
    for greedy_count in [3, 40] {
        let (mut queue, mut served_count) = (FairQueue::default(), 0);
        for step in 0..100 * (4 * greedy_count + 1) {
            (1..=greedy_count).for_each(|index| push_request(&mut queue, index, 4.0));
            if step % 3 == 0 && queue.count_requests(ConnectionId(0)) == 0 {
                push_request(&mut queue, 0, 1.0);
            }
            let key = queue.find_next(|_, _| true).unwrap();
            queue.pop(key);
            served_count += u32::from(key.0 == ConnectionId(0));
        }
        assert!((50..=100).contains(&served_count), "{served_count} of 100 beside {greedy_count} clients");
    }
}

#[test]
fn overflowing_queues_leave_a_client_half_of_its_share_beside_greedy_ones_with_four_shares() {
    for greedy_count in [3, 40] {
        let (mut server, actions) = (ServeQueue::new(MAX_UNSENT_BYTES), &mut Actions::default());
        // The droplets of the last sixteenth of the epochs have a weight of 4, once for each host.
        let (epoch_count, mut now) = (4_000_000_000, Duration::ZERO);
        server.set_chain(1000, epoch_count, Load::Idle);
        // By request id.
        let mut senders = Vec::new();
        let (mut started, mut is_waiting, mut served_count, mut refused_count) =
            (VecDeque::new(), false, 0, 0);
        for step in 0..100 * (4 * greedy_count + 1) {
            let is_due = step % 3 == 0 && !std::mem::replace(&mut is_waiting, true);
            for index in (1..=greedy_count).chain(is_due.then_some(0)) {
                let (connection, id) = (ConnectionId(index), RequestId::new(senders.len() as u64, false));
                let epoch = if index == 0 { 0 } else { epoch_count * 15 / 16 + step };
                let request = Request::Droplet { epoch, droplet: DropletId { slice: 0, slot: 0 } };
                senders.push((id, connection));
                server.handle_request(
                    now,
                    (connection, &create_peer(connection), STANDING),
                    id,
                    request,
                    actions,
                );
            }
            let find_key = |id: u64| senders[senders.partition_point(|sender| sender.0.0 < id)];
            let (started_ids, refusals) = drain_actions(actions);
            assert!(
                refusals.iter().all(|&(id, refusal)| refusal == BUSY && find_key(id).1 != ConnectionId(0))
            );
            refused_count += refusals.len();
            started.extend(started_ids);
            let (id, connection) = find_key(started.pop_front().unwrap());
            server.responses.finish_response(now, (connection, id));
            now += Duration::from_secs(60);
            poll_server(&mut server, now, 0, actions);
            served_count += u32::from(connection == ConnectionId(0));
            is_waiting &= connection != ConnectionId(0);
        }
        assert!(refused_count > 0);
        assert!((50..=100).contains(&served_count), "{served_count} of 100 beside {greedy_count} clients");
    }
}
