//! Fetches the raw certificates that peers have and this node lacks.
//!
//! Each node announces the summed weight of its intervals. A peer with a higher sum is asked for its index, and
//! then for the intervals in which it has a higher weight.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_code::certificates::{HeightMask, IntervalSummary, get_interval};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::{draw_peers, send_request};
use crate::fetch::Peer;
use crate::state::context::Context;
use crate::wire::certificate_job::IntervalClaim;
use crate::wire::ids::ConnectionId;
use crate::wire::message::{MAX_INTERVALS_PER_INDEX, Request};

/// With 40% of peers lying, all of this many sources are liars once in 1,500 draws, which costs one more draw.
const MAX_SOURCE_COUNT: usize = 8;
/// The most intervals that are requested or being stored.
const MAX_ACTIVE_COUNT: usize = 8;
/// A peer that is further ahead is no source until this node has its headers.
pub(super) const MAX_SOURCE_LEAD_BLOCKS: u64 = 20;
/// The pause after a source that supplied nothing. For that peer it doubles with each such attempt.
const FAILURE_DELAY: Duration = Duration::from_secs(1);
const MAX_FAILURE_COUNT: u32 = 10;

#[derive(Debug, Default)]
struct Source {
    /// The claimed weight of each interval to fetch. `None` asks also for heights that this node holds.
    offers: BTreeMap<u64, Option<u32>>,
    has_supplied: bool,
}

#[derive(Debug, Default)]
pub(super) struct CertificateSync {
    /// The peers whose index is requested and on time, or is being parsed.
    indexed_peers: BTreeSet<ConnectionId>,
    sources: BTreeMap<ConnectionId, Source>,
    /// The intervals that are requested and on time, or are being stored.
    claims: BTreeMap<u64, ConnectionId>,
    /// For each peer whose last attempts supplied nothing, their number and the time of the next.
    failures: BTreeMap<ConnectionId, (u32, Duration)>,
    index_at: Duration,
}

impl CertificateSync {
    pub(super) fn has_failed(&self, connection: ConnectionId) -> bool {
        self.failures.contains_key(&connection)
    }

    /// Lets the data of a late or refused request be requested from another peer.
    pub(super) fn release_claim(&mut self, connection: ConnectionId, request: &Request) {
        match *request {
            Request::Certificates { interval, .. } => {
                self.claims.retain(|&key, source| (key, *source) != (interval, connection))
            }
            _ => _ = self.indexed_peers.remove(&connection),
        }
    }

    /// Takes those of a peer's claims that exceed the local weight.
    pub(super) fn add_source(&mut self, source: ConnectionId, claims: &[(u64, IntervalClaim)]) {
        if self.indexed_peers.remove(&source) || self.sources.len() < MAX_SOURCE_COUNT {
            let offers = claims.iter().filter(|(_, claim)| claim.has_raw);
            let offers = offers.map(|(interval, claim)| (*interval, Some(claim.weight)));
            self.sources.entry(source).or_default().offers.extend(offers);
        }
    }

    /// Fetches all raw certificates that `source` has of `interval`.
    pub(super) fn add_full_fetch(&mut self, source: ConnectionId, interval: u64) {
        self.sources.entry(source).or_default().offers.insert(interval, None);
    }

    pub(super) fn handle_stored(
        &mut self,
        context: &Context,
        connection: ConnectionId,
        interval: u64,
        has_changed: bool,
    ) {
        self.claims.remove(&interval);
        let Some(source) = self.sources.get_mut(&connection) else { return };
        source.has_supplied |= has_changed;
        // A response ends at the payload limit, so an offer stays as long as it adds certificates.
        let weight = if has_changed { None } else { source.offers.remove(&interval).flatten() };
        if weight.is_some_and(|weight| weight > context.local.certificates.get_weight(interval)) {
            self.end_source(context, connection);
        }
    }

    /// Stops asking a peer that is slow, which says nothing about its claim.
    pub(super) fn suspend_source(&mut self, connection: ConnectionId) {
        self.sources.remove(&connection);
    }

    pub(super) fn end_source(&mut self, context: &Context, connection: ConnectionId) {
        let has_supplied = self.sources.remove(&connection).is_some_and(|source| source.has_supplied);
        let failure_count = self.failures.remove(&connection).map_or(0, |failure| failure.0);
        if !has_supplied && context.peers.get(connection).is_some_and(|peer| claims_more(context, peer)) {
            let (now, failure_count) = (context.get_time(), MAX_FAILURE_COUNT.min(failure_count + 1));
            self.failures.insert(connection, (failure_count, now + FAILURE_DELAY * (1 << failure_count)));
            self.index_at = now + FAILURE_DELAY;
        }
    }

    pub(super) fn poll(&mut self, context: &mut Context) {
        self.sources.retain(|&connection, _| context.peers.get(connection).is_some());
        self.failures.retain(|&connection, (_, retry_at)| {
            let peer = context.peers.get(connection);
            peer.is_some_and(|peer| context.get_time() < *retry_at || claims_more(context, peer))
        });
        let mut connections = Vec::from_iter(self.sources.keys().copied());
        connections.shuffle(&mut context.rng);
        for connection in connections {
            self.request_intervals(context, connection);
        }
        while self.indexed_peers.len() + self.sources.len() < MAX_SOURCE_COUNT
            && self.index_at <= context.get_time()
            && let Some(connection) = self.request_index(context)
        {
            self.indexed_peers.insert(connection);
        }
    }

    fn request_intervals(&mut self, context: &mut Context, connection: ConnectionId) {
        let Some(Source { offers, .. }) = self.sources.get_mut(&connection) else { return };
        let local = &context.local.certificates;
        let is_needed = |(&interval, weight): (&u64, &Option<u32>)| {
            weight.is_none_or(|weight| weight > local.get_weight(interval))
        };
        while offers.first_key_value().is_some_and(|offer| !is_needed(offer)) {
            offers.pop_first();
        }
        if offers.is_empty() {
            return self.end_source(context, connection);
        }
        let offers = offers.iter().filter(|offer| is_needed(*offer) && !self.claims.contains_key(offer.0));
        let requests =
            offers.take(MAX_ACTIVE_COUNT.saturating_sub(self.claims.len())).map(|(&interval, weight)| {
                let held = local.get_summary(interval);
                (interval, !weight.map_or(HeightMask::default(), |_| held.raw_heights | held.coded_heights))
            });
        for (interval, heights) in Vec::from_iter(requests) {
            if !context.peers.get(connection).is_some_and(|peer| peer.can_take_request(context.get_time())) {
                return;
            }
            send_request(context, connection, Request::Certificates { interval, heights });
            self.claims.insert(interval, connection);
        }
    }

    fn request_index(&self, context: &mut Context) -> Option<ConnectionId> {
        let interval_count = get_interval(context.local.get_tip()?.height) + 1;
        let now = context.get_time();
        // A random draw, since liars answer first.
        let connection = draw_peers(context, 1, |context, connection, peer| {
            claims_more(context, peer)
                && peer.get_next_height() <= context.local.get_next_height() + MAX_SOURCE_LEAD_BLOCKS
                && !self.indexed_peers.contains(&connection)
                && !self.sources.contains_key(&connection)
                && self.failures.get(&connection).is_none_or(|failure| failure.1 <= now)
        })
        .pop()?;
        let page = context.rng.random_range(0..interval_count.div_ceil(MAX_INTERVALS_PER_INDEX));
        let intervals =
            page * MAX_INTERVALS_PER_INDEX..interval_count.min((page + 1) * MAX_INTERVALS_PER_INDEX);
        send_request(context, connection, Request::CertificateIndex { intervals });
        Some(connection)
    }
}

/// Whether `peer` claims certificates that this node lacks, apart from those that come with the next few headers.
pub(super) fn claims_more(context: &Context, peer: &Peer) -> bool {
    let lead_weight = match peer.get_next_height().saturating_sub(context.local.get_next_height()) {
        // The hashes of two intervals may change too.
        block_count @ 1..=MAX_SOURCE_LEAD_BLOCKS => {
            (block_count + 2) * u64::from(IntervalSummary::HEIGHT_WEIGHT)
        }
        _ => 0,
    };
    peer.announcement.certificate_weight > context.local.certificates.total_weight + lead_weight
}
