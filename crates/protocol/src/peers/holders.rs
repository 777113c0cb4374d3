//! Dials on demand to the holders of particular slices.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use cistern_code::SliceId;
use rand::seq::IteratorRandom;

use super::Peering;
use super::entry::{Entry, Source};
use crate::wire::event::{Actions, DialFailure};
use crate::wire::ids::{Now, PeerKey};
use crate::wire::record::PeerRecord;

/// How long surplus connections stay after a dial on demand, since the next read may need the same holders.
const RETENTION_TIME: Duration = Duration::from_secs(120);
/// The local link is saturated if every outbound hello of the last `SATURATION_WINDOW` took `SATURATED_RTT` or more.
const SATURATION_WINDOW: Duration = Duration::from_secs(120);
const SATURATED_RTT: Duration = Duration::from_millis(1500);
/// The dials in progress, other than slow ones, of a node that tries every address.
const MAX_PROBE_COUNT: usize = 32;
/// The share of reached peers includes this many assumed failures, since the first few dials are a small sample.
const PRIOR_FAILURE_COUNT: usize = 3;
/// The least share of nodes that can be dialed in a large network.
const MIN_DIALABLE_SHARE: f64 = 0.125;

/// An address whose record claims a slice. The claim is unchecked.
#[derive(Clone, Copy, Debug)]
pub(crate) struct KnownHolder {
    pub address: SocketAddr,
    pub key: PeerKey,
    pub slice: SliceId,
    /// Consecutive dials that failed, a slow one in progress included.
    pub failure_count: u32,
    pub is_dialing: bool,
    /// The duration so far of a dial in progress, unless the previous dial failed.
    pub first_dial_time: Option<Duration>,
}

impl Peering {
    /// The addresses that may be dialed now, or are being dialed, or are connected.
    pub(crate) fn iter_known_holders(&self, now: Now) -> impl Iterator<Item = KnownHolder> {
        let (now, slow_dial_delay) = (now.monotonic, self.get_slow_dial_delay());
        let start_times: BTreeMap<_, _> = self.iter_used_addresses().collect();
        let is_announced = |key| {
            self.connections.find_joined(key).is_some_and(|(_, connection)| connection.holdings.is_some())
        };
        self.book.iter().filter_map(move |(address, entry)| {
            let record = entry.record.as_ref()?;
            let is_usable = entry.get_next_dial_time(false) <= now
                && self.book.is_allowed(address)
                && !self.bans.contains(record.key);
            let dialed_at = start_times.get(&address).copied();
            let is_slow = dialed_at.is_some_and(|dialed_at| now >= dialed_at + slow_dial_delay)
                && !is_announced(record.key);
            is_usable.then(|| KnownHolder {
                address,
                key: record.key,
                slice: record.slice,
                failure_count: u32::from(entry.failure_count)
                    + u32::from(entry.ban_count)
                    + u32::from(is_slow),
                is_dialing: dialed_at.is_some(),
                first_dial_time: dialed_at
                    .filter(|_| entry.failure_count == 0)
                    .map(|dialed_at| now - dialed_at),
            })
        })
    }

    /// Estimates the distinct ids of the known peers that still run, from the share of the dials to reported addresses
    /// that succeeded. Seeds and inbound peers are no sample of those.
    pub(crate) fn estimate_live_slice_count(&self) -> usize {
        let live_share = self.dialer.gossip_success_count as f64
            / (self.dialer.gossip_dial_count + PRIOR_FAILURE_COUNT) as f64;
        let mut record_counts = BTreeMap::<SliceId, i32>::new();
        self.iter_records(|_| true).for_each(|record| *record_counts.entry(record.slice).or_default() += 1);
        // A full book is only a sample, so each of its ids has further holders.
        if 8 * self.book.len() >= 7 * self.config.max_address_count && live_share >= MIN_DIALABLE_SHARE {
            return record_counts.len();
        }
        let estimate: f64 = record_counts.values().map(|&count| 1.0 - (1.0 - live_share).powi(count)).sum();
        let reached = self.iter_records(|entry| entry.source == Source::Reached && entry.failure_count == 0);
        BTreeSet::from_iter(reached.map(|record| record.slice)).len().max(estimate as usize)
    }

    /// Dials some of the addresses that were never tried.
    pub(crate) fn dial_untried_addresses(&mut self, now: Now, actions: &mut Actions) {
        let dial_count = MAX_PROBE_COUNT
            .saturating_sub(self.count_prompt_attempts(now.monotonic))
            .min(self.count_free_descriptors());
        let untried =
            self.book.iter().filter(|(address, entry)| !entry.is_attempted && self.book.is_allowed(*address));
        for address in untried.map(|(address, _)| address).sample(&mut self.random, dial_count) {
            if self.book.authenticate(address) {
                self.start_dial(now.monotonic, address, actions);
            }
        }
    }

    /// The known peers that are not connected, although no dial to them has failed. A dial may be slow or deferred.
    pub(crate) fn iter_undialed_records(&self) -> impl Iterator<Item = &PeerRecord> {
        self.iter_records(|entry| entry.failure_count == 0)
            .filter(|record| self.connections.find_joined(record.key).is_none())
    }

    /// The known peers that are not connected, also those whose dials have failed.
    pub(crate) fn iter_unconnected_records(&self) -> impl Iterator<Item = &PeerRecord> {
        self.iter_records(|_| true).filter(|record| self.connections.find_joined(record.key).is_none())
    }

    /// Those of them that have not declared that they leave.
    pub(crate) fn iter_absent_records(&self) -> impl Iterator<Item = &PeerRecord> {
        self.iter_records(|entry| !entry.is_leaving())
            .filter(|record| self.connections.find_joined(record.key).is_none())
    }

    /// The known peers that are not dialable, where a saturated link at either end may be the cause.
    pub(crate) fn iter_congested_records(&self, now: Now) -> impl Iterator<Item = &PeerRecord> {
        let is_saturated = self.is_link_saturated(now.monotonic);
        let handshakes = (self.connections.iter())
            .filter(|(_, connection)| connection.info.is_outbound && !connection.is_joined)
            .filter_map(|(_, connection)| self.book.get(connection.info.address)?.record.as_deref());
        let timeouts = self.iter_records(move |entry| match entry.get_last_failure() {
            Some(DialFailure::Rejected) => false,
            _ => is_saturated || entry.is_congested(),
        });
        timeouts.chain(handshakes).filter(|record| !self.is_dialable(record.key))
    }

    /// The former peers that may run behind a partition. A host that refuses a dial shows that its node has left.
    pub(crate) fn iter_partitioned_records(&self, now: Now) -> impl Iterator<Item = &PeerRecord> {
        self.iter_records(move |entry| entry.may_be_partitioned(now.monotonic))
            .filter(|record| self.connections.find_joined(record.key).is_none())
    }

    /// The seeds that are not connected, and whose last dial failed or has not ended.
    ///
    /// Both address families of a name stand for the same hosts, so only the one with more reached addresses counts.
    pub(crate) fn list_unreached_seeds(&self) -> Vec<SocketAddr> {
        let is_unreached = |&address: &SocketAddr| {
            self.book.get(address).is_some_and(|entry| {
                let is_dial_pending =
                    !entry.is_attempted || self.iter_used_addresses().any(|(used, _)| used == address);
                entry.ban_count == 0 && (entry.failure_count > 0 || is_dial_pending)
            }) && !self
                .connections
                .iter_joined()
                .any(|(_, connection)| connection.get_listen_address() == Some(address))
        };
        let count_reached =
            |addresses: &[SocketAddr]| addresses.iter().filter(|address| !is_unreached(address)).count();
        let mut seeds = Vec::from_iter(self.book.get_seeds().iter().copied().filter(is_unreached));
        self.retain_counted_families(&mut seeds, count_reached);
        seeds
    }

    /// Keeps, of each name, the address family with the higher `count_addresses`. A name removes no address that
    /// another one keeps, since its owner can list any.
    fn retain_counted_families(
        &self,
        seeds: &mut Vec<SocketAddr>,
        count_addresses: impl Fn(&[SocketAddr]) -> usize,
    ) {
        let (mut counted_addresses, mut ignored_addresses) = (Vec::new(), Vec::new());
        for families @ [ipv4_addresses, ipv6_addresses] in &self.seed_names {
            let uses_ipv6 = ipv4_addresses.is_empty()
                || !ipv6_addresses.is_empty()
                    && count_addresses(ipv6_addresses) > count_addresses(ipv4_addresses);
            counted_addresses.extend_from_slice(&families[usize::from(uses_ipv6)]);
            ignored_addresses.extend_from_slice(&families[usize::from(!uses_ipv6)]);
        }
        seeds.retain(|address| !ignored_addresses.contains(address) || counted_addresses.contains(address));
    }

    /// Whether `key` is connected at the address of a seed, whichever side dialed.
    pub(crate) fn is_seed(&self, key: PeerKey) -> bool {
        self.find_seed_address(key).is_some()
    }

    /// The address of the seed at which `key` is connected, whichever side dialed.
    pub(crate) fn find_seed_address(&self, key: PeerKey) -> Option<SocketAddr> {
        let (_, connection) = self.connections.find_joined(key)?;
        connection.get_listen_address().filter(|address| self.book.get_seeds().contains(address))
    }

    pub(crate) fn count_unresolved_seeds(&self) -> usize {
        self.unresolved_seeds.len()
    }

    /// One prompt peer refutes it, so liars that delay their hellos cannot feign it.
    fn is_link_saturated(&self, now: Duration) -> bool {
        let recent = (self.connections.iter_joined()).filter(|(_, connection)| {
            connection.info.is_outbound && now < connection.opened_at + SATURATION_WINDOW
        });
        recent.map(|(_, connection)| connection.info.handshake_rtt).min() >= Some(SATURATED_RTT)
    }

    fn iter_records(&self, is_selected: impl Fn(&Entry) -> bool) -> impl Iterator<Item = &PeerRecord> {
        (self.book.iter())
            .filter(move |(address, entry)| {
                is_selected(entry) && entry.ban_count == 0 && self.book.is_allowed(*address)
            })
            .filter_map(|(_, entry)| entry.record.as_deref())
    }

    /// Dials `address` unless that is under way. At the outbound limit, the least useful connection ends.
    pub(crate) fn dial_holder(&mut self, now: Now, address: SocketAddr, actions: &mut Actions) {
        let now = now.monotonic;
        self.maintenance.retain_until = now + RETENTION_TIME;
        if self.iter_used_addresses().any(|(used, _)| used == address) || !self.book.authenticate(address) {
            return;
        }
        if self.count_free_descriptors() == 0 {
            for id in self.connections.select_surplus(now, self.get_outbound_count().saturating_sub(1)) {
                self.close_connection(now, id, "over the outbound connection limit", actions);
            }
        }
        if self.count_free_descriptors() > 0 {
            self.start_dial(now, address, actions);
        }
    }

    /// The listening address and start time of each dial in progress and of each connection.
    fn iter_used_addresses(&self) -> impl Iterator<Item = (SocketAddr, Duration)> {
        let dials = self.dialer.pending.iter().map(|(&address, &(started_at, _))| (address, started_at));
        let connections = self.connections.iter().filter(|(_, connection)| !connection.info.is_introduced);
        dials.chain(
            connections
                .filter_map(|(_, connection)| Some((connection.get_listen_address()?, connection.opened_at))),
        )
    }
}
