//! A virtual-time network of [`Peering`] instances with one round-trip time.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use crate::peers::{PeerChange, PeerInfo, Peering, PeeringConfig, SeedResolution};
use crate::wire::event::{Action, Actions, DialFailure, OpenMethod};
use crate::wire::ids::{ConnectionId, Now};
use crate::wire::job::Job;
use crate::wire::message::{Control, Message};
use crate::wire::peering_message::PeeringMessage;

pub(super) const RTT: Duration = Duration::from_millis(50);
const DIAL_TIMEOUT: Duration = Duration::from_secs(10);

type Rewrite = Box<dyn FnMut(&mut PeeringMessage)>;

pub(super) struct Node {
    pub peering: Peering,
    pub address: SocketAddr,
    /// The local address behind a NAT, which peers do not observe.
    pub internal_address: Option<SocketAddr>,
    pub seeds: Vec<SocketAddr>,
    pub peers: BTreeMap<ConnectionId, PeerInfo>,
    /// Packets between different partitions are lost without notice.
    pub partition: usize,
    pub accepts_inbound: bool,
    /// Whether the listener gets a simultaneous open that the node has not started too, as behind a full-cone NAT.
    pub accepts_early_opens: bool,
    /// Changes each message that the node sends.
    pub rewrite: Option<Rewrite>,
    pub saved_book: Vec<u8>,
    pub dialed: Vec<SocketAddr>,
    /// The time and address of each `Action::OpenIntroduced`.
    pub attempts: Vec<(Duration, SocketAddr)>,
    pub received_bytes: usize,
    is_running: bool,
    wake_at: Duration,
}

enum Packet {
    Wake,
    DialArrives(SocketAddr),
    DialFails(SocketAddr),
    Opens { id: ConnectionId, remote: usize, is_outbound: bool },
    IntroducedOpens { id: ConnectionId, remote: usize },
    Message(ConnectionId, PeeringMessage),
    Closes(ConnectionId),
}

#[derive(Default)]
pub(super) struct Network {
    /// Changes the random sequence of each node that is added later.
    pub random_seed: u8,
    pub nodes: Vec<Node>,
    pub time: Duration,
    listeners: BTreeMap<SocketAddr, usize>,
    /// The two nodes of each connection, indexed by its id.
    endpoints: Vec<[usize; 2]>,
    queue: BTreeMap<(Duration, u64), (usize, Packet)>,
    packet_count: u64,
}

/// A public address in a subnet of its own. No packet leaves the process.
pub(super) fn create_address(index: usize) -> SocketAddr {
    SocketAddr::from(([0x2001, 0xdb8, index as u16, 0, 0, 0, 0, 1], 7000))
}

pub(super) fn create_secret(index: usize) -> [u8; 32] {
    let mut secret = [1; 32];
    secret[..8].copy_from_slice(&(index as u64).to_le_bytes());
    secret
}

impl Network {
    pub(super) fn get_now(&self) -> Now {
        Now { monotonic: self.time, unix_ms: 1_000_000 + self.time.as_millis() as u64 }
    }

    /// Adds a node with default settings whose seeds are the nodes with `seed_indices`.
    pub(super) fn add_node(&mut self, seed_indices: &[usize]) -> usize {
        let seeds = seed_indices.iter().map(|index| create_address(*index)).collect();
        self.add_custom_node(create_address(self.nodes.len()), seeds, &[], |_| {})
    }

    /// The node's slice is its index.
    pub(super) fn add_custom_node(
        &mut self,
        address: SocketAddr,
        seeds: Vec<SocketAddr>,
        saved_book: &[u8],
        configure: impl FnOnce(&mut PeeringConfig),
    ) -> usize {
        let index = self.nodes.len();
        let genesis_values = vec![("network".to_owned(), "test".to_owned())];
        let mut config = PeeringConfig::new(create_secret(index), genesis_values, Some(address));
        configure(&mut config);
        let random_seed = create_secret(index).map(|byte| byte ^ self.random_seed);
        self.nodes.push(Node {
            peering: Peering::new(self.get_now(), config, index as u32, saved_book, random_seed),
            address,
            seeds,
            peers: BTreeMap::new(),
            partition: 0,
            accepts_inbound: true,
            accepts_early_opens: false,
            internal_address: None,
            rewrite: None,
            saved_book: Vec::new(),
            dialed: Vec::new(),
            attempts: Vec::new(),
            received_bytes: 0,
            is_running: true,
            wake_at: self.time,
        });
        self.listeners.insert(address, index);
        self.schedule(Duration::ZERO, index, Packet::Wake);
        index
    }

    /// Stops a node without closing its connections.
    pub(super) fn stop_node(&mut self, index: usize) {
        self.nodes[index].is_running = false;
        self.listeners.remove(&self.nodes[index].address);
    }

    /// Calls a method of a node's `Peering`, and executes the actions.
    pub(super) fn call_node(&mut self, index: usize, call: impl FnOnce(&mut Peering, Now, &mut Actions)) {
        let (now, mut actions) = (self.get_now(), Actions::default());
        call(&mut self.nodes[index].peering, now, &mut actions);
        self.nodes[index].peering.poll(now, &mut actions);
        while let Some(action) = actions.pop() {
            self.execute_action(index, action);
        }
        let node = &mut self.nodes[index];
        while let Some(change) = node.peering.poll_change() {
            match change {
                PeerChange::Joined(id, info) => assert!(node.peers.insert(id, info).is_none()),
                PeerChange::Left(id) => assert!(node.peers.remove(&id).is_some()),
            }
        }
        let wake_at = node.peering.get_next_timeout().max(self.time + Duration::from_millis(1));
        if wake_at < node.wake_at || node.wake_at <= self.time {
            node.wake_at = wake_at;
            self.schedule(wake_at - self.time, index, Packet::Wake);
        }
    }

    pub(super) fn run_for_s(&mut self, duration_s: u64) {
        self.run_until(Duration::from_secs(duration_s), |_| false);
        let book = &self.nodes[self.nodes.len() - 1].peering.book;
        assert_eq!(*book.get_tally(), book.compute_tally());
    }

    /// Returns the virtual time that passed until `is_done` held, or `None` at the timeout.
    pub(super) fn run_until(
        &mut self,
        timeout: Duration,
        is_done: impl Fn(&Self) -> bool,
    ) -> Option<Duration> {
        let started_at = self.time;
        while self.time < started_at + timeout {
            let step_end = self.time + RTT / 2;
            while let Some(entry) = self.queue.first_entry().filter(|entry| entry.key().0 <= step_end) {
                self.time = entry.key().0;
                let (index, packet) = entry.remove();
                self.deliver_packet(index, packet);
            }
            self.time = step_end;
            if is_done(self) {
                return Some(self.time - started_at);
            }
        }
        None
    }

    fn schedule(&mut self, delay: Duration, index: usize, packet: Packet) {
        self.packet_count += 1;
        self.queue.insert((self.time + delay, self.packet_count), (index, packet));
    }

    fn send_packet(&mut self, sender: usize, id: ConnectionId, packet: Packet, byte_count: usize) {
        let [dialer, listener] = self.endpoints[id.0 as usize];
        let receiver = if sender == dialer { listener } else { dialer };
        if self.nodes[sender].partition == self.nodes[receiver].partition {
            self.nodes[receiver].received_bytes += byte_count;
            self.schedule(RTT / 2, receiver, packet);
        }
    }

    fn execute_action(&mut self, index: usize, action: Action) {
        let node = &mut self.nodes[index];
        match action {
            Action::ResolveSeeds => node.peering.handle_seeds(SeedResolution {
                source_ips: vec![node.internal_address.unwrap_or(node.address).ip()],
                ..node.seeds.clone().into()
            }),
            Action::Run(Job::SaveAddressBook(bytes)) => node.saved_book = bytes,
            Action::Dial(address) => {
                node.dialed.push(address);
                self.schedule(RTT, index, Packet::DialArrives(address));
            }
            Action::OpenIntroduced { address, method } => self.open_introduced(index, address, method),
            Action::Disconnect(id) => self.send_packet(index, id, Packet::Closes(id), 0),
            Action::Send { connection, message: Message::Control(Control::Peering(mut message)) } => {
                node.rewrite.iter_mut().for_each(|rewrite| rewrite(&mut message));
                let byte_count = postcard::to_vec(&message).unwrap().len();
                assert!(byte_count <= crate::peers::MAX_PEERING_MESSAGE_BYTES);
                self.send_packet(index, connection, Packet::Message(connection, message), byte_count);
            }
            other => panic!("unexpected action {other:?}"),
        }
    }

    fn open_introduced(&mut self, index: usize, address: SocketAddr, method: OpenMethod) {
        self.nodes[index].attempts.push((self.time, address));
        let Some(&remote) = self.listeners.get(&address) else { return };
        let id = ConnectionId(self.endpoints.len() as u64);
        let is_mutual = self.nodes[remote].attempts.contains(&(self.time, self.nodes[index].address));
        let remote_packet = match method {
            OpenMethod::Dial if self.nodes[remote].accepts_inbound => {
                Packet::Opens { id, remote: index, is_outbound: false }
            }
            OpenMethod::SimultaneousOpen { .. } if is_mutual => Packet::IntroducedOpens { id, remote: index },
            OpenMethod::SimultaneousOpen { .. } if self.nodes[remote].accepts_early_opens => {
                Packet::Opens { id, remote: index, is_outbound: false }
            }
            _ => return,
        };
        self.endpoints.push([index, remote]);
        self.schedule(RTT * 2, index, Packet::IntroducedOpens { id, remote });
        self.schedule(RTT * 2, remote, remote_packet);
    }

    fn deliver_packet(&mut self, index: usize, packet: Packet) {
        if !self.nodes[index].is_running {
            return;
        }
        match packet {
            Packet::Wake if self.time < self.nodes[index].wake_at => {}
            Packet::Wake => self.call_node(index, |_, _, _| {}),
            Packet::DialArrives(address) => {
                let partition = self.nodes[index].partition;
                let is_reachable = |node: &Node| node.partition == partition && node.accepts_inbound;
                match self.listeners.get(&address).copied() {
                    // TCP and TLS take one round trip each, and the listener finishes half of one later.
                    Some(remote) if is_reachable(&self.nodes[remote]) => {
                        let id = ConnectionId(self.endpoints.len() as u64);
                        self.endpoints.push([index, remote]);
                        self.schedule(RTT, index, Packet::Opens { id, remote, is_outbound: true });
                        self.schedule(
                            RTT * 3 / 2,
                            remote,
                            Packet::Opens { id, remote: index, is_outbound: false },
                        );
                    }
                    Some(_) => self.schedule(DIAL_TIMEOUT, index, Packet::DialFails(address)),
                    None => self.schedule(Duration::ZERO, index, Packet::DialFails(address)),
                }
            }
            Packet::DialFails(address) => {
                self.call_node(index, |peering, now, _| {
                    peering.handle_dial_failed(now, address, DialFailure::Rejected, "refused".to_owned())
                });
            }
            Packet::Opens { id, remote, is_outbound } => {
                let (key, mut address) = (self.nodes[remote].peering.key, self.nodes[remote].address);
                address.set_port(if is_outbound { address.port() } else { 50_000 });
                self.call_node(index, |peering, now, actions| {
                    peering.handle_connected(now, id, key, address, is_outbound, actions);
                });
            }
            Packet::IntroducedOpens { id, remote } => {
                let (key, address) = (self.nodes[remote].peering.key, self.nodes[remote].address);
                self.call_node(index, |peering, now, actions| {
                    peering.handle_introduced_opened(now, id, key, address, actions)
                });
            }
            Packet::Message(id, message) => {
                self.call_node(index, |peering, now, actions| {
                    peering.handle_message(now, id, message, actions)
                });
            }
            Packet::Closes(id) => {
                self.call_node(index, |peering, now, _| peering.handle_disconnected(now, id))
            }
        }
    }
}
