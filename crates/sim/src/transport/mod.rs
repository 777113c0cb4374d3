//! A node's connections. A segment crosses the sender's uplink, the latency and the receiver's downlink.
//!
//! Each link belongs to one node and congestion control is by ACKs, so nodes share no state and run in parallel.

mod endpoint;
mod handshake;
mod link;
mod packet;
mod receive;
mod send;
mod tcp;

use std::collections::VecDeque;
use std::sync::Arc;

use cistern_protocol::{ConnectionId, DialFailure, Event, PeerKey};
use cistern_scenario::liar::Liar;
use cistern_scenario::profile::get_bytes_per_s;
use rustc_hash::FxHashMap;

use self::endpoint::Endpoint;
use self::handshake::Handshake;
use self::link::{DEFAULT_QUEUE_MS, Link};
pub use self::packet::Packet;
use self::packet::{Body, Socket};
use self::send::OutboundMessage;
use crate::counters::{Counter, Counters};
use crate::time::{NEVER_NS, STEP_NS, TimerQueue, convert_to_ns, round_down_ns};
use crate::traffic::TrafficBytes;
use crate::world::{NodeIndex, World};

/// A packet's rank has the sender's index above this many bits of sequence number.
const SEQUENCE_BITS: u32 = 48;

/// What a node's components use while they handle one batch.
pub struct Context<'a> {
    pub world: &'a World,
    pub now_ns: u64,
    pub counters: &'a mut Counters,
}

enum Timer {
    /// Sends the connection's next segment.
    Transmit(ConnectionId),
    /// Tells the protocol how much of a payload has arrived.
    ReportProgress(ConnectionId),
    /// Fails a handshake that is not complete, with this cause.
    FailHandshake(ConnectionId, DialFailure),
    /// Ends the pause after a part of a dripped payload.
    ResumeDrip(ConnectionId),
    /// Queues messages that a liar delayed.
    QueueMessages(ConnectionId, Vec<OutboundMessage>),
}

/// It outlives the node's processes, as the kernel does.
pub struct Transport {
    node: NodeIndex,
    tick_ns: u64,
    /// `None` while no process listens.
    key: Option<PeerKey>,
    pub liar: Option<Arc<Liar>>,
    last_connection: ConnectionId,
    packet_count: u64,
    /// Each handshake with the time of its start.
    handshakes: FxHashMap<ConnectionId, (u64, Handshake)>,
    /// The simultaneous opens in which this node is the TLS server and only one side has started: the start time, and
    /// the client's socket if that side is the client.
    half_opens: FxHashMap<NodeIndex, (u64, Option<Socket>)>,
    /// The sockets that this node has opened itself. Closed ones are removed at the next dial.
    outbound_sockets: Vec<ConnectionId>,
    endpoints: FxHashMap<ConnectionId, Box<Endpoint>>,
    /// Connections that the process has closed, and whose last bytes are not acknowledged.
    closing_endpoints: FxHashMap<ConnectionId, Box<Endpoint>>,
    /// Each packet with its receiver.
    uplink: Link<(NodeIndex, Packet)>,
    downlink: Link<Packet>,
    timers: TimerQueue<Timer>,
    /// The packets that a partition or a pause holds back. They arrive afterwards, as retransmissions would.
    held_packets: Vec<Packet>,
    pub events: VecDeque<Event>,
    /// The messages and parts of payloads that have arrived, by the index of the sender's group.
    pub received_bytes: Vec<TrafficBytes>,
}

impl Transport {
    pub fn new(world: &World, node: NodeIndex) -> Self {
        let profile = &world.plans[node].profile;
        let is_liar = !profile.behaviors.is_empty();
        // The packets of one tick arrive together, and that alone must not fill the buffer.
        let queue_ms = world.plans[node].group.queue_ms.unwrap_or(DEFAULT_QUEUE_MS);
        let max_queue_delay_ns = convert_to_ns(queue_ms / 1000.0).max(world.tick_ns);
        // A fair queue holds one segment of each connection, and drops none.
        let max_uplink_delay_ns = if world.options.fair_queueing { NEVER_NS } else { max_queue_delay_ns };
        Self {
            node,
            tick_ns: world.tick_ns,
            key: None,
            liar: is_liar.then(|| Liar::new(profile, world.environment.clone())),
            last_connection: ConnectionId(0),
            packet_count: 0,
            handshakes: FxHashMap::default(),
            half_opens: FxHashMap::default(),
            outbound_sockets: Vec::new(),
            endpoints: FxHashMap::default(),
            closing_endpoints: FxHashMap::default(),
            uplink: Link::new(get_bytes_per_s(profile.uplink_mbit), max_uplink_delay_ns),
            downlink: Link::new(get_bytes_per_s(profile.downlink_mbit), max_queue_delay_ns),
            timers: TimerQueue::default(),
            held_packets: Vec::new(),
            events: VecDeque::new(),
            received_bytes: vec![TrafficBytes::default(); world.group_count],
        }
    }

    pub fn start_listening(&mut self, key: PeerKey) {
        self.key = Some(key);
    }

    /// Resets every connection, as the end of a process does.
    pub fn reset_connections(&mut self, context: &mut Context) {
        let endpoints = self
            .endpoints
            .drain()
            .chain(self.closing_endpoints.drain())
            .map(|(connection, endpoint)| (connection, endpoint.remote));
        let accepted = self.handshakes.drain().filter_map(|(connection, (_, handshake))| match handshake {
            Handshake::Accepting { remote, .. } => Some((connection, remote)),
            Handshake::Dialing { .. } => None,
        });
        let mut connections: Vec<_> = endpoints.chain(accepted).collect();
        connections.sort_by_key(|(connection, _)| *connection);
        for (connection, remote) in connections {
            self.send_packet(context, connection, remote, Body::Reset);
        }
        (self.key, self.timers, self.events, self.half_opens) = Default::default();
        self.post_packets(context);
        while let Some((_, packet)) = self.downlink.pop_packet(u64::MAX) {
            self.receive_packet(context, packet);
        }
    }

    /// Applies the current throttle, and takes the held packets that may arrive now.
    pub fn apply_faults(&mut self, context: &mut Context, is_paused: bool) {
        let profile = &context.world.plans[self.node].profile;
        let throttle_mbit = context.world.faults.throttles_mbit.get(&profile.address.ip()).copied();
        let get_rate = |rate_mbit| get_bytes_per_s(rate_mbit).min(get_bytes_per_s(throttle_mbit));
        self.uplink.set_rate(context.now_ns, get_rate(profile.uplink_mbit));
        self.downlink.set_rate(context.now_ns, get_rate(profile.downlink_mbit));
        for packet in std::mem::take(&mut self.held_packets) {
            self.handle_packet(context, packet, is_paused);
        }
    }

    pub fn handle_packet(&mut self, context: &mut Context, mut packet: Packet, is_paused: bool) {
        let (own_ip, sender_ip) =
            (context.world.get_address(self.node).ip(), context.world.get_address(packet.sender.node).ip());
        if is_paused || context.world.faults.is_blocked(own_ip, sender_ip) {
            if let Body::Segment(segment) | Body::Ack(segment) = &mut packet.body {
                segment.was_held = true;
            }
            return self.held_packets.push(packet);
        }
        // A node without a process has no timers, and only refuses.
        if self.key.is_none() {
            return self.receive_packet(context, packet);
        }
        if let Body::Segment(segment) = &mut packet.body {
            self.downlink.admit_segment(context.now_ns, segment);
        }
        self.downlink.push_packet(context.now_ns, packet);
    }

    fn receive_packet(&mut self, context: &mut Context, packet: Packet) {
        let Packet { sender, connection, body } = packet;
        match body {
            Body::Connect => self.handle_connect(context, sender),
            Body::SimultaneousConnect => self.advance_simultaneous_open(context, sender.node, Some(sender)),
            Body::Accept(key) | Body::Finish(key) => self.finish_handshake(context, connection, sender, key),
            Body::Reset => {
                self.fail_handshake(connection, DialFailure::Rejected);
                self.remove_endpoint(context, connection);
                self.closing_endpoints.remove(&connection);
            }
            Body::Segment(segment) => self.receive_segment(context, connection, sender, segment),
            Body::Ack(segment) => self.handle_ack(context, connection, segment),
        }
    }

    /// Runs the timers and the links up to the present.
    pub fn advance_links(&mut self, context: &mut Context) {
        self.post_packets(context);
        while let Some((_, packet)) = self.downlink.pop_packet(context.now_ns + self.tick_ns) {
            self.receive_packet(context, packet);
        }
        while let Some(timer) = self.timers.pop_due(context.now_ns) {
            match timer {
                Timer::Transmit(connection) => self.transmit_segment(context, connection),
                Timer::ReportProgress(connection) => self.report_progress(connection),
                Timer::FailHandshake(connection, kind) => self.fail_handshake(connection, kind),
                Timer::ResumeDrip(connection) => self.resume_drip(context, connection),
                Timer::QueueMessages(connection, messages) => {
                    self.queue_messages(context, connection, messages)
                }
            }
        }
    }

    pub fn get_due_ns(&self) -> u64 {
        let downlink_ns = round_down_ns(self.downlink.get_due_ns(), self.tick_ns);
        self.timers.get_due_ns().min(downlink_ns).min(round_down_ns(self.uplink.get_due_ns(), STEP_NS))
    }

    /// Returns how long a packet of another flow would wait in the uplink and in the downlink.
    pub fn get_queue_delays_ns(&self, now_ns: u64) -> [u64; 2] {
        [self.uplink.get_queue_delay_ns(now_ns), self.downlink.get_queue_delay_ns(now_ns)]
    }

    /// Lists the other end of each connection, in no particular order.
    pub fn list_peers(&self) -> impl ExactSizeIterator<Item = NodeIndex> {
        self.endpoints.values().map(|endpoint| endpoint.remote.node)
    }

    /// Returns the number of requests that have no complete response yet.
    pub fn count_outstanding_requests(&self) -> usize {
        self.endpoints.values().map(|endpoint| endpoint.expected.len()).sum()
    }

    fn send_packet(&mut self, context: &Context, connection: ConnectionId, remote: Socket, body: Body) {
        let packet =
            Packet { sender: Socket { node: self.node, connection }, connection: remote.connection, body };
        let is_bulk = matches!(&packet.body, Body::Segment(segment) if segment.is_bulk());
        if context.world.options.fair_queueing && !is_bulk {
            return self.post_packet(context, context.now_ns, remote.node, packet);
        }
        self.uplink.push_packet(context.now_ns, (remote.node, packet));
        self.post_packets(context);
    }

    /// Posts the packets that leave the uplink in this step, within which no event changes its rate. That saves a timer
    /// for each. A node without a process has no timers, and so posts all.
    fn post_packets(&mut self, context: &Context) {
        let end_ns =
            if self.key.is_some() { (context.now_ns + 1).next_multiple_of(STEP_NS) } else { u64::MAX };
        while let Some((time_ns, (receiver, packet))) = self.uplink.pop_packet(end_ns) {
            self.post_packet(context, time_ns, receiver, packet);
        }
    }

    /// Posts a packet that leaves the uplink at `time_ns`.
    fn post_packet(&mut self, context: &Context, time_ns: u64, receiver: NodeIndex, packet: Packet) {
        let latency_count =
            if matches!(packet.body, Body::Connect | Body::SimultaneousConnect) { 3 } else { 1 };
        let arrival_ns = round_down_ns(time_ns, self.tick_ns).max(context.now_ns)
            + latency_count * context.world.get_latency_ns(self.node, receiver);
        self.packet_count += 1;
        let rank = (self.node as u64) << SEQUENCE_BITS | self.packet_count;
        context.world.post_packet(receiver, arrival_ns, rank, packet);
    }

    fn remove_endpoint(&mut self, context: &mut Context, connection: ConnectionId) -> Option<Box<Endpoint>> {
        let endpoint = self.endpoints.remove(&connection)?;
        context.counters[Counter::DisconnectCount] += 1;
        self.events.push_back(Event::Disconnected(connection));
        Some(endpoint)
    }
}
