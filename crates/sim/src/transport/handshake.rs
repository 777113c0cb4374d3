//! Dialing and accepting. The dialer is connected after two round trips, and the acceptor half a trip later.

use std::net::SocketAddr;

use cistern_protocol::{ConnectionId, DialFailure, Event, OpenMethod, PeerKey};

use super::endpoint::Endpoint;
use super::packet::{Body, Socket};
use super::tcp::Sender;
use super::{Context, Timer, Transport};
use crate::counters::Counter;
use crate::time::SECOND_NS;
use crate::world::NodeIndex;

/// The real transport's limit for the TCP handshake.
const CONNECT_TIMEOUT_NS: u64 = 5 * SECOND_NS;
/// What each side of a TLS handshake sends. It is counted, but takes no link time.
const HANDSHAKE_BYTES: u64 = 600;
const EPHEMERAL_PORT: u16 = 40_000;

pub enum Handshake {
    Dialing { address: SocketAddr, is_introduced: bool },
    Accepting { remote: Socket, is_introduced: bool },
}

impl Transport {
    pub fn dial(&mut self, context: &mut Context, address: SocketAddr) {
        self.send_connect(context, address, Body::Connect, false);
    }

    pub fn open_introduced(&mut self, context: &mut Context, address: SocketAddr, method: OpenMethod) {
        match method {
            OpenMethod::Dial => self.send_connect(context, address, Body::Connect, true),
            OpenMethod::SimultaneousOpen { is_tls_client: true } => {
                self.send_connect(context, address, Body::SimultaneousConnect, true)
            }
            OpenMethod::SimultaneousOpen { is_tls_client: false } => {
                context.counters[Counter::DialCount] += 1;
                if let Some(node) = context.world.find_listener(address) {
                    self.advance_simultaneous_open(context, node, None);
                }
                self.record_socket_count(context);
            }
        }
    }

    /// Records one side's start: that of `client`, or else this node's. Both sides retransmit their SYNs, so the
    /// connection opens if they start within the timeout and their routers allow it.
    pub(super) fn advance_simultaneous_open(
        &mut self,
        context: &mut Context,
        node: NodeIndex,
        client: Option<Socket>,
    ) {
        let profile = &context.world.plans[self.node].profile;
        if !profile.inbound && !profile.can_punch_hole(context.world.get_address(node)) {
            return;
        }
        self.half_opens.retain(|_, (start_ns, _)| context.now_ns < *start_ns + CONNECT_TIMEOUT_NS);
        let previous = self.half_opens.insert(node, (context.now_ns, client));
        if let Some(remote) = previous.and_then(|(_, previous_client)| previous_client.xor(client)) {
            self.half_opens.remove(&node);
            self.accept_connection(context, remote, true);
        }
    }

    fn send_connect(&mut self, context: &mut Context, address: SocketAddr, body: Body, is_introduced: bool) {
        context.counters[Counter::DialCount] += 1;
        let connection = self.start_handshake(context.now_ns, Handshake::Dialing { address, is_introduced });
        self.record_socket_count(context);
        let target = context.world.find_listener(address);
        let (delay_ns, kind) = match target {
            Some(node) => {
                self.send_packet(context, connection, Socket { node, connection }, body);
                (CONNECT_TIMEOUT_NS, DialFailure::ConnectTimeout)
            }
            None => (2 * context.world.get_latency_ns(self.node, self.node), DialFailure::Rejected),
        };
        self.timers.push(context.now_ns + delay_ns, Timer::FailHandshake(connection, kind));
    }

    fn record_socket_count(&mut self, context: &mut Context) {
        (self.outbound_sockets)
            .retain(|socket| self.handshakes.contains_key(socket) || self.endpoints.contains_key(socket));
        let half_opens = (self.half_opens.values())
            .filter(|(start_ns, client)| client.is_none() && context.now_ns < start_ns + CONNECT_TIMEOUT_NS);
        let peak_count = &mut context.counters[Counter::PeakSocketCount];
        *peak_count = (*peak_count).max((self.outbound_sockets.len() + half_opens.count()) as u64);
    }

    pub(super) fn handle_connect(&mut self, context: &mut Context, remote: Socket) {
        // A router drops the packet without a reply.
        if context.world.plans[self.node].profile.inbound {
            self.accept_connection(context, remote, false);
        }
    }

    fn accept_connection(&mut self, context: &mut Context, remote: Socket, is_introduced: bool) {
        let Some(key) = self.key else {
            return self.send_packet(context, ConnectionId(0), remote, Body::Reset);
        };
        let connection = self.start_handshake(context.now_ns, Handshake::Accepting { remote, is_introduced });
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
        let (Handshake::Accepting { is_introduced, .. } | Handshake::Dialing { is_introduced, .. }) =
            handshake;
        let (address, is_outbound) = match handshake {
            Handshake::Accepting { .. } if is_introduced => (context.world.get_address(remote.node), false),
            Handshake::Accepting { .. } => {
                ((context.world.get_address(remote.node).ip(), EPHEMERAL_PORT).into(), false)
            }
            Handshake::Dialing { address, .. } => {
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
        self.events.push_back(match is_introduced {
            true => Event::IntroducedOpened { connection, key, address },
            false => Event::Connected { connection, key, address, is_outbound },
        });
    }

    pub(super) fn fail_handshake(&mut self, connection: ConnectionId, kind: DialFailure) {
        if let Some((_, Handshake::Dialing { address, is_introduced: false })) =
            self.handshakes.remove(&connection)
        {
            let cause = if kind == DialFailure::Rejected { "connection refused" } else { "timed out" };
            self.events.push_back(Event::DialFailed { address, kind, cause: cause.to_owned() });
        }
    }

    fn start_handshake(&mut self, now_ns: u64, handshake: Handshake) -> ConnectionId {
        self.last_connection.0 += 1;
        if !matches!(handshake, Handshake::Accepting { is_introduced: false, .. }) {
            self.outbound_sockets.push(self.last_connection);
        }
        self.handshakes.insert(self.last_connection, (now_ns, handshake));
        self.last_connection
    }
}
