use std::net::SocketAddr;
use std::time::Duration;

use cistern_code::DropletId;

use super::{Lateness, Peers, Requester, Requests};
use crate::event::Actions;
use crate::ids::{ConnectionId, PeerKey, RequestId};
use crate::message::Request;
use crate::peering::{PeerInfo, Subnet};

const REQUEST_BYTES: u64 = 256 << 10;
const TICK: Duration = Duration::from_millis(100);

/// A client whose peer `n` has the connection `n` and gets at most one request, with the id `n`.
struct Client {
    now: Duration,
    peers: Peers,
    requests: Requests,
}

impl Client {
    fn new(peer_count: u64) -> Self {
        let address = SocketAddr::from(([127, 0, 0, 1], 1));
        let mut peers = Peers::default();
        for index in 0..peer_count {
            let info = PeerInfo {
                key: PeerKey([0; 32]),
                address,
                subnet: Subnet::from_ip(address.ip()),
                is_outbound: true,
                slice: 0,
                handshake_rtt: Duration::ZERO,
            };
            peers.insert(Duration::ZERO, ConnectionId(index), info, 0);
        }
        Self { now: Duration::ZERO, peers, requests: Requests::new(Duration::ZERO) }
    }

    fn send_request(&mut self, index: u64) {
        let request = Request::Droplet { epoch: 0, droplet: DropletId { slice: 0, slot: 0 } };
        let connection = ConnectionId(index);
        self.requests.create(
            self.now,
            &mut self.peers,
            connection,
            Requester::Rebuild,
            request,
            REQUEST_BYTES,
        );
    }

    /// Advances the time while each of the first `sender_count` peers sends 2 KB/s.
    fn receive_drips(&mut self, sender_count: u64, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += TICK;
            for index in 0..sender_count {
                let received_bytes = 2 * self.now.as_millis() as u64;
                self.requests.record_progress(
                    self.now,
                    ConnectionId(index),
                    RequestId(index),
                    received_bytes,
                );
            }
            self.requests.check_deadlines(self.now, &mut self.peers, &mut Actions::default());
        }
    }

    fn get_lateness(&self, index: u64) -> Lateness {
        self.requests.get(RequestId(index)).unwrap().lateness
    }
}

#[test]
fn slow_responses_do_not_extend_a_deadline_without_limit() {
    let mut client = Client::new(1);
    client.now = Duration::from_secs(3600);
    client.peers.get_mut(ConnectionId(0)).unwrap().record_response(client.now, Duration::ZERO, REQUEST_BYTES);
    client.send_request(0);
    client.receive_drips(0, Duration::from_secs(30));
    assert_eq!(client.get_lateness(0), Lateness::Overdue);
}

#[test]
fn dripping_peers_pass_for_a_slow_link_only_until_another_peer_is_faster() {
    const DRIPPER_COUNT: u64 = 40;
    let mut client = Client::new(DRIPPER_COUNT + 1);
    (0..DRIPPER_COUNT).for_each(|index| client.send_request(index));
    client.receive_drips(DRIPPER_COUNT, Duration::from_secs(1));
    assert!(!client.requests.has_capacity(client.now, REQUEST_BYTES));
    client.receive_drips(DRIPPER_COUNT, Duration::from_secs(9));
    assert_eq!(client.get_lateness(0), Lateness::OnTime);
    assert!(client.requests.has_capacity(client.now, REQUEST_BYTES));

    client.send_request(DRIPPER_COUNT);
    client.receive_drips(DRIPPER_COUNT, 2 * TICK);
    let (connection, id) = (ConnectionId(DRIPPER_COUNT), RequestId(DRIPPER_COUNT));
    client.requests.take_answered(client.now, &mut client.peers, connection, id, REQUEST_BYTES);
    client.receive_drips(DRIPPER_COUNT, TICK);
    assert!((0..DRIPPER_COUNT).all(|index| client.get_lateness(index) == Lateness::Overdue));
}

#[test]
fn the_record_of_an_idle_peer_expires() {
    let mut client = Client::new(1);
    let (connection, overloaded_at) = (ConnectionId(0), Duration::from_secs(30));
    let peer = client.peers.get_mut(connection).unwrap();
    peer.record_response(overloaded_at, Duration::ZERO, REQUEST_BYTES);
    (0..20).for_each(|_| peer.record_failure(overloaded_at));
    let mut get_record = |idle_s| {
        client.peers.expire_records(overloaded_at + Duration::from_secs(idle_s));
        let peer = client.peers.get(connection).unwrap();
        (peer.get_service_time_s(REQUEST_BYTES), peer.get_suspicion())
    };
    assert_eq!(get_record(4), (Some(30.0), 8));
    assert_eq!([5, 6, 10, 15, 20].map(get_record), [(None, 4), (None, 4), (None, 2), (None, 1), (None, 0)]);
}
