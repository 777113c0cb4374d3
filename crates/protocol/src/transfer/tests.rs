use std::net::SocketAddr;
use std::time::Duration;

use super::{Lateness, Peers, Requester, Requests};
use crate::event::Actions;
use crate::ids::{ConnectionId, PeerKey};
use crate::message::Request;
use crate::peering::{PeerInfo, Subnet};

#[test]
fn slow_responses_do_not_extend_a_deadline_without_limit() {
    const BODY_BYTES: u64 = 256 << 10;
    let (connection, address) = (ConnectionId(0), SocketAddr::from(([127, 0, 0, 1], 1)));
    let info = PeerInfo {
        key: PeerKey([0; 32]),
        address,
        subnet: Subnet::from_ip(address.ip()),
        is_outbound: true,
        slice: 0,
        handshake_rtt: Duration::ZERO,
    };
    let (mut peers, sent_at) = (Peers::default(), Duration::from_secs(3600));
    peers.insert(Duration::ZERO, connection, info, 0);
    peers.get_mut(connection).unwrap().record_response(sent_at, Duration::ZERO, BODY_BYTES);

    let (mut requests, request) = (Requests::new(sent_at), Request::Bodies { heights: 0..1 });
    let (id, _) = requests.create(sent_at, &mut peers, connection, Requester::Bodies, request, BODY_BYTES);
    requests.check_deadlines(sent_at + Duration::from_secs(30), &mut peers, &mut Actions::default());
    assert_eq!(requests.get(id).unwrap().lateness, Lateness::Overdue);
}
