//! The shares of the upload slots, by what the server knows of a client (`journal/serving-tiers.md`).
//!
//! A client can be below its own share at every server, and still take many copies of the chain from the network. So
//! the clients of one tier divide a bounded share, however many they are. A tier also gets what the others leave.

use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use cistern_code::SLICE_DROPLET_COUNT;
use rustc_hash::FxHashMap;

use super::class::{Class, ClassifiedRequest};
use super::fair_queue::{FairQueue, QueueKey};
use super::responses::SMALL_RESPONSE_BYTES;
use crate::address::ClientGroup;
use crate::fetch::Peer;
use crate::peers::PeerInfo;
use crate::wire::ids::{ConnectionId, RequestId};
use crate::wire::message::Request;

/// A further key at an address is on probation until it supplies data, or its connection has this age. A liar that changes
/// its key after each ban also loses what it has fetched, and asks for it again.
const PROBATION_TIME: Duration = Duration::from_secs(30);
/// Bounds the memory of the first keys to about 400 KiB. Past it, all are forgotten.
const MAX_ADDRESS_COUNT: usize = 14_336;
/// The same for the read debts, most of which have ended by then.
const MAX_READER_COUNT: usize = 896;
/// Each supplied byte earns this many in [`Tier::SupplierRelay`], so one piece earns about one body.
const RECIPROCATION_FACTOR: u64 = 32;
/// A read has fewer requests than this at one holder. Further ones for data that their client stores are spare.
const MAX_READ_REQUEST_COUNT: usize = 4;
/// Beyond this many, its first ones are spare too. A dozen such clients would else keep a joiner waiting for minutes.
const MAX_STORING_REQUEST_COUNT: usize = SLICE_DROPLET_COUNT as usize;
/// Each response in [`Tier::Reads`] adds this to the debt of its client group, which falls in real time. A group with the debt
/// of a whole read gets no more than a joiner does, so a few clients cannot take that tier's share.
const READ_DEBT: Duration = Duration::from_secs(10);
const MAX_READ_DEBT: Duration = READ_DEBT.saturating_mul(MAX_READ_REQUEST_COUNT as u32);

/// What the server knows of the sender of a request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Standing {
    pub(crate) connection_age: Duration,
    /// The verified bytes that the client has sent on this connection.
    pub(crate) supplied_bytes: u64,
    /// Whether the client is not syncing and announces that it stores the epoch or the body that it requests.
    pub(crate) stores_data: bool,
    pub(crate) is_syncing: bool,
    /// Whether an earlier connection of its address has lied, or has timed out with nothing supplied.
    pub(crate) is_address_suspect: bool,
}

impl Standing {
    pub(crate) fn new(now: Duration, peer: &Peer, request: &Request) -> Self {
        let stores_data = match *request {
            Request::Droplet { epoch, .. } | Request::ProvenDroplet { epoch, .. } => peer.has_slice(epoch),
            Request::Bodies { heights: Range { start: height, .. } } | Request::BodyPiece { height, .. } => {
                peer.announcement.raw_heights.contains(&height)
            }
            _ => false,
        };
        Self {
            connection_age: now - peer.connected_at,
            supplied_bytes: peer.supplied_bytes,
            stores_data: stores_data && !peer.is_syncing(),
            is_syncing: peer.is_syncing(),
            is_address_suspect: peer.count_address_lies() > 0 || peer.has_address_timed_out,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Tier {
    /// New bodies for clients that supply this node.
    SupplierRelay,
    /// New bodies for other clients.
    Relay,
    /// The first few droplets and old bodies for a client that stores their epoch, as in a read or a proof.
    Reads,
    /// Other droplets and old bodies, and metadata.
    History,
    /// Bodies and droplets for a client that may have changed its key, or that requests much of what it stores.
    Spare,
}

const TIERS: [Tier; 5] = [Tier::SupplierRelay, Tier::Relay, Tier::Reads, Tier::History, Tier::Spare];

impl Tier {
    fn get_share(self) -> f64 {
        match self {
            Self::SupplierRelay => 8.0,
            Self::Relay | Self::History => 1.0,
            Self::Reads => 0.5,
            Self::Spare => 1.0 / 32.0,
        }
    }
}

/// Fair queues for the requests that wait for a slot, served by start-time fair queueing among the tiers.
#[derive(Debug, Default)]
pub(super) struct TieredQueue {
    queues: [FairQueue; TIERS.len()],
    /// The virtual time at which each tier's next response may start.
    tags: [f64; TIERS.len()],
    virtual_time: f64,
    /// What each connection has got in [`Tier::SupplierRelay`].
    reciprocated_bytes: FxHashMap<ConnectionId, u64>,
    /// When the debt of each client group in [`Tier::Reads`] ends.
    read_debt_ends: FxHashMap<ClientGroup, Duration>,
    /// A prefix of the key under which each address first connected.
    first_keys: FxHashMap<IpAddr, [u8; 8]>,
}

impl TieredQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.queues.iter().all(FairQueue::is_empty)
    }

    /// Omits [`Tier::Spare`], which is no load.
    pub(super) fn iter_keys(&self) -> impl Iterator<Item = QueueKey> {
        self.queues[..Tier::Spare as usize].iter().flat_map(FairQueue::iter_keys)
    }

    /// The number of clients that wait for history.
    pub(super) fn count_history_queues(&self) -> usize {
        [Tier::Reads, Tier::History].iter().map(|&tier| self.queues[tier as usize].iter_keys().len()).sum()
    }

    pub(super) fn iter_queues(&self) -> impl Iterator<Item = (Tier, &FairQueue)> {
        TIERS.into_iter().zip(&self.queues)
    }

    pub(super) fn count_requests(&self, connection: ConnectionId) -> usize {
        self.queues.iter().map(|queue| queue.count_requests(connection)).sum()
    }

    pub(super) fn has_history_request(&self, connection: ConnectionId) -> bool {
        self.queues[Tier::History as usize].count_requests(connection) > 0
    }

    /// Returns whether the address of `peer` has had another key before.
    pub(super) fn record_key(&mut self, peer: &PeerInfo) -> bool {
        if self.first_keys.len() == MAX_ADDRESS_COUNT {
            self.first_keys.clear();
        }
        let prefix = *peer.key.0.first_chunk().expect("a key is longer than its prefix");
        *self.first_keys.entry(peer.address.ip()).or_insert(prefix) != prefix
    }

    pub(super) fn push(
        &mut self,
        now: Duration,
        (connection, peer, standing): (ConnectionId, &PeerInfo, Standing),
        mut request: ClassifiedRequest,
    ) {
        let reciprocated_bytes = self.reciprocated_bytes.get(&connection).copied().unwrap_or(0);
        let has_supplied = standing.supplied_bytes > SMALL_RESPONSE_BYTES;
        let is_further_key = self.record_key(peer) || standing.is_address_suspect;
        let has_read_credit =
            self.read_debt_ends.get(&request.group).is_none_or(|&debt_end| debt_end < now + MAX_READ_DEBT);
        let tier = match request.class {
            Class::Metadata => Tier::History,
            Class::Bulk
                if standing.stores_data && self.count_requests(connection) >= MAX_READ_REQUEST_COUNT =>
            {
                Tier::Spare
            }
            _ if is_further_key && !has_supplied && standing.connection_age < PROBATION_TIME => Tier::Spare,
            Class::Bulk if standing.stores_data && has_read_credit => Tier::Reads,
            Class::Bulk => Tier::History,
            Class::Relay
                if has_supplied && reciprocated_bytes < RECIPROCATION_FACTOR * standing.supplied_bytes =>
            {
                Tier::SupplierRelay
            }
            Class::Relay => Tier::Relay,
        };
        if tier == Tier::Spare && standing.stores_data {
            self.demote_requests(Tier::History, connection);
            if self.count_requests(connection) >= MAX_STORING_REQUEST_COUNT {
                self.demote_requests(Tier::Reads, connection);
            }
        }
        (request.tier, request.is_stored) = (Some(tier), standing.stores_data);
        self.queues[tier as usize].push(connection, request);
    }

    /// Moves the requests of `connection` for droplets and bodies from `tier` to [`Tier::Spare`].
    fn demote_requests(&mut self, tier: Tier, connection: ConnectionId) {
        for request in self.queues[tier as usize].remove_queue((connection, Class::Bulk)) {
            self.queues[Tier::Spare as usize]
                .push(connection, ClassifiedRequest { tier: Some(Tier::Spare), ..request });
        }
    }

    /// Whether [`Tier::Spare`] has had more than its share.
    pub(super) fn is_spare_ahead(&self) -> bool {
        self.tags[Tier::Spare as usize] > self.virtual_time
    }

    /// Returns the first result of `find_key`, which visits the tiers in the order in which they are due.
    pub(super) fn find_key(
        &mut self,
        mut find_key: impl FnMut(Tier, &mut FairQueue) -> Option<QueueKey>,
    ) -> Option<(Tier, QueueKey)> {
        let mut tiers = TIERS;
        tiers.sort_by(|&left, &right| self.get_start(left).total_cmp(&self.get_start(right)));
        tiers.into_iter().find_map(|tier| Some((tier, find_key(tier, &mut self.queues[tier as usize])?)))
    }

    pub(super) fn pop(&mut self, now: Duration, tier: Tier, key: QueueKey) -> Option<ClassifiedRequest> {
        let request = self.queues[tier as usize].pop(key)?;
        self.virtual_time = self.get_start(tier);
        self.tags[tier as usize] = self.virtual_time + request.byte_count as f64 / tier.get_share();
        if tier == Tier::SupplierRelay {
            *self.reciprocated_bytes.entry(key.0).or_default() += request.byte_count;
        } else if tier == Tier::Reads {
            if self.read_debt_ends.len() == MAX_READER_COUNT {
                self.read_debt_ends.clear();
            }
            let debt_end = self.read_debt_ends.entry(request.group).or_default();
            *debt_end = now.max(*debt_end) + READ_DEBT;
        }
        Some(request)
    }

    /// Corrects the charge for a request of `tier` whose size was estimated at `estimated_bytes`.
    pub(super) fn correct_charge(&mut self, tier: Tier, request: &ClassifiedRequest, estimated_bytes: u64) {
        self.tags[tier as usize] += (request.byte_count as f64 - estimated_bytes as f64) / tier.get_share();
        self.queues[tier as usize].correct_charge(request, estimated_bytes);
    }

    pub(super) fn remove_request(
        &mut self,
        connection: ConnectionId,
        id: RequestId,
    ) -> Option<ClassifiedRequest> {
        self.queues.iter_mut().find_map(|queue| queue.remove_request(connection, id))
    }

    /// Returns the requests that it has removed.
    pub(super) fn remove_client(&mut self, connection: ConnectionId) -> Vec<ClassifiedRequest> {
        self.reciprocated_bytes.remove(&connection);
        self.queues.iter_mut().flat_map(|queue| queue.remove_client(connection)).collect()
    }

    fn get_start(&self, tier: Tier) -> f64 {
        self.tags[tier as usize].max(self.virtual_time)
    }
}
