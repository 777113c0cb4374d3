//! Dialing and accepting. The dialer is connected after two round trips, and the acceptor half a trip later.

use std::net::SocketAddr;

use cistern_protocol::{ConnectionId, DialFailure, Event, PeerKey};

use super::endpoint::Endpoint;
use super::packet::{Body, Socket};
use super::tcp::Sender;
use super::{Context, Timer, Transport};
use crate::counters::Counter;
use crate::time::SECOND_NS;

/// The real transport's limit for the TCP handshake.
const CONNECT_TIMEOUT_NS: u64 = 5 * SECOND_NS;
/// What each side of a TLS handshake sends. It is counted, but takes no link time.
const HANDSHAKE_BYTES: u64 = 600;
const EPHEMERAL_PORT: u16 = 40_000;

pub enum Handshake {
    Dialing(SocketAddr),
    Accepting(Socket),
}

impl Transport {
    pub fn dial(&mut self, context: &mut Context, address: SocketAddr) {
        context.counters[Counter::DialCount] += 1;
        let connection = self.start_handshake(context.now_ns, Handshake::Dialing(address));
        let target = context.world.find_listener(address);
        let (delay_ns, kind) = match target {
            Some(node) => {
                self.send_packet(context, connection, Socket { node, connection }, Body::Connect);
                (CONNECT_TIMEOUT_NS, DialFailure::ConnectTimeout)
            }
            None => (2 * context.world.get_latency_ns(self.node, self.node), DialFailure::Rejected),
        };
        self.timers.push(context.now_ns + delay_ns, Timer::FailHandshake(connection, kind));
    }

    pub(super) fn handle_connect(&mut self, context: &mut Context, remote: Socket) {
        // A router drops the packet without a reply.
        if !context.world.plans[self.node].profile.inbound {
            return;
        }
        let Some(key) = self.key else {
            return self.send_packet(context, ConnectionId(0), remote, Body::Reset);
        };
        let connection = self.start_handshake(context.now_ns, Handshake::Accepting(remote));
        self.send_packet(context, connection, remote, Body::Accept(key));
    }

    pub(super) fn finish_handshake(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        remote: Socket,
        key: PeerKey,
    ) {
        let Some(((start_ns, handshake), own_key)) = self.handshakes.remove(&connection).zip(self.key) else {
            return self.send_packet(context, connection, remote, Body::Reset);
        };
        let mut rtt_ns = context.now_ns - start_ns;
        let (address, is_outbound) = match handshake {
            Handshake::Accepting(_) => {
                ((context.world.get_address(remote.node).ip(), EPHEMERAL_PORT).into(), false)
            }
            Handshake::Dialing(address) => {
                self.send_packet(context, connection, remote, Body::Finish(own_key));
                rtt_ns -= 2 * context.world.get_latency_ns(self.node, remote.node);
                (address, true)
            }
        };
        for counter in [Counter::UploadedBytes, Counter::DownloadedBytes, Counter::ControlBytes] {
            context.counters[counter] += HANDSHAKE_BYTES;
        }
        let session = self.liar.as_ref().map(|liar| liar.start_session(address.ip()));
        self.endpoints.insert(
            connection,
            Box::new(Endpoint::new(remote, session, Sender::new(context.now_ns, rtt_ns))),
        );
        self.events.push_back(Event::Connected { connection, key, address, is_outbound });
    }

    pub(super) fn fail_handshake(&mut self, connection: ConnectionId, kind: DialFailure) {
        if let Some((_, Handshake::Dialing(address))) = self.handshakes.remove(&connection) {
            let cause = if kind == DialFailure::Rejected { "connection refused" } else { "timed out" };
            self.events.push_back(Event::DialFailed { address, kind, cause: cause.to_owned() });
        }
    }

    fn start_handshake(&mut self, now_ns: u64, handshake: Handshake) -> ConnectionId {
        self.last_connection.0 += 1;
        self.handshakes.insert(self.last_connection, (now_ns, handshake));
        self.last_connection
    }
}
