//! Finds out which certificates peers claim and this node lacks, and fetches the raw ones.
//!
//! Each node announces the summed weight of its intervals. A peer with a higher sum is asked for its index, and
//! then for the intervals in which its weight differs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use cistern_code::certificates::{HeightMask, IntervalSummary, get_interval, get_interval_heights};
use cistern_ledger::CHECKPOINT_INTERVAL;
use rand::RngExt;
use rangemap::RangeSet;

use super::backlog::Backlog;
use super::requests::{PROBE_HEIGHT_COUNT, SourceRequests, draw_heights};
use super::{create_need, draw_peers, shares_branch};
use crate::address::Subnet;
use crate::fetch::{Lateness, Peer, PendingRequest, Requester};
use crate::state::config::Role;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::certificate_job::IntervalClaim;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::message::{MAX_INTERVALS_PER_INDEX, Request};

/// The most requests for certificates that are on time, or being stored.
const MAX_ACTIVE_COUNT: usize = 8;
/// A peer that is further ahead is not asked for its whole index until this node has its headers.
const MAX_SOURCE_LEAD_BLOCKS: u64 = 20;
/// For a delivery, every peer is asked for a page of this many intervals.
const PAGE_INTERVAL_COUNT: u64 = 64;
/// The claims taken from one whole index. A peer with twice as many open ones is asked anew.
const MAX_CLAIM_COUNT: usize = 512;
/// Whole indexes are requested once a second, and more rarely if they have over this many intervals.
const INDEXED_INTERVALS_PER_S: u64 = 4096;
/// A peer with a lower sum fetches from this node until its sum is higher, unless it cannot. One is asked this often.
const LOWER_INDEX_INTERVAL: Duration = Duration::from_secs(60);
const MAX_INDEX_DELAY: Duration = Duration::from_secs(1024);

#[derive(Debug, Default)]
struct Source {
    /// The claims that may add to what the node holds, by interval.
    claims: BTreeMap<u64, IntervalClaim>,
    /// The heights for which `claims` is complete.
    indexed_heights: RangeSet<u64>,
    /// The heights for which it has sent no certificate on request, by claimed interval.
    denied_heights: BTreeMap<u64, HeightMask>,
    requests: SourceRequests,
    was_syncing: bool,
    /// The next height and the weight in its announcement, when `indexed_heights` was last known to be current.
    announced_state: (u64, u64),
    /// The claims of its next whole index are taken from this interval on, so that none is left out for ever.
    next_interval: u64,
    supplied_at: Option<Duration>,
    /// When the whole index was last requested, and the delay until the next time, which doubles while that is in vain.
    indexed_at: Duration,
    index_delay: Duration,
}

impl Source {
    /// The index of a peer that was catching up is void once it has caught up.
    fn has_indexed(&self, held_weight: u64, peer: &Peer, height: u64) -> bool {
        self.indexed_heights.contains(&height)
            && (!self.was_syncing || peer.is_syncing())
            && !self.has_gained_certificates(peer)
            && !self.has_changed_lower_weight(held_weight, peer)
    }

    /// Whether a loss of the peer has begun or ended since its index, or it has another weight below `held_weight`. New
    /// headers can explain the weight of a late certificate, and such a peer is rarely asked for its whole index.
    fn has_changed_lower_weight(&self, held_weight: u64, peer: &Peer) -> bool {
        let (weight, indexed_weight) = (peer.announcement.certificate_weight, self.announced_state.1);
        weight != indexed_weight && weight < indexed_weight.max(held_weight)
    }

    /// Whether a witness has announced further certificates since its index, apart from those of a few new headers.
    fn has_gained_certificates(&self, peer: &Peer) -> bool {
        !peer.is_syncing() && exceeds_weight(peer, self.announced_state)
    }

    fn expire_index(&mut self, held_weight: u64, peer: &Peer) {
        if self.has_gained_certificates(peer) || self.has_changed_lower_weight(held_weight, peer) {
            self.indexed_heights.clear();
        }
        self.announced_state = (peer.get_next_height(), peer.announcement.certificate_weight);
    }

    fn add_claims(&mut self, claims: impl Iterator<Item = (u64, IntervalClaim)>) {
        for (interval, claim) in claims {
            if self.claims.insert(interval, claim) != Some(claim) {
                self.denied_heights.remove(&interval);
            }
        }
    }

    /// The scheduled heights of `interval` whose header the node holds, and whose certificate this peer may still supply.
    fn list_open_heights(&self, node: &NodeState, interval: u64) -> Vec<u64> {
        let (held, heights) = (node.local.certificates.get_summary(interval), get_interval_heights(interval));
        let denied_heights = self.denied_heights.get(&interval).copied().unwrap_or_default();
        let closed_heights = held.raw_heights | held.coded_heights | denied_heights;
        let heights = heights.start + 1..heights.end.min(node.local.get_next_height());
        let schedule = node.config.certificate_schedule.as_ref();
        let is_scheduled = |height| schedule.is_none_or(|schedule| schedule.requires_certificate(height));
        heights.filter(|&height| !closed_heights.contains(height) && is_scheduled(height)).collect()
    }
}

/// Whether `claim` may exceed what the node holds. In the tip's interval, the headers that only `peer` has may explain that.
fn has_surplus(node: &NodeState, peer: &Peer, interval: u64, claim: &IntervalClaim) -> bool {
    let (held_weight, next_height) =
        (node.local.certificates.get_weight(interval), node.local.get_next_height());
    let lead_count = peer.get_next_height().saturating_sub(next_height);
    let count_heights = |weight: u32| u64::from(weight / IntervalSummary::HEIGHT_WEIGHT);
    if claim.has_pruned {
        // An empty response says nothing about the heights of its shards.
        return claim.weight != held_weight;
    }
    claim.weight > held_weight
        && (claim.has_loss()
            || interval < get_interval(next_height)
            || lead_count == 0
            || count_heights(claim.weight) > count_heights(held_weight) + lead_count)
}

/// A request for certificates that has no verdict yet.
struct OpenRequest {
    connection: ConnectionId,
    subnet: Option<Subnet>,
    interval: u64,
    is_on_time: bool,
    /// A probe is too small to keep its interval from other peers.
    is_probe: bool,
}

#[derive(Debug, Default)]
pub(super) struct CertificateSync {
    sources: BTreeMap<ConnectionId, Source>,
    index_at: Duration,
    lower_indexed_at: Duration,
    pub(super) backlog: Backlog,
}

impl CertificateSync {
    /// Whether a peer claims certificates of the interval of `height`, may yet do so, or is still receiving some.
    pub(super) fn has_potential_source(&self, node: &NodeState, fetcher: &Fetcher, height: u64) -> bool {
        let held_weight = node.local.certificates.total_weight;
        fetcher.peers.iter().filter(|(_, peer)| height < peer.get_shared_end()).any(|(connection, peer)| {
            peer.is_syncing()
                || !node.local.certificates.has_had_weight(peer.announcement.certificate_weight)
                    && self.sources.get(&connection).is_none_or(|source| {
                        !source.has_indexed(held_weight, peer, height)
                            || source.claims.contains_key(&get_interval(height))
                    })
        })
    }

    /// When a peer that claims further raw certificates last supplied one.
    pub(super) fn find_last_supply_time(&self) -> Option<Duration> {
        let sources =
            self.sources.values().filter(|source| source.claims.values().any(|claim| claim.has_raw));
        sources.filter_map(|source| source.supplied_at).max()
    }

    /// An index that was in vain before a batch of headers says nothing about that batch.
    pub(super) fn clear_index_delays(&mut self) {
        self.sources.values_mut().for_each(|source| source.index_delay = Duration::ZERO);
    }

    pub(super) fn has_coded_claim(&self, interval: u64) -> bool {
        self.sources.values().any(|source| source.claims.get(&interval).is_some_and(|claim| claim.has_pruned))
    }

    /// Takes the open `claims` of a peer's index of `intervals`, in ascending order.
    pub(super) fn add_index(
        &mut self,
        node: &NodeState,
        fetcher: &Fetcher,
        connection: ConnectionId,
        intervals: Range<u64>,
        mut claims: Vec<(u64, IntervalClaim)>,
    ) {
        let source = self.sources.entry(connection).or_default();
        let is_syncing = fetcher.peers.get(connection).is_some_and(Peer::is_syncing);
        if std::mem::replace(&mut source.was_syncing, is_syncing) != is_syncing
            || source.claims.len() > 2 * MAX_CLAIM_COUNT
        {
            (source.claims, source.indexed_heights, source.denied_heights) = Default::default();
        }
        // No weight of this node outweighs the claim of a loss, so it ends with the first index that lacks it.
        source.claims.retain(|interval, claim| {
            let is_kept = !claim.has_loss()
                || !intervals.contains(interval)
                || claims.binary_search_by_key(interval, |entry| entry.0).is_ok();
            if !is_kept {
                source.denied_heights.remove(interval);
            }
            is_kept
        });
        if intervals.end - intervals.start > PAGE_INTERVAL_COUNT {
            // A higher weight proves that an honest peer has a further certificate. A lower one may be of a subset.
            claims.retain(|entry| entry.1.has_raw);
            claims.sort_by_key(|&(interval, claim)| {
                (claim.weight < node.local.certificates.get_weight(interval), interval < source.next_interval)
            });
            claims.truncate(MAX_CLAIM_COUNT);
            source.next_interval = claims.last().map_or(0, |entry| entry.0 + 1);
            return source.add_claims(claims.into_iter());
        }
        fetcher
            .peers
            .get(connection)
            .into_iter()
            .for_each(|peer| source.expire_index(node.local.certificates.total_weight, peer));
        source.add_claims(claims.into_iter());
        let [start, end] =
            [intervals.start, intervals.end].map(|interval| get_interval_heights(interval).start);
        source.indexed_heights.insert(start..node.local.get_next_height().clamp(start + 1, end));
    }

    /// Removes the claims of `interval` that add nothing to certificates of `held_weight`. A higher weight stays
    /// although the peer has sent nothing, since it may have lost or pruned those certificates.
    pub(super) fn remove_met_claims(&mut self, interval: u64, held_weight: u32) {
        for Source { claims, denied_heights, .. } in self.sources.values_mut() {
            if let Some(claim) = claims.get(&interval)
                && !claim.may_add_to(held_weight)
                && (claim.weight <= held_weight || claim.is_met_loss(held_weight))
            {
                claims.remove(&interval);
                denied_heights.remove(&interval);
            }
        }
    }

    /// Takes the verified response to a request for `heights`. If the peer has supplied any of them, it returns those
    /// that the node holds now.
    pub(super) fn handle_stored(
        &mut self,
        node: &NodeState,
        connection: ConnectionId,
        (interval, heights): (u64, HeightMask),
        byte_count: u64,
        has_changed: bool,
    ) -> Option<HeightMask> {
        let (source, now) = (self.sources.get_mut(&connection)?, node.get_time());
        if has_changed {
            (source.index_delay, source.supplied_at) = (Duration::ZERO, Some(now));
            self.backlog.extend_deadline(now);
        }
        let sent_at = source.requests.find_request_time(interval, heights)?;
        source.requests.record_response(heights, byte_count, now - sent_at);
        let added_heights = heights - !node.local.certificates.get_summary(interval).raw_heights;
        // A response ends at the payload limit, so only one without any of `heights` denies them.
        if !has_changed && added_heights.is_empty() && source.claims.contains_key(&interval) {
            let denied_heights = source.denied_heights.entry(interval).or_default();
            *denied_heights = *denied_heights | heights;
        }
        has_changed.then_some(added_heights)
    }

    /// Deliveries wait in the intervals of `last_heights`, for the certificates that `is_awaited` accepts. Only they cause
    /// a request for one of the `deferred_intervals`.
    pub(super) fn poll(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        last_heights: &[u64],
        is_awaited: impl Fn(u64) -> bool,
        deferred_intervals: &RangeSet<u64>,
    ) {
        self.sources.retain(|&connection, source| {
            fetcher
                .peers
                .get(connection)
                .inspect(|peer| source.expire_index(node.local.certificates.total_weight, peer))
                .is_some()
        });
        self.cancel_obsolete_requests(fetcher, actions);
        self.request_certificates(node, fetcher, actions, last_heights, &is_awaited, deferred_intervals);
        let held_weight = node.local.certificates.total_weight;
        for &height in last_heights {
            let start = get_interval(height) / PAGE_INTERVAL_COUNT * PAGE_INTERVAL_COUNT;
            let need =
                create_need(Request::CertificateIndex { intervals: start..start + PAGE_INTERVAL_COUNT });
            let is_unindexed = |peer: &Peer, source: Option<&Source>| {
                source.is_none_or(|source| !source.has_indexed(held_weight, peer, height))
            };
            for connection in self.draw_sources(node, fetcher, is_unindexed) {
                fetcher.get_engine(node, actions).fetch_from(need.clone(), connection);
            }
        }
        if node.local.role != Role::Reader {
            self.request_whole_index(node, fetcher, actions);
        }
    }

    /// Draws among the peers that may have certificates which this node lacks.
    fn draw_sources(
        &self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        is_eligible: impl Fn(&Peer, Option<&Source>) -> bool,
    ) -> Vec<ConnectionId> {
        draw_peers(node, fetcher, |connection, peer| {
            is_eligible(peer, self.sources.get(&connection))
                && !node.local.certificates.has_had_weight(peer.announcement.certificate_weight)
        })
    }

    fn cancel_obsolete_requests(&self, fetcher: &mut Fetcher, actions: &mut Actions) {
        let is_obsolete = |pending: &PendingRequest| {
            let Request::Certificates { interval, heights } = pending.request else { return false };
            self.sources.get(&pending.connection).is_some_and(|source| {
                source.requests.find_request_time(interval, heights).is_some()
                    && !source.claims.contains_key(&interval)
            })
        };
        fetcher.requests.cancel_claims(Requester::Certificates, is_obsolete, actions);
    }

    /// A request is late after a time that received bytes do not extend. That time grows with each request for the
    /// interval, since the local link may be the cause.
    fn list_open_requests(&self, node: &NodeState, fetcher: &Fetcher) -> Vec<OpenRequest> {
        let requests = fetcher.requests.iter_claims(Requester::Certificates).filter_map(|pending| {
            let Request::Certificates { interval, heights } = pending.request else { return None };
            let source = self.sources.get(&pending.connection)?;
            Some((pending, source, interval, heights, source.requests.find_request_time(interval, heights)?))
        });
        let requests = Vec::from_iter(requests);
        let describe_request = |&(pending, source, interval, heights, sent_at): &(
            &PendingRequest,
            &Source,
            u64,
            HeightMask,
            Duration,
        )| {
            let copy_count =
                requests.iter().filter(|other| other.2 == interval && other.4 <= sent_at).count();
            let timeout = fetcher.requests.get_progress_timeout(&fetcher.peers, pending.byte_count);
            let max_lateness =
                if source.supplied_at.is_some() { Lateness::Lagging } else { Lateness::OnTime };
            OpenRequest {
                connection: pending.connection,
                subnet: fetcher.peers.get(pending.connection).map(|peer| peer.info.subnet),
                interval,
                is_on_time: pending.lateness <= max_lateness
                    && node.get_time() < sent_at + timeout * copy_count as u32,
                is_probe: source.requests.height_count.is_none()
                    && heights.count_heights() as usize <= PROBE_HEIGHT_COUNT,
            }
        };
        requests.iter().map(describe_request).collect()
    }

    /// The size of a request for `interval`, or `None` for a probe. No delivery depends on a peer of unknown speed while
    /// a fast one has the same interval.
    fn get_height_count(&self, connection: ConnectionId, interval: u64) -> Option<usize> {
        let is_fast_source = |source: &Source| {
            source.supplied_at.is_some() && source.requests.is_fast() && source.claims.contains_key(&interval)
        };
        (self.sources[&connection].requests.height_count)
            .or_else(|| self.sources.values().any(is_fast_source).then_some(CHECKPOINT_INTERVAL as usize))
    }

    /// Sources are drawn and not ranked, since liars answer first. The connections of a subnet take turns.
    fn request_certificates(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        last_heights: &[u64],
        is_awaited: &impl Fn(u64) -> bool,
        deferred_intervals: &RangeSet<u64>,
    ) {
        let is_reader = node.local.role == Role::Reader;
        let (now, mut open_requests) = (node.get_time(), self.list_open_requests(node, fetcher));
        let mut connections = self
            .draw_sources(node, fetcher, |_, source| source.is_some_and(|source| !source.claims.is_empty()));
        // A peer that is catching up also claims the scheduled certificates that it lacks.
        connections.sort_by_key(|&connection| fetcher.peers.get(connection).is_some_and(Peer::is_syncing));
        for connection in connections {
            let claims = &self.sources[&connection].claims;
            let awaited_claims =
                last_heights.iter().filter_map(|&height| claims.get_key_value(&get_interval(height)));
            let other_claims =
                claims.iter().filter(|entry| !is_reader && !deferred_intervals.contains(entry.0));
            let raw_claims = awaited_claims.chain(other_claims).filter(|entry| entry.1.has_raw);
            for interval in Vec::from_iter(raw_claims.take(2 * MAX_ACTIVE_COUNT).map(|entry| *entry.0)) {
                let active_requests = open_requests.iter().filter(|request| request.is_on_time);
                if active_requests.clone().count() >= MAX_ACTIVE_COUNT {
                    return;
                }
                let peer = fetcher.peers.get(connection).expect("drawn peers are connected");
                let subnet = Some(peer.info.subnet);
                if !fetcher.requests.is_source_free(now, Requester::Certificates, (connection, peer))
                    || active_requests
                        .clone()
                        .any(|other| other.subnet == subnet && other.connection != connection)
                {
                    break;
                }
                let height_count = self.get_height_count(connection, interval);
                let is_conflict = |other: &OpenRequest| {
                    other.connection == connection
                        || other.is_on_time && !other.is_probe && height_count.is_some()
                };
                if open_requests.iter().any(|other| other.interval == interval && is_conflict(other)) {
                    continue;
                }
                let source = self.sources.entry(connection).or_default();
                let mut open_heights = source.list_open_heights(node, interval);
                open_heights.retain(|&height| height < peer.get_shared_end());
                if open_heights.is_empty() {
                    source.claims.entry(interval).and_modify(|claim| claim.has_raw = false);
                    let held_weight = node.local.certificates.get_weight(interval);
                    if source
                        .claims
                        .get(&interval)
                        .is_some_and(|claim| !has_surplus(node, peer, interval, claim))
                    {
                        source.claims.remove(&interval);
                        source.denied_heights.remove(&interval);
                    }
                    self.remove_met_claims(interval, held_weight);
                    fetcher.requests.polls.schedule_poll(Requester::Certificates);
                    continue;
                }
                open_heights.retain(|&height| !is_reader || is_awaited(height));
                if open_heights.is_empty() {
                    continue;
                }
                let heights = draw_heights(
                    open_heights,
                    height_count.unwrap_or(PROBE_HEIGHT_COUNT),
                    is_awaited,
                    &mut fetcher.rng,
                );
                let need = create_need(Request::Certificates { interval, heights });
                if fetcher.get_engine(node, actions).fetch_from(need, connection).is_some() {
                    source.requests.record_request(now, interval, heights);
                    let is_probe = height_count.is_none();
                    open_requests.push(OpenRequest {
                        connection,
                        subnet,
                        interval,
                        is_on_time: true,
                        is_probe,
                    });
                }
            }
        }
    }

    fn request_whole_index(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
    ) -> Option<()> {
        let now = Some(node.get_time()).filter(|&now| now >= self.index_at)?;
        let interval_count = get_interval(node.local.get_tip()?.height) + 1;
        let includes_lower = now >= self.lower_indexed_at + LOWER_INDEX_INTERVAL;
        let claims_other = |peer: &Peer| {
            !peer.is_syncing()
                && peer.get_next_height() == node.local.get_next_height()
                && !node.local.certificates.has_had_weight(peer.announcement.certificate_weight)
        };
        // The weight of another branch says nothing about common history.
        let may_have_missing = |peer: &Peer| {
            !shares_branch(peer)
                && node
                    .local
                    .certificates
                    .first_missing_height
                    .is_some_and(|height| height < peer.get_shared_end())
        };
        let connections = draw_peers(node, fetcher, |connection, peer| {
            (claims_more(node, peer) || may_have_missing(peer) || includes_lower && claims_other(peer))
                && peer.get_next_height() <= node.local.get_next_height() + MAX_SOURCE_LEAD_BLOCKS
                && self
                    .sources
                    .get(&connection)
                    .is_none_or(|source| source.indexed_at + source.index_delay <= now)
        });
        let connection = *connections.first()?;
        let start = fetcher.rng.random_range(0..interval_count.div_ceil(MAX_INTERVALS_PER_INDEX))
            * MAX_INTERVALS_PER_INDEX;
        let intervals = start..interval_count.min(start + MAX_INTERVALS_PER_INDEX);
        fetcher
            .get_engine(node, actions)
            .fetch_from(create_need(Request::CertificateIndex { intervals }), connection)?;
        let (source, delay) = (
            self.sources.entry(connection).or_default(),
            Duration::from_secs(1 + interval_count / INDEXED_INTERVALS_PER_S),
        );
        (source.indexed_at, source.index_delay) =
            (now, (2 * source.index_delay).max(delay).min(MAX_INDEX_DELAY));
        self.index_at = now + delay;
        if fetcher.peers.get(connection).is_some_and(|peer| !claims_more(node, peer)) {
            self.lower_indexed_at = now;
        }
        Some(())
    }
}

/// Whether `peer` claims certificates that this node lacks, apart from those that come with the next few headers.
pub(super) fn claims_more(node: &NodeState, peer: &Peer) -> bool {
    shares_branch(peer)
        && exceeds_weight(peer, (node.local.get_next_height(), node.local.certificates.total_weight))
}

/// Whether `peer` claims more than `weight`, apart from the certificates of a few headers from `next_height` on.
fn exceeds_weight(peer: &Peer, (next_height, weight): (u64, u64)) -> bool {
    let lead_weight = match peer.get_next_height().saturating_sub(next_height) {
        // The hashes of two intervals may change too.
        block_count @ 1..=MAX_SOURCE_LEAD_BLOCKS => {
            (block_count + 2) * u64::from(IntervalSummary::HEIGHT_WEIGHT)
        }
        _ => 0,
    };
    peer.announcement.certificate_weight > weight.saturating_add(lead_weight)
}
