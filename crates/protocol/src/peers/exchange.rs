//! Peer exchange: when to ask for records, and how to answer.
//!
//! A query carries a Bloom filter of the sender's records, so a response holds only what the sender lacks.
//! Queries are frequent while responses grow the address book, and back off when they do not.

use std::sync::Arc;
use std::time::Duration;

use cistern_code::SliceId;
use rand::RngExt;

use super::budget::TokenBucket;
use super::{Peering, add_jitter, send_message};
use crate::address::Scope;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::peering_message::{MAX_RECORDS_PER_MESSAGE, PeeringMessage, Query};
use crate::wire::record::PeerRecord;

const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// A shorter interval grows slowly, so that about 13 peers are asked before a lack of news slows the exchange.
const SLOW_BACKOFF_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SHORT_INTERVAL: Duration = Duration::from_secs(2);
const MAX_UNSATISFIED_INTERVAL: Duration = Duration::from_secs(20);
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(180);

/// The records that a node requests, or serves on one connection, at full speed: about 650 KB.
const RECORD_BURST_COUNT: usize = 6144;
const RECORDS_PER_S: usize = 2;

/// The size of a query when the book is full or the burst is spent.
const REFRESH_RECORD_COUNT: usize = 32;

/// What a query costs its sender at least, since each one scans the book.
const MIN_QUERY_COST: usize = 4;

/// A response that adds this many addresses suggests that many more are missing.
const LARGE_GROWTH_COUNT: usize = 8;

/// The schedule of this node's queries.
#[derive(Debug)]
pub(super) struct Exchange {
    pub next_query_at: Duration,
    interval: Duration,
    budget: TokenBucket,
}

impl Exchange {
    pub(super) fn new(now: Duration) -> Self {
        Self {
            next_query_at: Duration::MAX,
            interval: MIN_INTERVAL,
            budget: TokenBucket::new(now, RECORD_BURST_COUNT),
        }
    }

    /// Returns to the shortest interval.
    pub(super) fn restart(&mut self, now: Duration) {
        self.limit_interval(now, MIN_INTERVAL);
    }

    fn limit_interval(&mut self, now: Duration, limit: Duration) {
        self.interval = self.interval.min(limit).max(MIN_INTERVAL);
        self.next_query_at = self.next_query_at.min(now + self.interval);
    }
}

/// The queries on one connection, in both directions.
#[derive(Debug)]
pub(super) struct QueryState {
    /// The `max_count` of this node's unanswered query.
    pub requested_count: Option<u16>,
    /// The `slice` of that query.
    pub requested_slice: Option<SliceId>,
    /// Starts as the time of the connection, so that a peer gains no turn by reconnecting.
    queried_at: Duration,
    serving_budget: TokenBucket,
}

impl QueryState {
    pub(super) fn new(now: Duration) -> Self {
        Self {
            requested_count: None,
            requested_slice: None,
            queried_at: now,
            serving_budget: TokenBucket::new(now, RECORD_BURST_COUNT),
        }
    }
}

impl Peering {
    /// Builds a query that the caller sends on `id`.
    pub(super) fn start_query(&mut self, now: Duration, id: ConnectionId) -> Query {
        let max_count = if self.is_collecting(now) { MAX_RECORDS_PER_MESSAGE } else { REFRESH_RECORD_COUNT };
        self.exchange.budget.consume(max_count);
        if let Some(connection) = self.connections.get_mut(id) {
            connection.queries.requested_count = Some(max_count as u16);
            connection.queries.queried_at = now;
        }
        Query { max_count: max_count as u16, slice: None, known: self.book.build_filter(&mut self.random) }
    }

    pub(super) fn poll_exchange(&mut self, now: Duration, actions: &mut Actions) {
        // Half of the queries go to peers that this node chose, however many others connect to it.
        let prefers_outbound =
            self.connections.get_joined_outbound_count() > 0 && self.random.random_bool(0.5);
        // The peer that was asked least recently comes first. Independent draws can miss for a long time the only
        // connection that leads out of a cluster.
        let chosen = self
            .connections
            .iter_joined()
            .filter(|(_, connection)| {
                connection.queries.requested_count.is_none() && !connection.info.is_introduced
            })
            .filter(|(_, connection)| connection.info.is_outbound || !prefers_outbound)
            .min_by_key(|(_, connection)| (connection.queries.queried_at, self.random.random::<u32>()));
        if let Some((id, _)) = chosen {
            send_message(actions, id, PeeringMessage::Query(self.start_query(now, id)));
        }
        let max_interval = if self.demand.is_short || self.tour.is_active {
            MAX_SHORT_INTERVAL
        } else if self.get_outbound_count() < self.get_target_count() {
            MAX_UNSATISFIED_INTERVAL
        } else {
            MAX_IDLE_INTERVAL
        };
        // Once the burst is spent, frequent queries gain few records, and each lets a liar send a full message.
        if self.exchange.budget.refill(now, RECORDS_PER_S) < MAX_RECORDS_PER_MESSAGE {
            self.exchange.interval = self.exchange.interval.max(SLOW_BACKOFF_INTERVAL);
        }
        let growth_percent =
            if self.exchange.interval < SLOW_BACKOFF_INTERVAL && self.is_collecting(now) { 120 } else { 150 };
        self.exchange.interval = (self.exchange.interval * growth_percent / 100).min(max_interval);
        self.exchange.next_query_at = now + add_jitter(self.exchange.interval, &mut self.random);
    }

    pub(super) fn answer_query(
        &mut self,
        now: Duration,
        id: ConnectionId,
        mut query: Query,
        actions: &mut Actions,
    ) {
        let Some(connection) = self.connections.get_mut(id) else { return };
        let budget = &mut connection.queries.serving_budget;
        let available_count = budget.refill(now, RECORDS_PER_S);
        let mut records = Vec::new();
        if available_count >= MIN_QUERY_COST {
            query.max_count = query.max_count.min(available_count.min(MAX_RECORDS_PER_MESSAGE) as u16);
            let scope = Scope::from_ip(connection.info.address.ip());
            records = self.book.select_records(&query, connection.info.key, scope, &mut self.random);
            budget.consume(records.len().max(MIN_QUERY_COST));
        }
        send_message(actions, id, PeeringMessage::Records(records));
    }

    /// Returns the violation if the peer was not asked for this many records.
    pub(super) fn handle_records(
        &mut self,
        now: Duration,
        id: ConnectionId,
        records: Vec<Arc<PeerRecord>>,
    ) -> Result<(), String> {
        let Some(connection) = self.connections.get_mut(id) else { return Ok(()) };
        let requested_count = connection.queries.requested_count.take().map_or(0, usize::from);
        if records.len() > requested_count {
            return Err(format!("received {} records, but requested {requested_count}", records.len()));
        }
        if let Some(slice) = connection.queries.requested_slice.take() {
            let claimants = records.iter().filter(|record| record.slice == slice && record.key != self.key);
            claimants.for_each(|record| self.book.replace_untried_record(record));
        }
        self.exchange.budget.refund(requested_count - records.len());
        self.dialer.note_response(now, connection.info.handshake_rtt);
        if !records.is_empty() {
            let previous_length = self.book.len();
            let records = records.into_iter().filter(|record| record.key != self.key);
            self.book.insert_reported(records, connection.info.subnet);
            self.book.enforce_limits(&self.config, &mut self.random);
            self.note_growth(now, self.book.len().saturating_sub(previous_length));
        }
        Ok(())
    }

    /// Shortens the interval after the book gained `added_count` addresses.
    pub(super) fn note_growth(&mut self, now: Duration, added_count: usize) {
        if added_count > 0 && self.is_collecting(now) {
            let limit =
                if added_count >= LARGE_GROWTH_COUNT { MIN_INTERVAL } else { self.exchange.interval / 2 };
            self.exchange.limit_interval(now, limit);
        }
    }

    /// Whether the node asks for all addresses, and its last queries have added few or none.
    pub(crate) fn has_finished_discovery(&self) -> bool {
        !self.is_discovery_limited && self.exchange.interval >= SLOW_BACKOFF_INTERVAL
    }

    /// The budget bounds the traffic that liars can cause with made-up records.
    fn is_collecting(&mut self, now: Duration) -> bool {
        !self.is_discovery_limited
            && self.book.len() < self.config.max_address_count
            && self.exchange.budget.refill(now, RECORDS_PER_S) >= MAX_RECORDS_PER_MESSAGE
    }
}
