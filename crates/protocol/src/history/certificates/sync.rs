//! Finds out which certificates peers claim and this node lacks, and fetches the raw ones.
//!
//! Each node announces the summed weight of its intervals. A peer with a higher sum is asked for its index, and
//! then for the intervals in which its weight differs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use cistern_code::certificates::{IntervalSummary, get_interval, get_interval_heights};
use rand::RngExt;
use rangemap::RangeSet;

use super::{DELIVERY_TIMEOUT, create_need, draw_peers};
use crate::fetch::{Lateness, Peer, Requester};
use crate::state::context::Context;
use crate::wire::certificate_job::IntervalClaim;
use crate::wire::ids::ConnectionId;
use crate::wire::message::{MAX_INTERVALS_PER_INDEX, Request};

/// The most intervals that are requested and on time, or being stored.
const MAX_ACTIVE_COUNT: usize = 8;
/// A peer that is further ahead is not asked for its whole index until this node has its headers.
const MAX_SOURCE_LEAD_BLOCKS: u64 = 20;
/// For a delivery, every peer is asked for a page of this many intervals.
const PAGE_INTERVAL_COUNT: u64 = 64;
/// The claims taken from one whole index. A peer with twice as many open ones is asked anew.
const MAX_CLAIM_COUNT: usize = 512;
/// Whole indexes are requested once a second, and more rarely if they have over this many intervals.
const INDEXED_INTERVALS_PER_S: u64 = 4096;
const MAX_INDEX_DELAY: Duration = Duration::from_secs(1024);

/// Whether a peer has a certificate of one interval that this node lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Answer {
    Denial,
    /// It has fewer, which may be other ones.
    Unknown,
    Claim,
    /// A claim of raw certificates, for which the peer has not had its turn.
    QueuedClaim,
}

impl Answer {
    pub(super) fn is_claim(self) -> bool {
        matches!(self, Self::Claim | Self::QueuedClaim)
    }
}

#[derive(Debug, Default)]
struct Source {
    /// The claims that may add to what the node holds, by interval.
    claims: BTreeMap<u64, IntervalClaim>,
    /// The heights for which `claims` is complete.
    indexed_heights: RangeSet<u64>,
    was_syncing: bool,
    has_had_request: bool,
    supplied_at: Option<Duration>,
    /// When the whole index was last requested, and the delay until the next time, which doubles while that is in vain.
    indexed_at: Duration,
    index_delay: Duration,
}

impl Source {
    /// The index of a peer that was catching up is void once it has caught up.
    fn has_indexed(&self, peer: &Peer, height: u64) -> bool {
        self.indexed_heights.contains(&height) && (!self.was_syncing || peer.is_syncing())
    }
}

#[derive(Debug, Default)]
pub(super) struct CertificateSync {
    sources: BTreeMap<ConnectionId, Source>,
    index_at: Duration,
}

impl CertificateSync {
    /// The answer for the interval of `last_height`, up to that height.
    pub(super) fn get_answer(
        &self,
        context: &Context,
        (connection, peer): (ConnectionId, &Peer),
        last_height: u64,
    ) -> Answer {
        let (local, interval) = (&context.local.certificates, get_interval(last_height));
        let total_weight = peer.announcement.certificate_weight;
        if local.has_had_weight(total_weight) {
            return Answer::Denial;
        }
        let Some(source) =
            self.sources.get(&connection).filter(|source| source.has_indexed(peer, last_height))
        else {
            return if total_weight > local.total_weight { Answer::Claim } else { Answer::Unknown };
        };
        let is_queued = !source.has_had_request && peer.can_take_request(context.get_time());
        match source.claims.get(&interval) {
            None => Answer::Denial,
            Some(claim) if claim.weight < local.get_weight(interval) => Answer::Unknown,
            Some(claim) if claim.has_raw && is_queued => Answer::QueuedClaim,
            Some(_) => Answer::Claim,
        }
    }

    /// Whether a peer that has just supplied certificates claims further raw ones.
    pub(super) fn is_catching_up(&self, now: Duration) -> bool {
        self.sources.values().any(|source| {
            source.supplied_at.is_some_and(|time| now < time + DELIVERY_TIMEOUT)
                && source.claims.values().any(|claim| claim.has_raw)
        })
    }

    pub(super) fn has_coded_claim(&self, interval: u64) -> bool {
        self.sources.values().any(|source| source.claims.get(&interval).is_some_and(|claim| claim.has_pruned))
    }

    /// Takes the open `claims` of a peer's index of `intervals`.
    pub(super) fn add_index(
        &mut self,
        context: &Context,
        connection: ConnectionId,
        intervals: Range<u64>,
        claims: Vec<(u64, IntervalClaim)>,
    ) {
        let source = self.sources.entry(connection).or_default();
        let is_syncing = context.peers.get(connection).is_some_and(Peer::is_syncing);
        if std::mem::replace(&mut source.was_syncing, is_syncing) != is_syncing
            || source.claims.len() > 2 * MAX_CLAIM_COUNT
        {
            (source.claims, source.indexed_heights) = Default::default();
        }
        if intervals.end - intervals.start > PAGE_INTERVAL_COUNT {
            return source
                .claims
                .extend(claims.into_iter().filter(|entry| entry.1.has_raw).take(MAX_CLAIM_COUNT));
        }
        source.claims.extend(claims);
        let [start, end] =
            [intervals.start, intervals.end].map(|interval| get_interval_heights(interval).start);
        source.indexed_heights.insert(start..context.local.get_next_height().clamp(start + 1, end));
    }

    /// Removes the claims of `interval` that add nothing to certificates of `held_weight`.
    pub(super) fn remove_met_claims(&mut self, interval: u64, held_weight: u32) {
        for Source { claims, .. } in self.sources.values_mut() {
            if claims.get(&interval).is_some_and(|claim| !claim.may_add_to(held_weight)) {
                claims.remove(&interval);
            }
        }
    }

    /// A response ends at the payload limit, so a claim stays as long as it adds certificates.
    pub(super) fn handle_stored(
        &mut self,
        context: &Context,
        connection: ConnectionId,
        interval: u64,
        has_changed: bool,
    ) {
        let Some(source) = self.sources.get_mut(&connection) else { return };
        if has_changed {
            (source.index_delay, source.supplied_at) = (Duration::ZERO, Some(context.get_time()));
        } else if let Some(claim) = source.claims.get_mut(&interval) {
            claim.has_raw = false;
            self.remove_met_claims(interval, context.local.certificates.get_weight(interval));
        }
    }

    /// Deliveries wait for the answers for `last_heights`.
    pub(super) fn poll(&mut self, context: &mut Context, last_heights: &[u64]) {
        self.sources.retain(|&connection, _| context.peers.get(connection).is_some());
        self.request_certificates(context, last_heights);
        for height in last_heights {
            let start = get_interval(*height) / PAGE_INTERVAL_COUNT * PAGE_INTERVAL_COUNT;
            let need =
                create_need(Request::CertificateIndex { intervals: start..start + PAGE_INTERVAL_COUNT });
            let is_unindexed = |peer: &Peer, source: Option<&Source>| {
                source.is_none_or(|source| !source.has_indexed(peer, *height))
            };
            for connection in self.draw_sources(context, is_unindexed) {
                context.get_engine().fetch_from(need.clone(), connection);
            }
        }
        self.request_whole_index(context);
    }

    /// Draws among the peers that may have certificates which this node lacks.
    fn draw_sources(
        &self,
        context: &mut Context,
        is_eligible: impl Fn(&Peer, Option<&Source>) -> bool,
    ) -> Vec<ConnectionId> {
        draw_peers(context, |context, connection, peer| {
            is_eligible(peer, self.sources.get(&connection))
                && !context.local.certificates.has_had_weight(peer.announcement.certificate_weight)
        })
    }

    /// Sources are drawn and not ranked, since liars answer first.
    fn request_certificates(&mut self, context: &mut Context, last_heights: &[u64]) {
        let requests = context.requests.iter_claims(Requester::Certificates);
        let mut active_intervals =
            BTreeSet::from_iter(requests.filter_map(|pending| match pending.request {
                Request::Certificates { interval, .. } if pending.lateness == Lateness::OnTime => {
                    Some(interval)
                }
                _ => None,
            }));
        for connection in
            self.draw_sources(context, |_, source| source.is_some_and(|source| !source.claims.is_empty()))
        {
            let Source { claims, has_had_request, .. } = self.sources.entry(connection).or_default();
            let awaited_claims =
                last_heights.iter().filter_map(|&height| claims.get_key_value(&get_interval(height)));
            for (&interval, _) in
                awaited_claims.chain(&*claims).filter(|entry| entry.1.has_raw).take(2 * MAX_ACTIVE_COUNT)
            {
                if active_intervals.len() >= MAX_ACTIVE_COUNT {
                    return;
                }
                let held = context.local.certificates.get_summary(interval);
                let need = create_need(Request::Certificates {
                    interval,
                    heights: !(held.raw_heights | held.coded_heights),
                });
                if !active_intervals.contains(&interval)
                    && context.get_engine().fetch_among(need, &[connection]).is_some()
                {
                    active_intervals.insert(interval);
                    *has_had_request = true;
                }
            }
        }
    }

    fn request_whole_index(&mut self, context: &mut Context) -> Option<()> {
        let now = Some(context.get_time()).filter(|&now| now >= self.index_at)?;
        let interval_count = get_interval(context.local.get_tip()?.height) + 1;
        let connections = draw_peers(context, |context, connection, peer| {
            claims_more(context, peer)
                && peer.get_next_height() <= context.local.get_next_height() + MAX_SOURCE_LEAD_BLOCKS
                && self
                    .sources
                    .get(&connection)
                    .is_none_or(|source| source.indexed_at + source.index_delay <= now)
        });
        let connection = *connections.first()?;
        let start = context.rng.random_range(0..interval_count.div_ceil(MAX_INTERVALS_PER_INDEX))
            * MAX_INTERVALS_PER_INDEX;
        let intervals = start..interval_count.min(start + MAX_INTERVALS_PER_INDEX);
        context.get_engine().fetch_from(create_need(Request::CertificateIndex { intervals }), connection)?;
        let (source, delay) = (
            self.sources.entry(connection).or_default(),
            Duration::from_secs(1 + interval_count / INDEXED_INTERVALS_PER_S),
        );
        (source.indexed_at, source.index_delay) =
            (now, (2 * source.index_delay).max(delay).min(MAX_INDEX_DELAY));
        self.index_at = now + delay;
        Some(())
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
