//! Decides for which intervals shards are fetched, and what they allow. See `journal/certificate-shards.md`.
//!
//! Each interval has a fetch of its own. Certificates that are new to the node are stored raw, and only a proof of
//! holders replaces them by a shard. A root that the manifest keys have signed stands for their signers' proof.

mod audit;
mod backoff;
mod cache;
mod copy;
mod evaluation;
mod fetch;
mod offers;
mod proof;
mod responses;
mod visits;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use cistern_code::certificates::{HeightMask, IntervalSummary, get_interval_heights};
use cistern_ledger::Certificate;
use rand::RngExt;
use rangemap::RangeSet;

use self::audit::ShardAudit;
use self::backoff::Backoff;
use self::cache::RecoveryCache;
use self::copy::{ShardCopier, list_epoch_intervals};
use self::fetch::{DIAL_TIME, ShardFetch};
use self::offers::Offers;
use self::proof::{check_dialability, prepare_proof};
use crate::fetch::{PendingRequest, Requester};
use crate::peers::Peering;
use crate::state::blame::blame_false_shard;
use crate::state::config::Role;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::certificate_job::{IntervalClaim, IntervalDescription, IntervalReport};
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::job::LocalError;
use crate::wire::message::Request;

/// The shards that all fetches hold, beside the budget for reads. It exceeds 64 responses of the largest size.
const BASE_SHARD_BYTES: u64 = 18 << 20;
/// Raw certificates may exceed their share of the cap by this part of the fixed 1 MiB that a directory may add.
const MAX_EXCESS_BYTES: u64 = 256 << 10;
/// The concurrent fetches for streams, and the others. There are fewer if their bundles exceed the memory.
const MAX_READ_COUNT: usize = 16;
const MAX_BACKGROUND_COUNT: usize = 8;

/// Why the shards of an interval are fetched, in the order of precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    /// A stream needs certificates that are only coded.
    Read,
    /// An archive is to be deleted.
    Archive,
    /// The node's shard is to be deleted.
    Drain,
    /// The node checks that its shard is still of use.
    Audit,
    /// The raw certificates exceed the cap.
    Prune,
    /// The node lacks scheduled certificates that are only coded.
    Adopt,
    /// The node verifies the signatures of a bundle whose shard it has copied.
    Verify,
}

const PURPOSES: [Purpose; 7] = [
    Purpose::Read,
    Purpose::Archive,
    Purpose::Drain,
    Purpose::Audit,
    Purpose::Prune,
    Purpose::Adopt,
    Purpose::Verify,
];

impl Purpose {
    /// Whether it needs the response of every peer, and not only 64 shards.
    fn counts_holders(self) -> bool {
        self == Self::Audit || self.permits_deletion()
    }

    fn permits_deletion(self) -> bool {
        matches!(self, Self::Archive | Self::Drain | Self::Prune)
    }
}

/// The intervals of one purpose take turns, so that one that fails holds back no other.
#[derive(Clone, Copy, Debug, Default)]
struct Cursor {
    next_interval: u64,
    /// After a failure they are fetched one at a time, until one succeeds.
    has_failed: bool,
}

#[derive(Debug, Default)]
pub(super) struct Shards {
    /// The intervals that streams are about to need.
    pub(super) read_intervals: RangeSet<u64>,
    /// Those in which a stream awaits a certificate, and a peer claims shards.
    pub(super) claimed_intervals: BTreeSet<u64>,
    /// The heights of an archive's certificates that are not yet known to be saved, by interval.
    pub(super) archived_heights: BTreeMap<u64, HeightMask>,
    /// The intervals whose pruned certificates a leaving node must find saved, and those for which it just has.
    pub(super) drained_intervals: RangeSet<u64>,
    pub(super) proven_intervals: RangeSet<u64>,
    /// The number of audits of epochs that have started.
    pub(super) audit_count: u64,
    /// The most bytes that the certificates of a fetched interval have.
    pub(super) max_interval_bytes: u64,
    /// When the shards of each of `read_intervals` first failed to suffice.
    read_failure_times: BTreeMap<u64, Duration>,
    /// At most one for each interval, oldest first.
    fetches: Vec<ShardFetch>,
    /// Whether the raw certificates exceed [`MAX_EXCESS_BYTES`], or did before the prunes that are in progress.
    is_pruning: bool,
    /// Whether the node has kept connections for a proof. They stay for the other intervals that need one.
    has_standing_proof: bool,
    /// A successor that has adopted the shard of an interval never fetches it raw, so a leaving node prunes all that it can.
    is_leaving: bool,
    /// When the proofs are evaluated again, even if no response arrives.
    next_evaluation_at: Duration,
    cursors: [Cursor; PURPOSES.len()],
    /// Delays the next proof by visits after one has failed, on a node that cannot keep the connections instead.
    tour_backoff: Backoff,
    /// Delays the next proof of one of `drained_intervals` after one has failed.
    drain_backoff: Backoff,
    cache: RecoveryCache,
    offers: Offers,
    audit: ShardAudit,
    pub(super) copier: ShardCopier,
}

impl Shards {
    /// Whether the node has yet to fetch shards for a claim that is likely true.
    pub(super) fn is_adopting(&self) -> bool {
        self.offers.has_credible_offer()
    }

    /// Whether a stream needs shards of `interval`, and they or the raw certificates that replace them may still arrive.
    pub(super) fn is_read_pending(&self, node: &NodeState, interval: u64) -> bool {
        self.is_needed(node, Purpose::Read, interval)
            && self.read_failure_times.get(&interval).is_none_or(|&time| node.get_time() < time + DIAL_TIME)
    }

    pub(super) fn end_drain_proofs(&mut self) {
        (self.drained_intervals, self.proven_intervals, self.drain_backoff) = Default::default();
        self.fetches.retain(|fetch| fetch.purpose != Purpose::Drain);
    }

    pub(super) fn get_cached_heights(&self, interval: u64) -> HeightMask {
        self.cache.get_heights(interval)
    }

    /// An interval for which many holders are needed, if any.
    pub(super) fn find_fetched_interval(&self, node: &NodeState) -> Option<u64> {
        self.fetches.first().map(|fetch| fetch.interval).or_else(|| self.find_prunable_interval(node))
    }

    /// Takes the `claims` of an index of `source` that may add to what the node holds.
    pub(super) fn add_claims(
        &mut self,
        node: &NodeState,
        fetcher: &Fetcher,
        source: ConnectionId,
        claims: &[(u64, IntervalClaim)],
    ) {
        let claims = claims.iter().filter(|&&(interval, claim)| {
            // Without a schedule, only a higher weight suggests that a missing certificate exists.
            claim.has_pruned
                && node.local.role != Role::Reader
                && (node.config.certificate_schedule.is_some()
                    || claim.weight > node.local.certificates.get_weight(interval))
                && has_all_headers(node, interval)
                && !get_missing_heights(node, interval).is_empty()
        });
        let intervals = RangeSet::from_iter(claims.map(|&(interval, _)| interval..interval + 1));
        if let Some(info) = fetcher.peers.find_sender(source).filter(|_| !intervals.is_empty()) {
            let next_interval = self.cursors[Purpose::Adopt as usize].next_interval;
            self.offers.add_offer(fetcher, info.subnet, intervals, next_interval);
        }
    }

    /// The summary of `interval` has replaced `previous`.
    pub(super) fn handle_change(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        interval: u64,
        previous: IntervalSummary,
    ) {
        let summary = node.local.certificates.get_summary(interval);
        if summary.get_held_heights().overlaps(!previous.get_held_heights()) {
            self.offers.record_success(interval);
        }
        if previous.get_pruned_heights().overlaps(!summary.get_pruned_heights()) {
            self.audit.record_restoration(node, fetcher, interval);
        }
        self.find_fetch(interval).into_iter().for_each(|fetch| fetch.has_changed = true);
    }

    pub(super) fn set_description(&mut self, interval: u64, description: IntervalDescription) {
        self.max_interval_bytes = self.max_interval_bytes.max(description.bundle_bytes);
        if let Some(fetch) = self.find_fetch(interval) {
            fetch.description = Some(description);
        }
    }

    /// Returns whether the response has become a copy.
    pub(super) fn add_response(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        source: ConnectionId,
        request: &Request,
        reports: Vec<IntervalReport>,
    ) -> bool {
        let report = reports.into_iter().next().unwrap_or_default();
        let is_copy = self.copier.handle_response(node, fetcher, (source, request), &report);
        if let Some(fetch) = self.fetches.iter_mut().find(|fetch| fetch.request == *request) {
            fetch.add_report(node, peering, fetcher, source, report);
            self.limit_memory(node);
        }
        is_copy
    }

    pub(super) fn handle_recovered(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        interval: u64,
        liars: Vec<ConnectionId>,
        result: Result<BTreeMap<u64, Certificate>, LocalError>,
    ) {
        for &liar in &liars {
            blame_false_shard(node, peering, fetcher, actions, liar, interval);
        }
        if let Some(fetch) = self.find_fetch(interval) {
            fetch.end_decoding(peering, fetcher, &BTreeSet::from_iter(liars), result.is_err());
        }
        match result {
            Ok(certificates) if certificates.is_empty() => {}
            Ok(certificates) => {
                let byte_count = self.cache.add_certificates(actions, interval, certificates);
                self.max_interval_bytes = self.max_interval_bytes.max(byte_count);
            }
            Err(error) => fetcher.pause_requester(node, Requester::Certificates, error),
        }
    }

    pub(super) fn poll(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
    ) {
        self.cache.evict_idle_entries(actions, &self.read_intervals);
        self.read_failure_times.retain(|interval, _| self.read_intervals.contains(interval));
        self.audit.poll(node, fetcher, self.audit_count);
        self.is_leaving = peering.is_leaving();
        self.is_pruning = node.local.certificates.status.unsaved_certificate_bytes > MAX_EXCESS_BYTES
            || self.is_leaving
            || !self.cursors[Purpose::Prune as usize].has_failed
                && self.fetches.iter().any(|fetch| fetch.purpose == Purpose::Prune);
        self.has_standing_proof = self.needs_standing_proof(node)
            && (self.fetches.iter().any(|fetch| fetch.purpose == Purpose::Prune)
                || self.find_prunable_interval(node).is_some());
        self.review_witnesses(node, peering, actions);
        for _ in 0..self.fetches.len() {
            let mut fetch = self.fetches.remove(0);
            if fetch.is_decoding
                || self.update_purpose(node, peering, fetcher, &mut fetch)
                    && self.evaluate_fetch(node, peering, fetcher, actions, &mut fetch)
            {
                self.fetches.push(fetch);
            }
        }
        for purpose in PURPOSES {
            while self.has_capacity(node, purpose)
                && let Some(interval) = self.select_interval(node, peering, fetcher, purpose)
            {
                self.start_fetch(node, peering, fetcher, actions, purpose, interval);
            }
        }
        let is_obsolete = |claim: &PendingRequest| {
            matches!(claim.request, Request::CertificateShards { .. } | Request::ArchivedShard { .. })
                && self.fetches.iter().all(|fetch| fetch.request != claim.request)
                && !self.copier.is_needed(node, &claim.request)
        };
        fetcher.requests.cancel_claims(Requester::Certificates, is_obsolete, actions);
        self.fetches.sort_by_key(|fetch| fetch.purpose != Purpose::Read);
        self.fetches.iter_mut().for_each(|fetch| fetch.request_shards(node, fetcher, actions));
    }

    fn find_fetch(&mut self, interval: u64) -> Option<&mut ShardFetch> {
        self.fetches.iter_mut().find(|fetch| fetch.interval == interval)
    }

    /// Drops the data of the bundles that are needed least, and then of those with the fewest holders.
    fn limit_memory(&mut self, node: &NodeState) {
        let mut groups =
            Vec::from_iter(self.fetches.iter_mut().flat_map(|fetch| fetch.responses.groups.values_mut()));
        let mut byte_count: u64 = groups.iter().map(|group| group.byte_count).sum();
        if byte_count > get_memory_bytes(node) {
            groups.sort_by_cached_key(|group| (group.usage, group.iter_counted_indices().count()));
        }
        for group in groups {
            if byte_count > get_memory_bytes(node) {
                byte_count -= group.byte_count;
                group.discard_data();
            }
        }
    }

    /// The heights of `interval` for which `purpose` needs shards.
    fn get_needed_heights(&self, node: &NodeState, purpose: Purpose, interval: u64) -> HeightMask {
        let (local, heights) = (&node.local, get_interval_heights(interval));
        let (summary, cached_heights) =
            (local.certificates.get_summary(interval), self.cache.get_heights(interval));
        let is_read = self.read_intervals.contains(&interval);
        match purpose {
            Purpose::Archive => self.archived_heights.get(&interval).copied().unwrap_or_default(),
            Purpose::Drain if self.drained_intervals.contains(&interval) => summary.get_pruned_heights(),
            _ if !has_all_headers(node, interval) => HeightMask::default(),
            Purpose::Read if is_read && self.claimed_intervals.contains(&interval) => {
                !(summary.raw_heights | cached_heights)
            }
            Purpose::Read if is_read => summary.get_pruned_heights() - cached_heights,
            Purpose::Audit if self.audit.intervals.contains(&interval) => summary.get_pruned_heights(),
            Purpose::Prune
                if summary.excess_bytes > 0
                    && !(is_read && summary.raw_heights.overlaps(!cached_heights))
                    && heights.end <= local.get_unsealed_heights().start
                    && !local.get_inventory().raw_heights.overlaps(&heights) =>
            {
                summary.raw_heights
            }
            Purpose::Adopt if self.offers.contains(interval) => get_missing_heights(node, interval),
            Purpose::Verify if self.copier.checked_intervals.contains(&interval) => {
                summary.get_pruned_heights()
            }
            _ => HeightMask::default(),
        }
    }

    fn is_needed(&self, node: &NodeState, purpose: Purpose, interval: u64) -> bool {
        !self.get_needed_heights(node, purpose, interval).is_empty()
    }

    /// Returns whether `fetch` still has a purpose. One that has stored certificates raw goes on to prove them saved,
    /// which reuses its responses.
    fn update_purpose(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &Fetcher,
        fetch: &mut ShardFetch,
    ) -> bool {
        let (interval, previous) = (fetch.interval, fetch.purpose);
        if self.is_needed(node, Purpose::Read, interval) {
            fetch.purpose = Purpose::Read;
        } else if !self.is_needed(node, previous, interval) {
            self.cursors[previous as usize].has_failed = false;
            if previous.permits_deletion() {
                peering.record_quorum(node.now);
                self.tour_backoff = Backoff::default();
            }
            fetch.purpose = Purpose::Prune;
            if !(self.is_needed(node, Purpose::Prune, interval)
                && self.has_capacity(node, Purpose::Prune)
                && self.prepare_proof(node, peering, fetcher, interval))
            {
                return false;
            }
        }
        fetch.has_changed |= fetch.purpose != previous;
        fetch.needed_heights = self.get_needed_heights(node, fetch.purpose, interval);
        true
    }

    fn needs_standing_proof(&self, node: &NodeState) -> bool {
        node.config.has_sockets_for_holders()
            && (self.has_standing_proof
                || self.cursors[Purpose::Prune as usize].has_failed
                || self.is_leaving
                || node.local.certificates.pruned_intervals.is_empty())
    }

    fn prepare_proof(
        &self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &Fetcher,
        interval: u64,
    ) -> bool {
        let may_visit = !self.needs_standing_proof(node) && self.tour_backoff.has_elapsed(node.get_time());
        prepare_proof(node, peering, fetcher, interval, may_visit)
    }

    /// Each purpose may have one fetch in any case.
    fn has_capacity(&self, node: &NodeState, purpose: Purpose) -> bool {
        let count_fetches = |purpose| self.fetches.iter().filter(|fetch| fetch.purpose == purpose).count();
        let max_count = get_memory_bytes(node).checked_div(self.max_interval_bytes).unwrap_or(0) as usize;
        count_fetches(purpose) == 0
            || match purpose {
                Purpose::Read => count_fetches(purpose) < max_count.min(MAX_READ_COUNT),
                Purpose::Archive | Purpose::Drain | Purpose::Prune | Purpose::Adopt | Purpose::Verify
                    if self.cursors[purpose as usize].has_failed =>
                {
                    false
                }
                _ => {
                    self.fetches.len() - count_fetches(Purpose::Read)
                        < (max_count / 2).min(MAX_BACKGROUND_COUNT)
                }
            }
    }

    fn needs_fetch(&self, node: &NodeState, purpose: Purpose, interval: u64) -> bool {
        self.fetches.iter().all(|fetch| fetch.interval != interval) && self.is_needed(node, purpose, interval)
    }

    fn find_interval(&self, node: &NodeState, purpose: Purpose, candidates: &RangeSet<u64>) -> Option<u64> {
        let mut intervals =
            iter_runs_from(candidates, self.cursors[purpose as usize].next_interval).flatten();
        intervals.find(|&interval| self.needs_fetch(node, purpose, interval))
    }

    fn find_prunable_interval(&self, node: &NodeState) -> Option<u64> {
        let intervals = self.is_pruning.then_some(&node.local.certificates.excess_intervals)?;
        self.find_interval(node, Purpose::Prune, intervals)
    }

    fn select_interval(
        &self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        purpose: Purpose,
    ) -> Option<u64> {
        let next_interval = self.cursors[purpose as usize].next_interval;
        let needs_fetch = |interval| self.needs_fetch(node, purpose, interval);
        match purpose {
            Purpose::Read => self.find_interval(node, purpose, &self.read_intervals),
            Purpose::Drain => (self.find_interval(node, purpose, &self.drained_intervals))
                .filter(|_| self.drain_backoff.has_elapsed(node.get_time())),
            Purpose::Audit => self.find_interval(node, purpose, &self.audit.intervals),
            Purpose::Prune => self
                .find_prunable_interval(node)
                .filter(|&interval| self.prepare_proof(node, peering, fetcher, interval)),
            Purpose::Adopt => self.offers.draw_interval(node, peering, fetcher, next_interval, |interval| {
                !self.copier.deferred_intervals.contains(&interval) && needs_fetch(interval)
            }),
            Purpose::Verify => (self.find_interval(node, purpose, &self.copier.checked_intervals))
                .filter(|_| self.copier.check_backoff.has_elapsed(node.get_time())),
            Purpose::Archive => {
                let entries = self.archived_heights.range(next_interval..).chain(&self.archived_heights);
                entries.map(|entry| *entry.0).find(|&interval| needs_fetch(interval))
            }
        }
    }

    fn start_fetch(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        purpose: Purpose,
        interval: u64,
    ) {
        check_dialability(node, peering, fetcher);
        // Only a sample from within the archive can be verified.
        let is_sampled = matches!(purpose, Purpose::Archive | Purpose::Drain)
            || purpose == Purpose::Audit && is_archived(node, interval);
        let sample_offset = (is_sampled.then(|| self.get_needed_heights(node, purpose, interval)))
            .and_then(|heights| heights.find_next_height(fetcher.rng.random::<u8>().into()))
            .map(|offset| offset as u8);
        self.fetches.push(ShardFetch::start(node, actions, interval, purpose, sample_offset));
        self.cursors[purpose as usize].next_interval = interval + 1;
    }
}

fn get_memory_bytes(node: &NodeState) -> u64 {
    BASE_SHARD_BYTES + node.config.read_budget_bytes
}

/// Whether the manifest keys have signed the blocks of `interval` as archived, and the node has not found them saved.
fn is_archived(node: &NodeState, interval: u64) -> bool {
    list_epoch_intervals(node, &node.list_archived_epochs()).contains(&interval)
}

/// Only a complete interval has shards, and without its headers a bundle can be neither verified nor refuted.
fn has_all_headers(node: &NodeState, interval: u64) -> bool {
    get_interval_heights(interval).end <= node.local.get_next_height()
}

/// The heights of `interval` that need a certificate by the schedule, and have none in its summary.
fn get_missing_heights(node: &NodeState, interval: u64) -> HeightMask {
    let (local, schedule) = (&node.local.certificates, node.config.certificate_schedule.as_ref());
    let (held_heights, heights) =
        (local.get_summary(interval).get_held_heights(), get_interval_heights(interval));
    (heights.start + 1..heights.end)
        .filter(|&height| local.first_missing_height.is_some() && !held_heights.contains(height))
        .filter(|&height| schedule.is_none_or(|schedule| schedule.requires_certificate(height)))
        .collect()
}

/// The runs of `intervals` from `start` on, and then the earlier ones.
fn iter_runs_from(intervals: &RangeSet<u64>, start: u64) -> impl Iterator<Item = Range<u64>> {
    [start..u64::MAX, 0..start].into_iter().flat_map(|part| {
        let runs = intervals.overlapping(part.clone());
        runs.map(move |run| run.start.max(part.start)..run.end.min(part.end)).filter(|run| !run.is_empty())
    })
}
