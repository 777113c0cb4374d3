//! Visits each address once: a hello, one query for records, and the node's announcement.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::future::poll_fn;
use std::net::SocketAddr;
use std::time::Duration;

use cistern_code::BufferPool;
use cistern_protocol::peers::{
    Hello, MAX_RECORDS_PER_MESSAGE, PROTOCOL_VERSIONS, PeerRecord, PeeringConfig, PeeringMessage, Query,
    RecordFilter, Scope, TEMPORARY_PEER_FLAG, TEMPORARY_PEERS_CAPABILITY, check_compatibility,
};
use cistern_protocol::{ConnectionId, Control, Event, Message, PeerKey, Subnet};
use rustc_hash::FxHashMap;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

use super::report::{Census, CensusNode};
use crate::config::{NodeConfig, get_release};
use crate::error::NodeError;
use crate::seeds::resolve_seeds;
use crate::transport::{SocketLimits, Transport};

/// The most dials and visits at a time. Most dials end by their timeout of 5 s, so this covers 100 addresses a second.
const MAX_ACTIVE_COUNT: usize = 512;
/// A node that has not answered by then counts with what it has sent.
const VISIT_TIMEOUT: Duration = Duration::from_secs(15);
/// The size of a query while other addresses wait. Whole responses would cost 56 KB for each node.
const BACKLOG_RECORD_COUNT: usize = 32;
/// Further addresses are ignored. It bounds the memory to about 100 MB.
const MAX_ADDRESS_COUNT: usize = 1 << 19;

/// What to crawl.
#[derive(Clone)]
pub struct CensusConfig {
    /// The chain, the seeds, the scopes and the limits. Its data directory is not used.
    pub node: NodeConfig,
    /// The crawl ends after this long, even if addresses remain.
    pub timeout: Duration,
}

/// How far a crawl has come.
#[derive(Clone, Copy, Debug)]
pub struct CensusProgress {
    /// The addresses found so far.
    pub address_count: usize,
    /// Those whose visit has not ended.
    pub remaining_count: usize,
}

struct Visit {
    key: PeerKey,
    address: SocketAddr,
    /// `None` until the hello.
    node: Option<CensusNode>,
    /// The size of the query, until its response.
    requested_count: Option<usize>,
    has_announced: bool,
}

struct Crawler {
    peering: PeeringConfig,
    slice_count: u32,
    transport: Transport,
    scopes: BTreeSet<Scope>,
    addresses: HashSet<SocketAddr>,
    subnet_counts: HashMap<Subnet, usize>,
    queue: VecDeque<SocketAddr>,
    dial_count: usize,
    visits: FxHashMap<ConnectionId, Visit>,
    /// Oldest first. It may name visits that have ended.
    deadlines: VecDeque<(Instant, ConnectionId)>,
    /// The owners of valid records. A visit replaces an entry.
    nodes: HashMap<PeerKey, CensusNode>,
    last_error: Option<String>,
}

/// Crawls the network from the seeds of `config`. It needs a tokio runtime.
pub async fn take_census(
    config: CensusConfig,
    mut report_progress: impl FnMut(CensusProgress),
) -> Result<Census, NodeError> {
    let CensusConfig { node, timeout } = config;
    node.validate()?;
    let deadline = Instant::now() + timeout;
    let (secret_key, limits) = (rand::random(), SocketLimits::acquire());
    let transport = node.bind_transport(secret_key, limits, None, BufferPool::new())?;
    let seeds = resolve_seeds(node.seeds.clone()).await;
    let seed_scopes = seeds.addresses.iter().filter_map(|address| Scope::from_ip(address.ip()));
    let mut crawler = Crawler {
        peering: node.create_peering_config(secret_key, transport.get_listen_address(), limits),
        slice_count: node.genesis.coding.slice_count,
        transport,
        scopes: seed_scopes.chain(node.allowed_scopes.iter().copied()).collect(),
        addresses: seeds.addresses.iter().copied().collect(),
        subnet_counts: HashMap::new(),
        queue: VecDeque::new(),
        dial_count: 0,
        visits: FxHashMap::default(),
        deadlines: VecDeque::new(),
        nodes: HashMap::new(),
        last_error: seeds.unresolved_seeds.first().map(ToString::to_string),
    };
    crawler.queue.extend(&crawler.addresses);
    while crawler.count_remaining() > 0 && Instant::now() < deadline {
        crawler.start_dials(MAX_ACTIVE_COUNT.min(limits.get_max_connection_count()));
        let wake_time = crawler.deadlines.front().map_or(deadline, |&(time, _)| time.min(deadline));
        yield_now().await;
        let events = tokio::select! {
            events = poll_fn(|context| crawler.transport.poll_events(context)) => events,
            () = sleep_until(wake_time) => Vec::new(),
        };
        events.into_iter().for_each(|event| crawler.handle_event(event));
        while let Some((_, connection)) = crawler.deadlines.pop_front_if(|(time, _)| *time <= Instant::now())
        {
            crawler.end_visit(connection);
        }
        report_progress(CensusProgress {
            address_count: crawler.addresses.len(),
            remaining_count: crawler.count_remaining(),
        });
    }
    let unvisited_count = crawler.count_remaining();
    let nodes = crawler.nodes.into_values().collect();
    Ok(Census::new(&node.genesis.coding, nodes, unvisited_count, crawler.last_error))
}

impl Crawler {
    fn count_remaining(&self) -> usize {
        self.queue.len() + self.dial_count + self.visits.len()
    }

    fn start_dials(&mut self, max_active_count: usize) {
        while self.dial_count + self.visits.len() < max_active_count
            && let Some(address) = self.queue.pop_front()
        {
            self.dial_count += 1;
            self.transport.dial(address);
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Connected { connection, is_outbound: false, .. } => self.transport.disconnect(connection),
            Event::Connected { connection, key, address, .. } => {
                self.dial_count -= 1;
                self.start_visit(connection, key, address);
            }
            Event::DialFailed { address, cause, .. } => {
                self.dial_count -= 1;
                self.last_error = Some(format!("{address}: {cause}"));
            }
            Event::Received { connection, message: Message::Control(control) } => {
                self.handle_control(connection, control);
            }
            Event::Disconnected(connection) => self.end_visit(connection),
            _ => {}
        }
    }

    fn start_visit(&mut self, connection: ConnectionId, key: PeerKey, address: SocketAddr) {
        let record_count = if self.queue.is_empty() { MAX_RECORDS_PER_MESSAGE } else { BACKLOG_RECORD_COUNT };
        let hello = Hello {
            versions: PROTOCOL_VERSIONS,
            genesis_values: self.peering.genesis_values.clone(),
            slice: 0,
            record: None,
            observed_ip: address.ip(),
            query: Some(Query {
                max_count: record_count as u16,
                slice: None,
                known: RecordFilter::default(),
            }),
            capabilities: TEMPORARY_PEERS_CAPABILITY | TEMPORARY_PEER_FLAG,
            release: Some(get_release()),
        };
        let message = Message::Control(Control::Peering(PeeringMessage::Hello(Box::new(hello))));
        self.transport.send_message(connection, message);
        let visit =
            Visit { key, address, node: None, requested_count: Some(record_count), has_announced: false };
        self.visits.insert(connection, visit);
        self.deadlines.push_back((Instant::now() + VISIT_TIMEOUT, connection));
    }

    fn handle_control(&mut self, connection: ConnectionId, control: Control) {
        let Some(visit) = self.visits.get_mut(&connection) else { return };
        let mut records = Vec::new();
        match (control, &mut visit.node) {
            (Control::Peering(PeeringMessage::Hello(hello)), None) => {
                if let Err(mismatch) = check_compatibility(&hello, &self.peering.genesis_values) {
                    self.last_error = Some(format!("{}: {mismatch}", visit.address));
                    return self.end_visit(connection);
                }
                visit.node = Some(CensusNode {
                    is_dialable: true,
                    is_temporary: hello.capabilities & TEMPORARY_PEER_FLAG != 0,
                    version: hello.release.map(|release| release.to_string()),
                    ..CensusNode::new(visit.key, visit.address)
                });
            }
            (Control::Announce(announcement), Some(node)) => {
                let (slice_id, epoch_count) = announcement.count_slice_epochs(self.slice_count).unzip();
                (node.slice_id, node.slice_epoch_count) = (slice_id, epoch_count.unwrap_or(0));
                node.header_height = announcement.tip.map(|tip| tip.height);
                visit.has_announced = true;
            }
            (Control::Peering(PeeringMessage::Records(received)), Some(_)) => {
                records = received;
                records.truncate(visit.requested_count.take().unwrap_or(0));
            }
            _ => {}
        }
        if visit.has_announced && visit.requested_count.is_none() {
            self.end_visit(connection);
        }
        records.iter().for_each(|record| self.add_record(record));
    }

    fn add_record(&mut self, record: &PeerRecord) {
        let address = SocketAddr::new(record.address.ip().to_canonical(), record.address.port());
        let subnet = Subnet::from_ip(address.ip());
        // The cap keeps a liar from directing many dials at one site.
        let is_admitted = !self.addresses.contains(&address)
            && self.addresses.len() < MAX_ADDRESS_COUNT
            && Scope::from_ip(address.ip()).is_some_and(|scope| self.scopes.contains(&scope))
            && self.subnet_counts.get(&subnet).copied().unwrap_or(0)
                < self.peering.get_subnet_limit(address.ip());
        if is_admitted && record.has_valid_signature() {
            *self.subnet_counts.entry(subnet).or_default() += 1;
            self.addresses.insert(address);
            self.queue.push_back(address);
            self.nodes.entry(record.key).or_insert_with(|| CensusNode::new(record.key, address));
        }
    }

    fn end_visit(&mut self, connection: ConnectionId) {
        if let Some(visit) = self.visits.remove(&connection) {
            self.transport.disconnect(connection);
            if let Some(node) = visit.node {
                self.nodes.insert(visit.key, node);
            }
        }
    }
}
