//! The search for the holders of one slice.
//!
//! Peers' address books list the dialable ones. Each other holder is known only to the ten peers that it has dialed, so
//! the search also *probes*: it dials a random peer, asks it for a client with that slice, and disconnects.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use cistern_code::SliceId;
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::entry::Entry;
use super::{Peering, send_message};
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::peering_message::{PeeringMessage, Query};
use crate::wire::record::{PeerRecord, RecordFilter};

const QUERY_INTERVAL: Duration = Duration::from_millis(250);
const QUERIES_PER_INTERVAL: usize = 4;
const RECORDS_PER_QUERY: u16 = 8;
/// Each source of addresses gets one dial in each round, so that made-up claimants do not delay the true ones.
const DIALS_PER_ROUND: usize = 8;
const DIAL_INTERVAL: Duration = Duration::from_millis(50);
/// A search is exhausted once no new claimant has appeared for this long, and for this many round trips.
const QUIET_TIME: Duration = Duration::from_secs(3);
const QUIET_RTT_COUNT: u32 = 10;
/// Claimants that appear later are left to the next search.
const CLAIMANT_TIMEOUT: Duration = Duration::from_secs(17);
/// The probes in progress, other than slow ones. The window grows with each handshake that the link completes.
const MAX_PROBE_WINDOW_COUNT: usize = 128;
/// Most addresses may be undialable or made up, so the dials have a bound too.
const MAX_DIALS_PER_REQUEST: usize = 4;

#[derive(Debug)]
pub(crate) struct HolderSearch {
    slice: SliceId,
    /// The most peers to ask for a holder. The caller may change it between polls.
    pub(crate) max_request_count: usize,
    started_at: Duration,
    next_query_at: Duration,
    next_dial_at: Duration,
    /// The last time at which an address was dialed, or the node had no peer.
    active_at: Duration,
    dialed: BTreeSet<SocketAddr>,
    /// The outbound peers that were asked for a holder.
    asked: BTreeSet<SocketAddr>,
    /// The start time of each probe that may still be open.
    probes: BTreeMap<SocketAddr, Duration>,
}

impl HolderSearch {
    pub(crate) fn new(now: Duration, slice: SliceId) -> Self {
        Self {
            slice,
            max_request_count: 0,
            started_at: now,
            next_query_at: now,
            next_dial_at: now,
            active_at: now,
            dialed: BTreeSet::new(),
            asked: BTreeSet::new(),
            probes: BTreeMap::new(),
        }
    }
}

impl Peering {
    /// Takes the slice id of an announcement, which is newer than that of the hello.
    pub(crate) fn record_slice(&mut self, id: ConnectionId, slice: SliceId, does_either_lack_slices: bool) {
        if let Some(connection) = self.connections.get_mut(id) {
            connection.info.slice = slice;
            connection.is_copy_peer = slice == self.slice && does_either_lack_slices;
        }
    }

    /// Whether a peer has dialed this node.
    pub(crate) fn is_node_dialable(&self) -> bool {
        self.reachability.estimate_dialability() == Some(true)
    }

    /// Continues `search`, and returns whether it has ended. The holders that it finds join like any other peers. A probe
    /// stays connected until `is_idle` accepts it.
    pub(crate) fn poll_search(
        &mut self,
        now: Duration,
        search: &mut HolderSearch,
        is_idle: impl Fn(ConnectionId) -> bool,
        actions: &mut Actions,
    ) -> bool {
        let accepts_claimants = now < search.started_at + CLAIMANT_TIMEOUT;
        if now >= search.next_dial_at {
            search.next_dial_at = now + DIAL_INTERVAL;
            let slice = search.slice;
            if accepts_claimants {
                let is_claimant =
                    |entry: &Entry| entry.record.as_ref().is_some_and(|record| record.slice == slice);
                self.dial_entries(now, search, DIALS_PER_ROUND, is_claimant);
            }
            self.poll_probes(now, search, is_idle, actions);
        }
        if now >= search.next_query_at && accepts_claimants {
            search.next_query_at = now + QUERY_INTERVAL;
            let idle = self.connections.iter_joined().filter(|(_, connection)| {
                connection.queries.requested_count.is_none() && !connection.info.is_introduced
            });
            for id in idle.map(|(id, _)| id).sample(&mut self.random, QUERIES_PER_INTERVAL) {
                self.query_holders(id, search.slice, actions);
            }
        }
        if self.connections.get_joined_count() == 0 {
            (search.started_at, search.active_at) = (now, now);
        }
        now >= search.active_at + QUIET_TIME.max(self.typical_rtt.unwrap_or_default() * QUIET_RTT_COUNT)
    }

    fn poll_probes(
        &mut self,
        now: Duration,
        search: &mut HolderSearch,
        is_idle: impl Fn(ConnectionId) -> bool,
        actions: &mut Actions,
    ) {
        let slow_delay = self.get_slow_dial_delay();
        let prompt_count =
            search.probes.values().filter(|&&started_at| now < started_at + slow_delay).count();
        let window_count = (DIALS_PER_ROUND + 2 * search.asked.len()).min(MAX_PROBE_WINDOW_COUNT);
        let dial_count = (search.max_request_count.saturating_sub(search.asked.len()).min(window_count))
            .saturating_sub(prompt_count)
            .min((search.max_request_count * MAX_DIALS_PER_REQUEST).saturating_sub(search.dialed.len()))
            .min(DIALS_PER_ROUND);
        let addresses = self.dial_entries(now, search, dial_count, |entry| entry.failure_count == 0);
        let needs_addresses = addresses.len() < dial_count;
        search.probes.extend(addresses.into_iter().map(|address| (address, now)));

        let outbound = self.connections.iter_joined().filter(|(_, connection)| connection.info.is_outbound);
        for id in Vec::from_iter(outbound.map(|(id, _)| id)) {
            let connection = self.connections.get(id).expect("the connection is open");
            let (address, can_query) =
                (connection.info.address, connection.queries.requested_count.is_none());
            if search.asked.len() < search.max_request_count && search.asked.insert(address) {
                self.request_holder(id, search.slice, actions);
                if can_query && needs_addresses {
                    send_message(actions, id, PeeringMessage::Query(self.start_query(now, id)));
                } else if can_query {
                    self.query_holders(id, search.slice, actions);
                }
            } else if can_query
                && !connection.introductions.awaits_holder
                && connection.info.slice != search.slice
                && connection.holdings.is_some()
                && self.get_outbound_count() > self.get_target_count()
                && is_idle(id)
                && search.probes.remove(&address).is_some()
            {
                self.close_connection(now, id, "has answered the search for a slice", actions);
            }
        }
    }

    /// Dials up to `max_count` addresses that `is_selected` accepts and that `search` has not dialed, and returns them.
    fn dial_entries(
        &mut self,
        now: Duration,
        search: &mut HolderSearch,
        max_count: usize,
        is_selected: impl Fn(&Entry) -> bool,
    ) -> Vec<SocketAddr> {
        if max_count == 0 {
            return Vec::new();
        }
        let connected: BTreeSet<_> =
            self.connections.iter().filter_map(|(_, connection)| connection.get_listen_address()).collect();
        let mut candidates: Vec<_> = (self.book.iter())
            .filter(|(address, entry)| {
                is_selected(entry) && entry.get_next_dial_time(true) <= now && self.book.is_allowed(*address)
            })
            .filter(|(address, _)| !search.dialed.contains(address) && !connected.contains(address))
            .map(|(address, entry)| (entry.source, address))
            .collect();
        candidates.shuffle(&mut self.random);
        let one_per_source: BTreeMap<_, _> = candidates.into_iter().collect();
        let mut addresses = one_per_source.into_values().sample(&mut self.random, max_count);
        addresses.retain(|&address| {
            self.book.authenticate(address) && self.dialer.queue_dial(address, 2 * DIALS_PER_ROUND)
        });
        if !addresses.is_empty() {
            search.dialed.extend(&addresses);
            search.active_at = now;
        }
        addresses
    }

    fn query_holders(&mut self, id: ConnectionId, slice: SliceId, actions: &mut Actions) {
        let records = self.book.iter().filter_map(|(_, entry)| entry.record.as_deref());
        let records: Vec<&PeerRecord> = records.filter(|record| record.slice == slice).collect();
        let mut known = RecordFilter::new(self.random.next_u64(), records.len());
        records.iter().for_each(|record| known.insert(record));
        if let Some(connection) = self.connections.get_mut(id) {
            connection.queries.requested_count = Some(RECORDS_PER_QUERY);
            connection.queries.requested_slice = Some(slice);
        }
        let query = Query { max_count: RECORDS_PER_QUERY, slice: Some(slice), known };
        send_message(actions, id, PeeringMessage::Query(query));
    }
}
