//! A client whose downlink is shared equally by its peers, in virtual time.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::time::Duration;

use cistern_code::DropletId;
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::{Engine, Lateness, Need, Peers, Priority, Requester, Requests};
use crate::address::Subnet;
use crate::memory::{DEFAULT_MEMORY_LIMIT_BYTES, PayloadLimits};
use crate::peers::PeerInfo;
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, PeerKey, RequestId};
use crate::wire::message::{Load, Request};

pub(super) const REQUEST_BYTES: u64 = 256 << 10;
pub(super) const DROPLET: Request = Request::Droplet { epoch: 0, droplet: DropletId { slice: 0, slot: 0 } };
const TICK: Duration = Duration::from_millis(20);

/// Peer `n` has the connection `n`, and at most one request.
pub(super) struct Client {
    pub(super) now: Duration,
    pub(super) peers: Peers,
    pub(super) requests: Requests,
    downlink_bytes_per_s: f64,
    uplinks_bytes_per_s: Vec<f64>,
    /// The request of each peer, with its received bytes.
    transfers: BTreeMap<usize, (RequestId, f64)>,
    received_bytes: f64,
    timed_out: Vec<ConnectionId>,
}

impl Client {
    pub(super) fn new(downlink_bytes_per_s: f64, uplinks_bytes_per_s: Vec<f64>) -> Self {
        let (address, now) = (SocketAddr::from(([127, 0, 0, 1], 1)), Duration::ZERO);
        let subnet = Subnet::from_ip(address.ip());
        let info = PeerInfo {
            key: PeerKey([0; 32]),
            address,
            subnet,
            is_outbound: true,
            is_introduced: false,
            slice: 0,
            handshake_rtt: TICK,
        };
        let mut peers = Peers::default();
        (0..uplinks_bytes_per_s.len() as u64)
            .for_each(|index| peers.insert(now, ConnectionId(index), info.clone(), 0));
        let (requests, (transfers, received_bytes, timed_out)) = (
            Requests::new(now, REQUEST_BYTES, PayloadLimits::new(DEFAULT_MEMORY_LIMIT_BYTES)),
            Default::default(),
        );
        Self {
            now,
            peers,
            requests,
            downlink_bytes_per_s,
            uplinks_bytes_per_s,
            transfers,
            received_bytes,
            timed_out,
        }
    }

    pub(super) fn send_request(&mut self, index: usize, requester: Requester, request: Request) -> RequestId {
        let (source, actions) = (ConnectionId(index as u64), &mut Actions::default());
        let need = Need::new(requester, Priority::Bulk, request, REQUEST_BYTES);
        let is_hedged = requester == Requester::Manifests;
        let id = self.requests.send_request(self.now, &mut self.peers, source, need, is_hedged, actions);
        self.transfers.insert(index, (id, 0.0));
        id
    }

    pub(super) fn advance_time(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / TICK.as_millis() {
            self.now += TICK;
            let offered: f64 = self.transfers.keys().map(|&index| self.uplinks_bytes_per_s[index]).sum();
            let (time_s, actions) = (
                TICK.as_secs_f64() * (self.downlink_bytes_per_s / offered).min(1.0),
                &mut Actions::default(),
            );
            self.transfers.retain(|&index, (id, byte_count)| {
                let new_bytes =
                    (self.uplinks_bytes_per_s[index] * time_s).min(REQUEST_BYTES as f64 - *byte_count);
                (*byte_count, self.received_bytes) =
                    (*byte_count + new_bytes, self.received_bytes + new_bytes);
                let (connection, peers) = (ConnectionId(index as u64), &mut self.peers);
                self.requests.record_progress(self.now, peers, connection, *id, *byte_count as u64);
                *byte_count < REQUEST_BYTES as f64
                    || self
                        .requests
                        .take_answered(self.now, peers, connection, *id, REQUEST_BYTES, actions)
                        .is_none()
            });
            self.timed_out.extend(self.requests.check_deadlines(self.now, &mut self.peers, actions));
        }
    }

    /// Keeps the window full for 60 s, and returns the mean rate and the largest number of requests.
    fn measure_download(&mut self) -> (f64, usize) {
        let (mut indices, mut max_count) = ((0..self.uplinks_bytes_per_s.len()).cycle(), 0);
        let end_time = self.now + Duration::from_secs(60);
        self.received_bytes = 0.0;
        while self.now < end_time {
            for _ in 0..self.uplinks_bytes_per_s.len() {
                if self.requests.has_capacity()
                    && let Some(index) = indices.next().filter(|index| !self.transfers.contains_key(index))
                {
                    self.send_request(index, Requester::Rebuild, DROPLET);
                }
            }
            max_count = max_count.max(self.transfers.len());
            self.advance_time(TICK);
        }
        (self.received_bytes / 60.0, max_count)
    }
}

#[test]
fn window_grows_until_every_slow_peer_sends() {
    let (bytes_per_s, _) = Client::new(1e9, vec![50e3; 400]).measure_download();
    assert!(bytes_per_s > 0.95 * 400.0 * 50e3, "{bytes_per_s}");
}

#[test]
fn window_stays_small_on_a_full_link() {
    let (bytes_per_s, max_count) = Client::new(2e6, vec![1e6; 400]).measure_download();
    assert!(bytes_per_s > 0.95 * 2e6 && max_count <= 64, "{bytes_per_s} B/s with {max_count} requests");
}

fn create_limited_client(limit_bytes_per_s: u64, uplinks_bytes_per_s: Vec<f64>) -> Client {
    let limits = PayloadLimits {
        download_bytes_per_s: NonZeroU64::new(limit_bytes_per_s),
        ..PayloadLimits::new(DEFAULT_MEMORY_LIMIT_BYTES)
    };
    let requests = Requests::new(Duration::ZERO, REQUEST_BYTES, limits);
    Client { requests, ..Client::new(limit_bytes_per_s as f64, uplinks_bytes_per_s) }
}

#[test]
fn few_responses_share_a_low_download_limit() {
    let mut client = create_limited_client(8000, vec![1e6; 150]);
    for _ in 0..10 {
        let (bytes_per_s, max_count) = client.measure_download();
        assert!(bytes_per_s > 0.95 * 8000.0 && max_count <= 5, "{bytes_per_s} B/s with {max_count} requests");
    }
}

#[test]
fn silent_and_dripping_peers_do_not_hold_the_window_of_a_low_download_limit() {
    for uplink_bytes_per_s in [0.0, 10.0] {
        let mut client = create_limited_client(8000, [vec![uplink_bytes_per_s; 8], vec![1e6; 16]].concat());
        // The first requests all go to the liars.
        (0..10).for_each(|_| _ = client.measure_download());
        let (bytes_per_s, _) = client.measure_download();
        assert!(bytes_per_s > 0.95 * 8000.0, "{bytes_per_s} B/s beside peers with {uplink_bytes_per_s} B/s");
    }
}

#[test]
fn silent_and_dripping_peers_do_not_close_the_window() {
    for uplink_bytes_per_s in [0.0, 2e3] {
        let uplinks = [vec![uplink_bytes_per_s; 130], vec![1e6; 270]].concat();
        let (bytes_per_s, _) = Client::new(20e6, uplinks).measure_download();
        assert!(bytes_per_s > 0.8 * 20e6, "{bytes_per_s}");
    }
}

#[test]
fn dripping_peers_pass_for_a_slow_link_only_until_another_peer_is_faster() {
    const DRIPPER_COUNT: usize = 40;
    let mut client = Client::new(1e9, [vec![2e3; DRIPPER_COUNT], vec![10e6]].concat());
    let ids = Vec::from_iter(
        (0..DRIPPER_COUNT).map(|index| client.send_request(index, Requester::Rebuild, DROPLET)),
    );
    let list_requests =
        |client: &Client| Vec::from_iter(ids.iter().map(|&id| client.requests.get(id).unwrap().clone()));
    client.advance_time(Duration::from_secs(1));
    assert!(!client.requests.has_capacity());
    client.advance_time(Duration::from_secs(9));
    for pending in list_requests(&client) {
        assert!(!pending.is_cancelled && pending.load_bytes == REQUEST_BYTES as f64, "{pending:?}");
    }
    assert!(client.requests.has_capacity());

    client.send_request(DRIPPER_COUNT, Requester::Rebuild, DROPLET);
    client.advance_time(3 * TICK);
    for pending in list_requests(&client) {
        assert!(
            pending.lateness == Lateness::Lagging && pending.load_bytes < REQUEST_BYTES as f64 / 100.0,
            "{pending:?}"
        );
    }
}

#[test]
fn window_grows_again_after_the_peers_have_slowed_down() {
    let mut client = Client::new(20e6, vec![2e6; 400]);
    client.measure_download();
    client.uplinks_bytes_per_s.fill(40e3);
    let (bytes_per_s, _) = client.measure_download();
    assert!(bytes_per_s > 0.9 * 400.0 * 40e3, "{bytes_per_s}");
}

#[test]
fn only_silence_makes_a_request_overdue() {
    let mut client = Client::new(1e9, vec![0.0, 2e3]);
    let ids = [0, 1].map(|index| client.send_request(index, Requester::Rebuild, DROPLET));
    client.advance_time(Duration::from_secs(30));
    assert_eq!(
        ids.map(|id| client.requests.get(id).unwrap().lateness),
        [Lateness::Overdue, Lateness::Lagging]
    );
    client.timed_out.dedup();
    assert_eq!(client.timed_out, [ConnectionId(0)]);
}

#[test]
fn slow_responses_do_not_extend_a_deadline_without_limit() {
    let mut client = Client::new(1e9, vec![REQUEST_BYTES as f64 / 3600.0]);
    client.send_request(0, Requester::Rebuild, DROPLET);
    client.advance_time(Duration::from_secs(3601));
    client.uplinks_bytes_per_s[0] = 0.0;
    let id = client.send_request(0, Requester::Rebuild, DROPLET);
    client.advance_time(Duration::from_secs(30));
    assert_eq!(client.requests.get(id).unwrap().lateness, Lateness::Overdue);
}

#[test]
fn slow_claim_is_hedged_once_and_only_at_a_holder() {
    let mut client = Client::new(1e9, vec![2e3, 1e6, 1e6, 1e6]);
    for index in [0, 2, 3] {
        client.peers.get_mut(ConnectionId(index)).unwrap().announcement.manifest_epochs.insert(0..1);
    }
    client.send_request(0, Requester::Manifests, Request::Manifest { epoch: 0 });
    let mut list_sources_after = |duration| {
        client.advance_time(duration);
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(0);
        let Client { now, peers, requests, .. } = &mut client;
        Engine { now: *now, peers, requests, rng, actions: &mut Actions::default() }.hedge_late_requests();
        Vec::from_iter(client.requests.iter_claims(Requester::Manifests).map(|claim| claim.connection.0))
    };
    assert_eq!(list_sources_after(TICK), [0]);
    let sources = list_sources_after(Duration::from_secs(2));
    assert!(matches!(sources[..], [0, 2 | 3]), "{sources:?}");
    assert_eq!(list_sources_after(TICK), sources);
}

#[test]
fn the_record_of_an_idle_peer_expires() {
    let mut client = Client::new(1e9, vec![REQUEST_BYTES as f64 / 3.0, 1e6, 1e6]);
    (0..3).for_each(|index| _ = client.send_request(index, Requester::Rebuild, DROPLET));
    (0..20).for_each(|_| client.peers.get_mut(ConnectionId(0)).unwrap().record_failure(Duration::ZERO));
    let mut get_record_after = |time_s| {
        client.advance_time(Duration::from_secs(time_s));
        let peer = client.peers.get(ConnectionId(0)).unwrap();
        (peer.speed.get_service_time_s(REQUEST_BYTES).round(), peer.get_suspicion())
    };
    assert_eq!([10, 50, 100].map(&mut get_record_after), [(3.0, 8), (0.0, 4), (0.0, 0)]);
}

#[test]
fn the_typical_speed_stays_the_median_while_the_node_is_idle() {
    let mut client = Client::new(f64::INFINITY, vec![4e6, 2e6, 1e6, 5e5, 2e5]);
    (0..5).for_each(|index| _ = client.send_request(index, Requester::Reads, DROPLET));
    client.advance_time(Duration::from_secs(2));
    let median_seconds_per_byte = client.peers.typical.seconds_per_byte;
    client.advance_time(Duration::from_secs(60));
    assert_eq!(client.peers.typical.seconds_per_byte, median_seconds_per_byte);
}

#[test]
fn many_connections_of_one_host_count_once_in_the_typical_speed_and_the_load() {
    let mut client = Client::new(f64::INFINITY, [vec![2e5; 20], vec![2e6; 3]].concat());
    for index in 20..23 {
        let connection = ConnectionId(index.into());
        let address = SocketAddr::from(([127, 0, index, 1], 1));
        let info = PeerInfo { address, ..client.peers.get(connection).unwrap().info.clone() };
        client.peers.remove(connection);
        client.peers.insert(client.now, connection, info, 0);
    }
    (0..20).for_each(|index| {
        client.peers.get_mut(ConnectionId(index)).unwrap().announcement.load = Load::Serving
    });
    (0..23).for_each(|index| _ = client.send_request(index, Requester::Reads, DROPLET));
    client.advance_time(Duration::from_secs(2));
    assert!(client.peers.typical.seconds_per_byte < 1e-6, "{:?}", client.peers.typical);
    assert!(!client.peers.are_loaded());
}

const DRIPPING_CLAIM_COUNT: usize = 40;

/// Returns a client whose claims have dripped for `duration`, beside fast holders that it has not asked.
fn create_dripping_claims(duration: Duration) -> Client {
    let uplinks = [vec![2e3; DRIPPING_CLAIM_COUNT], vec![10e6; 2 * DRIPPING_CLAIM_COUNT]].concat();
    let mut client = Client::new(1e9, uplinks);
    for index in 0..DRIPPING_CLAIM_COUNT {
        client.send_request(index, Requester::Manifests, Request::Manifest { epoch: index as u64 });
    }
    client.advance_time(duration);
    for index in DRIPPING_CLAIM_COUNT..3 * DRIPPING_CLAIM_COUNT {
        let peer = client.peers.get_mut(ConnectionId(index as u64)).unwrap();
        peer.announcement.manifest_epochs.insert(0..DRIPPING_CLAIM_COUNT as u64);
    }
    client
}

/// Hedges once, and returns the requests to the fast holders.
fn list_replacements(Client { now, peers, requests, .. }: &mut Client) -> Vec<Request> {
    let rng = &mut Xoshiro256PlusPlus::seed_from_u64(0);
    Engine { now: *now, peers, requests, rng, actions: &mut Actions::default() }.hedge_late_requests();
    let claims = requests.iter_claims(Requester::Manifests);
    let replacements = claims.filter(|claim| claim.connection.0 >= DRIPPING_CLAIM_COUNT as u64);
    replacements.map(|claim| claim.request.clone()).collect()
}

#[test]
fn every_dripping_claim_is_replaced_as_soon_as_another_peer_is_faster() {
    let create_client = || create_dripping_claims(Duration::from_secs(10));
    // The deadline on verified progress alone replaces only a part.
    assert!(list_replacements(&mut create_client()).len() < DRIPPING_CLAIM_COUNT);
    let mut client = create_client();
    client.send_request(DRIPPING_CLAIM_COUNT, Requester::Rebuild, DROPLET);
    client.advance_time(3 * TICK);
    let replacements = list_replacements(&mut client);
    for epoch in 0..DRIPPING_CLAIM_COUNT as u64 {
        assert!(replacements.contains(&Request::Manifest { epoch }), "epoch {epoch}");
    }
}

#[test]
fn replacements_of_dripping_claims_fill_the_window_as_soon_as_another_peer_is_faster() {
    let mut client = create_dripping_claims(Duration::from_secs(1));
    assert_eq!(list_replacements(&mut client), []);
    client.send_request(DRIPPING_CLAIM_COUNT, Requester::Rebuild, DROPLET);
    client.advance_time(3 * TICK);
    assert!(client.requests.has_capacity());
    assert!(list_replacements(&mut client).len() >= 32);
    assert!(!client.requests.has_capacity());
}

#[test]
fn requests_that_wait_at_loaded_peers_leave_room_in_the_window() {
    for (load, expected) in [(Load::Idle, false), (Load::Serving, true)] {
        let mut client = Client::new(1e9, vec![0.0; 32]);
        for index in 0..32 {
            client.peers.get_mut(ConnectionId(index as u64)).unwrap().announcement.load = load;
            client.send_request(index, Requester::Rebuild, DROPLET);
        }
        // A droplet takes 5 s from the typical peer, so none is late.
        client.peers.typical.seconds_per_byte = 2e-5;
        client.advance_time(Duration::from_secs(1));
        assert_eq!(client.requests.has_capacity(), expected, "{load:?}");
    }
}

#[test]
fn address_that_times_out_again_becomes_a_last_resort_unless_the_link_was_silent() {
    for (other_bytes_per_s, expected) in [(1e6, true), (1.0, false)] {
        let (mut client, staller) = (Client::new(1e9, vec![0.0, other_bytes_per_s]), ConnectionId(0));
        for _ in 0..2 {
            assert!(!client.peers.is_last_resort(client.peers.get(staller).unwrap()));
            client.timed_out.clear();
            client.send_request(0, Requester::Rebuild, DROPLET);
            client.advance_time(Duration::from_secs(1));
            client.send_request(1, Requester::Rebuild, DROPLET);
            while !client.timed_out.contains(&staller) {
                client.advance_time(TICK);
            }
            let info = client.peers.get(staller).unwrap().info.clone();
            client.requests.take_all(&mut client.peers, staller);
            client.peers.remove(staller);
            client.peers.insert(client.now, staller, info, 0);
        }
        assert_eq!(client.peers.is_last_resort(client.peers.get(staller).unwrap()), expected);
    }
}
