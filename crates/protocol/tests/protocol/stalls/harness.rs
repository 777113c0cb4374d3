//! A node with honest outbound peers, and inbound liars that can reconnect under new keys.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use cistern_protocol::peers::PeeringMessage;
use cistern_protocol::*;

use crate::common::*;

/// Connections from this id on belong to liars.
const FIRST_LIAR_ID: u64 = 1000;
const TICK: Duration = Duration::from_millis(10);
pub const HONEST_ROUND_TRIP: Duration = Duration::from_millis(200);
const DRIP_INTERVAL: Duration = Duration::from_millis(400);

pub fn is_liar(connection: ConnectionId) -> bool {
    connection.0 >= FIRST_LIAR_ID
}

pub struct Network {
    pub node: Protocol,
    pub elapsed: Duration,
    /// The open connections.
    pub connections: BTreeSet<ConnectionId>,
    /// By their time, and then in the order of insertion.
    events: BTreeMap<Duration, Vec<Event>>,
    /// The received bytes of each response that drips.
    drips: BTreeMap<(ConnectionId, RequestId), u64>,
    next_ids: [u64; 2],
    /// Those of the peers that connect next.
    pub capabilities: u64,
}

impl Network {
    pub fn new(config: Config, stored: StoredState) -> Self {
        let node = Protocol::new(get_clocks(Duration::ZERO), config, stored);
        let (elapsed, connections, events, drips) = Default::default();
        Self {
            node,
            elapsed,
            connections,
            events,
            drips,
            next_ids: [1, FIRST_LIAR_ID],
            capabilities: peers::TEMPORARY_PEERS_CAPABILITY,
        }
    }

    /// Each honest peer has its own address, and all liars have the same.
    pub fn connect_peer(&mut self, is_liar: bool, announcement: Announcement) -> ConnectionId {
        self.open_connection(is_liar, !is_liar, announcement)
    }

    pub(super) fn open_connection(
        &mut self,
        is_liar: bool,
        is_outbound: bool,
        announcement: Announcement,
    ) -> ConnectionId {
        let id = self.next_ids[usize::from(is_liar)];
        self.next_ids[usize::from(is_liar)] += 1;
        let (connection, mut key) = (ConnectionId(id), PeerKey([7; 32]));
        key.0[..8].copy_from_slice(&id.to_le_bytes());
        let address = SocketAddr::from(([127, 1, if is_liar { 0 } else { id as u8 }, 1], 1000 + id as u16));
        let mut events = list_handshake_events(false);
        set_capabilities(&mut events, self.capabilities);
        let Some(Event::Received { message, .. }) = events.pop() else {
            panic!("the handshake ends with a message")
        };
        self.schedule_event(Duration::ZERO, Event::Connected { connection, key, address, is_outbound });
        let delay = if is_liar { Duration::ZERO } else { HONEST_ROUND_TRIP };
        self.schedule_event(delay, Event::Received { connection, message });
        let announcement = Box::new(Announcement { clock_unix_ms: 1, ..announcement });
        self.send_control(delay, connection, Control::Announce(announcement));
        self.connections.insert(connection);
        connection
    }

    pub fn close_connection(&mut self, connection: ConnectionId) {
        if self.connections.remove(&connection) {
            self.drips.retain(|(other, _), _| *other != connection);
            self.schedule_event(Duration::ZERO, Event::Disconnected(connection));
        }
    }

    pub fn schedule_event(&mut self, delay: Duration, event: Event) {
        self.events.entry(self.elapsed + delay).or_default().push(event);
    }

    pub fn send_outcome(&mut self, outcome: Outcome) {
        self.schedule_event(Duration::ZERO, Event::Outcome(outcome));
    }

    pub fn send_control(&mut self, delay: Duration, connection: ConnectionId, control: Control) {
        self.schedule_event(delay, Event::Received { connection, message: Message::Control(control) });
    }

    /// A liar answers at once, and an honest peer after its round trip.
    pub fn send_data(&mut self, connection: ConnectionId, id: RequestId, payload: Vec<u8>) {
        let delay = if is_liar(connection) { Duration::ZERO } else { HONEST_ROUND_TRIP };
        let message = Message::Data { id, payload: payload.into() };
        self.schedule_event(delay, Event::Received { connection, message });
    }

    /// Sends `prompt_bytes` at once, and then one byte in each `DRIP_INTERVAL`.
    pub fn drip_response(&mut self, connection: ConnectionId, id: RequestId, prompt_bytes: u64) {
        self.schedule_event(
            Duration::ZERO,
            Event::DataProgress { connection, id, received_bytes: prompt_bytes },
        );
        self.drips.insert((connection, id), prompt_bytes);
    }

    /// Runs for `duration_s`, and passes `handle_action` all actions except those that keep connections open.
    pub fn run_for(&mut self, duration_s: f64, mut handle_action: impl FnMut(&mut Self, Action)) {
        let end = self.elapsed + Duration::from_secs_f64(duration_s);
        while self.elapsed < end {
            self.elapsed += TICK;
            let now = get_clocks(self.elapsed);
            if self.elapsed.as_millis().is_multiple_of(DRIP_INTERVAL.as_millis()) {
                for (&(connection, id), received_bytes) in &mut self.drips {
                    *received_bytes += 1;
                    let received_bytes = *received_bytes;
                    self.node.handle_event(now, Event::DataProgress { connection, id, received_bytes });
                }
            }
            while let Some(entry) = self.events.first_entry().filter(|entry| *entry.key() <= self.elapsed) {
                entry.remove().into_iter().for_each(|event| self.node.handle_event(now, event));
            }
            while let Some(action) = self.node.poll_action(now) {
                match action {
                    Action::Disconnect(connection) => self.close_connection(connection),
                    Action::Send {
                        connection,
                        message: Message::Control(Control::Peering(PeeringMessage::Ping)),
                    } => self.send_control(TICK, connection, Control::Peering(PeeringMessage::Pong)),
                    action => handle_action(self, action),
                }
            }
        }
    }

    pub fn get_unavailable_height(&self) -> Option<u64> {
        self.node.get_status(get_clocks(self.elapsed)).unavailable_height
    }
}
