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
use crate::time::{NEVER_NS, TimerQueue, convert_to_ns};
use crate::world::{NodeIndex, World};

/// A packet's rank has the sender's index above this many bits of sequence number.
const SEQUENCE_BITS: u32 = 48;

/// What a node's components use while they handle one batch.
pub struct Context<'a> {
    pub world: &'a World,
    pub now_ns: u64,
    pub counters: &'a mut Counters,
}

impl Context<'_> {
    fn round_down_to_tick(&self, time_ns: u64) -> u64 {
        time_ns - time_ns % self.world.tick_ns
    }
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
    /// `None` while no process listens.
    key: Option<PeerKey>,
    pub liar: Option<Arc<Liar>>,
    last_connection: ConnectionId,
    packet_count: u64,
    /// Each handshake with the time of its start.
    handshakes: FxHashMap<ConnectionId, (u64, Handshake)>,
    endpoints: FxHashMap<ConnectionId, Box<Endpoint>>,
    /// Connections that the process has closed, and whose last bytes are not acknowledged.
    closing_endpoints: FxHashMap<ConnectionId, Box<Endpoint>>,
    uplink: Link,
    downlink: Link,
    /// The packets in the downlink's queue, each with the time at which it leaves.
    downlink_packets: VecDeque<(u64, Packet)>,
    timers: TimerQueue<Timer>,
    /// The packets that a partition or a pause holds back. They arrive afterwards, as retransmissions would.
    held_packets: Vec<Packet>,
    pub events: VecDeque<Event>,
}

impl Transport {
    pub fn new(world: &World, node: NodeIndex) -> Self {
        let profile = &world.plans[node].profile;
        let is_liar = !profile.behaviors.is_empty();
        // The packets of one tick arrive together, and that alone must not fill the buffer.
        let queue_ms = world.plans[node].group.queue_ms.unwrap_or(DEFAULT_QUEUE_MS);
        let max_queue_delay_ns = convert_to_ns(queue_ms / 1000.0).max(world.tick_ns);
        Self {
            node,
            key: None,
            liar: is_liar.then(|| Liar::new(profile, world.environment.clone())),
            last_connection: ConnectionId(0),
            packet_count: 0,
            handshakes: FxHashMap::default(),
            endpoints: FxHashMap::default(),
            closing_endpoints: FxHashMap::default(),
            uplink: Link::new(get_bytes_per_s(profile.uplink_mbit), max_queue_delay_ns),
            downlink: Link::new(get_bytes_per_s(profile.downlink_mbit), max_queue_delay_ns),
            downlink_packets: VecDeque::new(),
            timers: TimerQueue::default(),
            held_packets: Vec::new(),
            events: VecDeque::new(),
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
            Handshake::Accepting(remote) => Some((connection, remote)),
            Handshake::Dialing(_) => None,
        });
        let mut connections: Vec<_> = endpoints.chain(accepted).collect();
        connections.sort_by_key(|(connection, _)| *connection);
        for (connection, remote) in connections {
            self.send_packet(context, connection, remote, Body::Reset);
        }
        (self.key, self.timers, self.events) = Default::default();
        for (_, packet) in std::mem::take(&mut self.downlink_packets) {
            self.receive_packet(context, packet);
        }
    }

    /// Applies the current throttle, and takes the held packets that may arrive now.
    pub fn apply_faults(&mut self, context: &mut Context, is_paused: bool) {
        let profile = &context.world.plans[self.node].profile;
        let throttle_mbit = context.world.faults.throttles_mbit.get(&profile.address.ip()).copied();
        self.uplink.bytes_per_s = get_bytes_per_s(profile.uplink_mbit).min(get_bytes_per_s(throttle_mbit));
        self.downlink.bytes_per_s =
            get_bytes_per_s(profile.downlink_mbit).min(get_bytes_per_s(throttle_mbit));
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
            self.downlink.enqueue_segment(context.now_ns, segment);
        }
        let delay_ns = context.round_down_to_tick(self.downlink.get_queue_delay_ns(context.now_ns));
        self.downlink_packets.push_back((context.now_ns + delay_ns, packet));
    }

    fn receive_packet(&mut self, context: &mut Context, packet: Packet) {
        let Packet { sender, connection, body } = packet;
        match body {
            Body::Connect => self.handle_connect(context, sender),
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
        while let Some((_, packet)) =
            self.downlink_packets.pop_front_if(|(due_ns, _)| *due_ns <= context.now_ns)
        {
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
        self.timers.get_due_ns().min(self.downlink_packets.front().map_or(NEVER_NS, |(due_ns, _)| *due_ns))
    }

    /// Returns how long a packet of another flow would wait in the uplink and in the downlink.
    pub fn get_queue_delays_ns(&self, now_ns: u64) -> [u64; 2] {
        [&self.uplink, &self.downlink].map(|link| link.get_queue_delay_ns(now_ns))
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
        let latency_count = if matches!(body, Body::Connect) { 3 } else { 1 };
        let queue_delay_ns = context.round_down_to_tick(self.uplink.get_queue_delay_ns(context.now_ns));
        let arrival_ns = context.now_ns
            + queue_delay_ns
            + latency_count * context.world.get_latency_ns(self.node, remote.node);
        self.packet_count += 1;
        let rank = (self.node as u64) << SEQUENCE_BITS | self.packet_count;
        let packet =
            Packet { sender: Socket { node: self.node, connection }, connection: remote.connection, body };
        context.world.post_packet(remote.node, arrival_ns, rank, packet);
    }

    fn remove_endpoint(&mut self, context: &mut Context, connection: ConnectionId) -> Option<Box<Endpoint>> {
        let endpoint = self.endpoints.remove(&connection)?;
        context.counters[Counter::DisconnectCount] += 1;
        self.events.push_back(Event::Disconnected(connection));
        Some(endpoint)
    }
}
