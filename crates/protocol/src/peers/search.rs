//! The search for the holders of one slice: small queries to the connected peers, and dials to the claimants.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use cistern_code::SliceId;
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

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
const SEARCH_TIMEOUT: Duration = Duration::from_secs(20);

/// How far a search has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SearchState {
    Running,
    /// Every claimant that the peers know was dialed.
    Exhausted,
    /// New claimants kept appearing, or the node had no peer to ask.
    TimedOut,
}

#[derive(Debug)]
pub(crate) struct HolderSearch {
    slice: SliceId,
    started_at: Duration,
    next_query_at: Duration,
    next_dial_at: Duration,
    /// The last time at which a claimant was dialed, or the node had no peer.
    active_at: Duration,
    dialed: BTreeSet<SocketAddr>,
}

impl HolderSearch {
    pub(crate) fn new(now: Duration, slice: SliceId) -> Self {
        Self {
            slice,
            started_at: now,
            next_query_at: now,
            next_dial_at: now,
            active_at: now,
            dialed: BTreeSet::new(),
        }
    }
}

impl Peering {
    /// Continues `search`. The holders that it finds join like any other peers.
    pub(crate) fn poll_search(
        &mut self,
        now: Duration,
        search: &mut HolderSearch,
        actions: &mut Actions,
    ) -> SearchState {
        if now >= search.next_dial_at {
            search.next_dial_at = now + DIAL_INTERVAL;
            self.dial_claimants(now, search);
        }
        if now >= search.next_query_at {
            search.next_query_at = now + QUERY_INTERVAL;
            self.query_holders(search.slice, actions);
        }
        if self.connections.get_joined_count() == 0 {
            search.active_at = now;
        }
        if now >= search.active_at + QUIET_TIME.max(self.typical_rtt.unwrap_or_default() * QUIET_RTT_COUNT) {
            SearchState::Exhausted
        } else if now >= search.started_at + SEARCH_TIMEOUT {
            SearchState::TimedOut
        } else {
            SearchState::Running
        }
    }

    fn dial_claimants(&mut self, now: Duration, search: &mut HolderSearch) {
        let connected: BTreeSet<_> =
            self.connections.iter().filter_map(|(_, connection)| connection.get_listen_address()).collect();
        let mut claimants: Vec<_> = (self.book.iter())
            .filter(|(_, entry)| entry.record.as_ref().is_some_and(|record| record.slice == search.slice))
            .filter(|(address, entry)| {
                entry.get_next_dial_time(true) <= now && self.book.is_allowed(*address)
            })
            .filter(|(address, _)| !search.dialed.contains(address) && !connected.contains(address))
            .map(|(address, entry)| (entry.source, address))
            .collect();
        claimants.shuffle(&mut self.random);
        let one_per_source: BTreeMap<_, _> = claimants.into_iter().collect();
        for address in one_per_source.into_values().sample(&mut self.random, DIALS_PER_ROUND) {
            if self.book.authenticate(address) && self.dialer.queue_dial(address, 2 * DIALS_PER_ROUND) {
                search.dialed.insert(address);
                search.active_at = now;
            }
        }
    }

    fn query_holders(&mut self, slice: SliceId, actions: &mut Actions) {
        let records = self.book.iter().filter_map(|(_, entry)| entry.record.as_deref());
        let records: Vec<&PeerRecord> = records.filter(|record| record.slice == slice).collect();
        let idle = self.connections.iter_joined().filter(|(_, connection)| {
            connection.queries.requested_count.is_none() && !connection.info.is_introduced
        });
        let receivers: Vec<ConnectionId> =
            idle.map(|(id, _)| id).sample(&mut self.random, QUERIES_PER_INTERVAL);
        for id in receivers {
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
}
