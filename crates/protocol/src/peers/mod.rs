//! Handshake, peer exchange, dialing and bans.

mod bans;
mod book;
mod budget;
mod clients;
mod config;
mod connections;
mod dialer;
mod dispatch;
mod draw;
mod entry;
mod eviction;
mod evidence;
mod exchange;
mod handshake;
mod holders;
mod holdings;
mod inbound_slots;
mod introductions;
mod leaving;
mod listing;
mod maintenance;
mod port_selection;
mod reachability;
mod refusals;
mod scopes;
mod search;
mod seeds;
mod selection;
mod sockets;
mod standing;
mod status;
mod tally;
#[cfg(test)]
mod tests;
mod visits;
mod witness_draw;

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use cistern_code::SliceId;
use rand::{RngExt, SeedableRng};

pub use book::is_seedless_book;
pub use config::PeeringConfig;
pub(crate) use connections::MAX_COPY_PEER_COUNT;
pub(crate) use draw::DRAW_LIFETIME;
pub use handshake::check_compatibility;
pub(crate) use holdings::ReachedPeer;
pub use listing::{Direction, PeerSummary};
pub(crate) use search::HolderSearch;
pub use status::{PeerReport, PeeringStatus};
pub(crate) use visits::{EXTRA_SOCKET_COUNT, TourProgress, VisitNeeds, VisitState};

pub use crate::address::Scope;
use crate::address::{Subnet, canonicalize_address};
pub use crate::wire::peering_message::*;
pub use crate::wire::record::{PeerRecord, RecordFilter};
pub use crate::wire::seeds::{SeedResolution, UnresolvedSeed};

use self::bans::BanList;
use self::book::AddressBook;
use self::connections::ConnectionTable;
use self::dialer::Dialer;
use self::exchange::Exchange;
use self::handshake::sanitize_reason;
use self::introductions::Introductions;
use self::maintenance::Maintenance;
use self::reachability::Reachability;
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, Now, PeerKey};
use crate::wire::message::Control;

/// A record's sequence number is its signer's Unix time, which may be this far ahead of the local clock.
const MAX_SEQUENCE_SKEW_MS: u64 = 600_000;

/// A peel changes enough in this time for a spent slice to be useful again.
const RELEASED_REDIAL_DELAY: Duration = Duration::from_secs(30);

/// Peers see outputs of this generator as filter salts, so it must be cryptographic.
type Random = rand::rngs::StdRng;

/// A peer whose handshake is complete.
#[derive(Clone, Debug)]
pub(crate) struct PeerInfo {
    pub key: PeerKey,
    /// The remote address of the connection.
    pub address: SocketAddr,
    pub subnet: Subnet,
    /// Whether this node drew the peer's address and dialed it. See [`Peering::get_draw_time`] for other peers.
    pub is_outbound: bool,
    /// Whether an introducer chose the peer, whichever side dialed. Such a peer is neither outbound nor dialable,
    /// and is only a source of bytes: never a witness, a clock or a holder.
    pub is_introduced: bool,
    pub slice: SliceId,
    /// For an inbound connection this is an estimate from the outbound ones, or zero.
    pub handshake_rtt: Duration,
}

/// A change in the set of usable connections.
#[derive(Debug)]
pub(crate) enum PeerChange {
    Joined(ConnectionId, PeerInfo),
    Left(ConnectionId),
}

/// The connections that the rest of the protocol needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Demand {
    /// Raised to the idle count and lowered to the configured limit.
    pub outbound_count: usize,
    /// The introduced peers to seek. An undialable node always seeks a few.
    pub introduced_count: usize,
    /// Whether the connected peers are not enough, so that exchange and retries must stay fast.
    pub is_short: bool,
    /// Whether the node fetches history. It then leaves standing requests, and has more sockets than a follower.
    pub is_joiner: bool,
    /// Whether the node could serve a further joiner.
    pub has_spare_uplink: bool,
    /// Whether history fills the uplinks of more drawn peers than can be liars, while this node could serve a further
    /// joiner or is a joiner whose link is not full.
    pub are_peers_loaded: bool,
    /// Whether the node is a joiner among loaded peers, and is connected to few other joiners.
    pub lacks_partners: bool,
    /// Whether known storage nodes are dialed last, even after the addresses whose dials have failed.
    pub seeks_full_node: bool,
}

/// Finds peers, and keeps the set of connections at the size that the node needs.
#[derive(Debug)]
pub(crate) struct Peering {
    config: PeeringConfig,
    key: PeerKey,
    slice: SliceId,
    random: Random,
    demand: Demand,
    has_demand_grown: bool,
    /// Whether to request few records, because the node needs few peers and its link for other data.
    is_discovery_limited: bool,
    book: AddressBook,
    bans: BanList,
    connections: ConnectionTable,
    dialer: Dialer,
    exchange: Exchange,
    introductions: Introductions,
    reachability: Reachability,
    maintenance: Maintenance,
    refusals: refusals::Refusals,
    tour: visits::Tour,
    witness_draw: witness_draw::WitnessDraw,
    /// A moving average over outbound handshakes.
    typical_rtt: Option<Duration>,
    useful_sequence: u64,
    last_eviction_at: Duration,
    /// When unconfirmed holders may be dialed next.
    next_confirmation_at: Duration,
    changes: VecDeque<PeerChange>,
    own_evidence: Option<ForkEvidence>,
    /// In the order of arrival.
    received_evidence: VecDeque<evidence::ReceivedEvidence>,
    dropped_peers: VecDeque<PeerReport>,
    last_seed_error: Option<(SocketAddr, String)>,
    unresolved_seeds: Vec<UnresolvedSeed>,
    seed_names: Vec<[Vec<SocketAddr>; 2]>,
    /// The key that the last successful dial to each seed has found.
    seed_keys: BTreeMap<SocketAddr, PeerKey>,
    is_leaving: bool,
    is_at_upload_limit: bool,
    /// The addresses of the named successors, each with the key that a dial has found there.
    successor_keys: BTreeMap<SocketAddr, Option<PeerKey>>,
    last_mismatch: Option<String>,
}

impl Peering {
    /// `address_book` holds the bytes of the last `Job::SaveAddressBook`, if there was one.
    pub(crate) fn new(
        now: Now,
        config: PeeringConfig,
        slice: SliceId,
        address_book: &[u8],
        seed: [u8; 32],
    ) -> Self {
        let mut peering = Self {
            key: PeerKey(config.signing_key.verifying_key().to_bytes()),
            slice,
            random: Random::from_seed(seed),
            demand: Demand::default(),
            has_demand_grown: false,
            is_discovery_limited: false,
            book: AddressBook::load(address_book, &config),
            bans: BanList::default(),
            connections: ConnectionTable::default(),
            dialer: Dialer::new(now.monotonic),
            exchange: Exchange::new(now.monotonic),
            introductions: Introductions::new(now.monotonic),
            reachability: Reachability::new(&config),
            maintenance: Maintenance::new(now.monotonic),
            refusals: refusals::Refusals::default(),
            tour: visits::Tour::default(),
            witness_draw: witness_draw::WitnessDraw::new(now.monotonic),
            typical_rtt: None,
            useful_sequence: 0,
            last_eviction_at: now.monotonic,
            next_confirmation_at: now.monotonic,
            changes: VecDeque::new(),
            own_evidence: None,
            received_evidence: VecDeque::new(),
            dropped_peers: VecDeque::new(),
            last_seed_error: None,
            unresolved_seeds: Vec::new(),
            seed_names: Vec::new(),
            seed_keys: BTreeMap::new(),
            is_leaving: false,
            is_at_upload_limit: false,
            successor_keys: BTreeMap::new(),
            last_mismatch: None,
            config,
        };
        // No connection exists yet, so this signs the first record and sends nothing.
        peering.update_own_record(now, &mut Actions::default());
        peering
    }

    /// A result with no address keeps the previous seeds, since it may come from a resolver outage.
    pub(crate) fn handle_seeds(&mut self, resolution: SeedResolution) {
        for error in resolution.unresolved_seeds.iter().filter(|error| !self.unresolved_seeds.contains(error))
        {
            tracing::warn!("{error}");
        }
        self.unresolved_seeds = resolution.unresolved_seeds;
        if !resolution.addresses.is_empty() {
            self.reachability.is_update_due |= self.reachability.get_address().is_none()
                || self.reachability.source_ips != resolution.source_ips;
            self.reachability.source_ips = resolution.source_ips;
            self.book.set_seeds(resolution.addresses.into_iter().map(canonicalize_address).collect());
            self.seed_names = resolution.seed_names;
            self.seed_keys.retain(|address, _| self.book.get_seeds().contains(address));
            self.last_seed_error.take_if(|(address, _)| !self.book.get_seeds().contains(address));
            self.dialer.request_round();
        }
    }

    /// Whether no seed has been resolved yet, successfully or not.
    pub(crate) fn is_resolving_seeds(&self) -> bool {
        self.book.get_seeds().is_empty() && self.unresolved_seeds.is_empty()
    }

    /// Notes that something arrived on a connection, which is therefore alive.
    pub(crate) fn note_activity(&mut self, now: Now, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(id) {
            connection.last_activity_at = now.monotonic;
            connection.ping_sent_at = None;
        }
    }

    /// Notes that a peer supplied verified data, which protects it from trimming and eviction.
    pub(crate) fn note_useful(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(id) {
            self.useful_sequence += 1;
            connection.useful_sequence = self.useful_sequence;
        }
    }

    pub(crate) fn set_demand(&mut self, demand: Demand) {
        let previous_target_count = self.get_target_count();
        let was_short = std::mem::replace(&mut self.demand, demand).is_short;
        self.has_demand_grown |=
            self.get_target_count() > previous_target_count || (demand.is_short && !was_short);
    }

    pub(crate) fn set_discovery_limited(&mut self, now: Now, is_discovery_limited: bool) {
        if std::mem::replace(&mut self.is_discovery_limited, is_discovery_limited) && !is_discovery_limited {
            self.exchange.restart(now.monotonic);
        }
    }

    pub(crate) fn set_slice(&mut self, slice: SliceId) {
        self.reachability.is_update_due |= slice != self.slice;
        self.slice = slice;
    }

    /// Refuses the key of `peer` from now on. `peer` may have disconnected already.
    pub(crate) fn ban_peer(&mut self, now: Now, peer: &PeerInfo, reason: String, actions: &mut Actions) {
        let reason = sanitize_reason(&reason);
        if !self.bans.insert(peer.key, peer.address, reason.clone()) {
            return;
        }
        tracing::info!(key = %peer.key, address = %peer.address, reason, "banned a peer");
        let open = self.connections.iter().filter(|(_, connection)| connection.info.key == peer.key);
        let ids: Vec<_> = open.map(|(id, _)| id).collect();
        let joined = self
            .connections
            .find_joined(peer.key)
            .and_then(|(_, connection)| connection.get_listen_address());
        if let Some(address) = joined.or(peer.is_outbound.then_some(peer.address)) {
            self.book.update_entry(address, |entry| entry.record_ban(now.monotonic));
        }
        for id in ids {
            self.close_connection(now.monotonic, id, &format!("banned: {reason}"), actions);
        }
    }

    /// Closes the connection of a peer that is slow or not useful. It may be dialed again later.
    pub(crate) fn drop_peer(&mut self, now: Now, id: ConnectionId, reason: &str, actions: &mut Actions) {
        self.close_connection(now.monotonic, id, reason, actions);
    }

    /// Closes the connection of a peer that has no useful droplet, and prefers other peers for the next dials.
    pub(crate) fn release_peer(&mut self, now: Now, id: ConnectionId, actions: &mut Actions) {
        if let Some(address) = self.connections.get(id).and_then(|peer| peer.get_listen_address()) {
            self.book.update_entry(address, |entry| entry.defer_dial(now.monotonic + RELEASED_REDIAL_DELAY));
        }
        self.drop_peer(now, id, "has no useful droplet, and other joiners need its slot", actions);
    }

    /// Whether `key` is connected, and this node has itself reached it in the subnet of that connection.
    pub(crate) fn is_dialable(&self, key: PeerKey) -> bool {
        self.connections.find_joined(key).is_some_and(|(_, connection)| connection.is_dialable)
    }

    /// Whether the hello on connection `id` had the bit `capability`.
    pub(crate) fn has_capability(&self, id: ConnectionId, capability: u64) -> bool {
        self.connections.get(id).is_some_and(|connection| connection.capabilities & capability != 0)
    }

    pub(crate) fn is_banned(&self, key: PeerKey) -> bool {
        self.bans.contains(key)
    }

    /// The number of banned keys that connected from `ip`.
    pub(crate) fn get_lie_count(&self, ip: IpAddr) -> u32 {
        self.bans.get_lie_count(ip)
    }

    /// Whether a connected or previously reached peer says that it keeps `slice`.
    pub(crate) fn is_slice_claimed(&self, slice: SliceId) -> bool {
        self.connections.iter_joined().any(|(_, connection)| connection.info.slice == slice)
            || self.book.has_reached_slice(slice)
    }

    /// The number of joined connections that this node dialed.
    pub(crate) fn get_outbound_count(&self) -> usize {
        self.connections.get_joined_outbound_count()
    }

    /// Whether more peers can be expected: an address was never tried, or a dial is in progress.
    pub(crate) fn has_undialed_addresses(&self, now: Now) -> bool {
        self.is_dialing(now.monotonic) || self.has_untried_address()
    }

    pub(crate) fn has_untried_address(&self) -> bool {
        self.book.get_tally().untried_count > 0
    }

    /// The distinct slices that the known records claim.
    pub(crate) fn count_known_slices(&self) -> u32 {
        self.book.get_tally().known_slices.len() as u32
    }

    /// Those at addresses that are congested, or have not failed two dials in a row.
    pub(crate) fn count_live_slices(&self) -> u32 {
        self.book.get_tally().live_slices.len() as u32
    }

    /// Does the work that is due. If there is none, this is a few comparisons.
    pub(crate) fn poll(&mut self, now: Now, actions: &mut Actions) {
        self.book.max_current_sequence = now.unix_ms.saturating_add(MAX_SEQUENCE_SKEW_MS);
        if self.reachability.is_update_due {
            self.update_own_record(now, actions);
        }
        self.reachability.send_results(actions);
        let now = now.monotonic;
        if std::mem::take(&mut self.has_demand_grown) {
            self.dialer.request_round();
            self.exchange.restart(now);
            if self.demand.is_short {
                self.dialer.expedite_rotation(now);
            }
        }
        if now >= self.maintenance.next_tick_at {
            self.run_maintenance(now, actions);
        }
        if now >= self.dialer.next_round_at {
            self.run_dial_round(now, actions);
        }
        if now >= self.dialer.next_rotation_at {
            self.rotate_peer(now, actions);
        }
        if now >= self.exchange.next_query_at {
            self.poll_exchange(now, actions);
        }
        if now >= self.introductions.next_round_at {
            self.run_introduction_round(now, actions);
        }
    }

    pub(crate) fn poll_change(&mut self) -> Option<PeerChange> {
        self.changes.pop_front()
    }

    /// The monotonic time of the next [`Self::poll`]. It is in the past if one is due now.
    pub(crate) fn get_next_timeout(&self) -> Duration {
        if self.has_demand_grown || self.reachability.is_update_due {
            return Duration::ZERO;
        }
        let dial_at = self.dialer.next_round_at.min(self.dialer.next_rotation_at);
        // Any other round of introductions may wait for the next poll.
        let is_matching =
            self.demand.is_joiner || self.demand.are_peers_loaded || self.introductions.needs_renewal;
        let round_at = if is_matching { self.introductions.next_round_at } else { Duration::MAX };
        dial_at.min(round_at).min(self.exchange.next_query_at).min(self.maintenance.next_tick_at)
    }

    /// The target leaves a sixteenth of the outbound limit for queued dials and rotation.
    pub(crate) fn get_target_count(&self) -> usize {
        let limit = self.config.max_outbound_count - self.config.max_outbound_count / 16;
        self.demand.outbound_count.max(self.config.idle_outbound_count).min(limit)
    }

    /// Whether the node cannot work with the peers that it has.
    fn is_urgent(&self) -> bool {
        self.demand.is_short || self.connections.get_joined_count() == 0
    }
}

fn send_message(actions: &mut Actions, id: ConnectionId, message: PeeringMessage) {
    actions.send_control(id, Control::Peering(message));
}

/// Returns a random delay between half of `delay` and all of it.
fn add_jitter(delay: Duration, random: &mut Random) -> Duration {
    delay * random.random_range(500..=1000) / 1000
}
