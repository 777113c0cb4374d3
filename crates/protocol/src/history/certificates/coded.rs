//! Decides which intervals to survey, and what their shards allow.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cistern_code::certificates::{
    DATA_SHARD_COUNT, HeightMask, MAX_BUNDLES_PER_INTERVAL, get_interval_heights,
};
use cistern_ledger::Certificate;
use rand::RngExt;
use rangemap::RangeSet;

use super::adoption::MinorityOffers;
use super::offers::SubnetOffers;
use super::survey::{ShardGroup, Survey, are_holders_sufficient, count_holders, poll_witnesses};
use super::sync::claims_more;
use super::{check_dialability, create_need, draw_peers, run_job};
use crate::fetch::Requester;
use crate::state::context::Context;
use crate::wire::certificate_job::{CertificateJob, IntervalReport, ShardSet};
use crate::wire::ids::ConnectionId;
use crate::wire::job::LocalError;
use crate::wire::message::{MAX_CERTIFICATE_PAYLOAD_BYTES, MAX_INTERVALS_PER_SURVEY, Request};

/// Raw certificates may exceed their share of the cap by this part of the fixed 1 MiB that a directory may add.
const MAX_EXCESS_BYTES: u64 = 256 << 10;
/// The recovered intervals that stay in memory although no stream is about to need them.
const MAX_IDLE_CACHED_COUNT: usize = 8;
/// The bytes of those intervals, unless the newest alone has more.
const MAX_IDLE_CACHED_BYTES: usize = 2 << 20;
/// The peers whose raw certificates are merged after a survey has failed.
const MERGED_PEER_COUNT: usize = 3;

/// Why an interval is surveyed. Each goal has one survey at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Goal {
    /// A stream needs certificates that are only coded.
    Read,
    /// The node has no shard of certificates that are only coded.
    Adopt,
    /// The raw certificates exceed the cap.
    Prune,
    /// An archive is to be deleted.
    Archive,
}

const GOALS: [Goal; 4] = [Goal::Read, Goal::Adopt, Goal::Prune, Goal::Archive];

#[derive(Debug, Default)]
pub(super) struct CodedCertificates {
    /// The intervals that streams are about to need.
    pub(super) read_intervals: RangeSet<u64>,
    /// The intervals in which a peer claims coded heights that this node lacks.
    pub(super) offered_intervals: RangeSet<u64>,
    subnet_offers: SubnetOffers,
    minority_offers: MinorityOffers,
    /// Those of such claims for which a delivery waits.
    pub(super) claimed_intervals: BTreeSet<u64>,
    /// The heights of an archive's certificates that are not yet known to be saved, by interval.
    pub(super) archived_heights: BTreeMap<u64, HeightMask>,
    /// The intervals that have a `Recover` job.
    pub(super) busy_intervals: BTreeSet<u64>,
    /// The recovered heights of each interval and the bytes of their certificates, oldest first.
    cached_intervals: VecDeque<(u64, HeightMask, usize)>,
    /// The most bytes that were recovered of one interval.
    pub(super) max_interval_bytes: usize,
    surveys: BTreeMap<Goal, Survey>,
    /// Those of `read_intervals` at which a failed survey for a stream has started.
    failed_read_intervals: BTreeSet<u64>,
    /// Intervals take turns, so that one that fails does not hold back the others.
    next_intervals: [u64; GOALS.len()],
}

impl CodedCertificates {
    pub(super) fn add_response(
        &mut self,
        context: &Context,
        source: ConnectionId,
        request: &Request,
        reports: &[IntervalReport],
    ) {
        self.surveys.values_mut().for_each(|survey| survey.add_response(context, source, request, reports));
    }

    /// `source` claims coded heights of `intervals` that this node lacks.
    pub(super) fn add_offer(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        intervals: RangeSet<u64>,
    ) {
        if let Some(subnet) = context.peers.find_sender(source).map(|info| info.subnet) {
            self.minority_offers.add_offer(context, subnet, &intervals);
            self.subnet_offers.add_offer(context, subnet, &intervals);
        }
        self.offered_intervals.extend(intervals);
    }

    pub(super) fn remove_offers(&mut self, interval: u64) {
        self.offered_intervals.remove(interval..interval + 1);
        self.subnet_offers.remove_interval(interval);
    }

    /// Whether the node has yet to adopt shards of a claim that is likely true.
    pub(super) fn is_adopting(&self) -> bool {
        self.minority_offers.has_credible_offer()
            || !self.offered_intervals.is_empty() && !self.minority_offers.has_attempt()
    }

    /// Whether a stream needs a survey of `interval`, and none has failed yet.
    pub(super) fn is_read_queued(&self, context: &Context, interval: u64) -> bool {
        self.is_needed(context, Goal::Read, interval) && !self.failed_read_intervals.contains(&interval)
    }

    /// Whether a stream needs a survey of `interval`, and the local link's cap delays the requests of the current one.
    pub(super) fn is_read_throttled(&self, context: &Context, interval: u64) -> bool {
        self.surveys.get(&Goal::Read).is_some_and(|survey| survey.is_throttled)
            && self.is_needed(context, Goal::Read, interval)
    }

    pub(super) fn get_cached_heights(&self, interval: u64) -> HeightMask {
        self.cached_intervals
            .iter()
            .find(|entry| entry.0 == interval)
            .map(|entry| entry.1)
            .unwrap_or_default()
    }

    /// An interval for which many holders are needed, if any.
    pub(super) fn find_surveyed_interval(&self, context: &Context) -> Option<u64> {
        GOALS.into_iter().find_map(|goal| self.find_needed_interval(context, goal, 0))
    }

    pub(super) fn handle_recovered(
        &mut self,
        context: &mut Context,
        interval: u64,
        liars: Vec<ConnectionId>,
        result: Result<BTreeMap<u64, Certificate>, LocalError>,
    ) {
        self.busy_intervals.remove(&interval);
        for liar in liars {
            context.ban_sender(liar, format!("sent a shard of false certificates (interval {interval})"));
            self.surveys.values_mut().for_each(|survey| _ = survey.responses.remove(&liar));
        }
        let certificates = result.map_err(|error| context.pause_requester(Requester::Certificates, error));
        let Some(certificates) = certificates.ok().filter(|certificates| !certificates.is_empty()) else {
            return;
        };
        let heights = self.get_cached_heights(interval) | certificates.keys().copied().collect();
        let cached_entry = self.cached_intervals.iter().find(|entry| entry.0 == interval);
        let byte_count = cached_entry.map_or(0, |entry| entry.2)
            + certificates.values().map(|certificate| certificate.0.len()).sum::<usize>();
        self.max_interval_bytes = self.max_interval_bytes.max(byte_count);
        self.remove_offers(interval);
        self.cached_intervals.retain(|entry| entry.0 != interval);
        self.cached_intervals.push_back((interval, heights, byte_count));
        run_job(context, CertificateJob::Cache { interval, certificates });
    }

    pub(super) fn poll(&mut self, context: &mut Context) {
        let idle_entries =
            self.cached_intervals.iter().rev().filter(|entry| !self.read_intervals.contains(&entry.0));
        let mut idle_bytes = 0;
        let evicted_intervals = idle_entries.enumerate().filter_map(|(index, &(interval, _, byte_count))| {
            idle_bytes += byte_count;
            (index >= MAX_IDLE_CACHED_COUNT || index > 0 && idle_bytes > MAX_IDLE_CACHED_BYTES)
                .then_some(interval)
        });
        for interval in Vec::from_iter(evicted_intervals) {
            self.cached_intervals.retain(|entry| entry.0 != interval);
            run_job(context, CertificateJob::Evict(interval));
        }
        self.failed_read_intervals.retain(|interval| self.read_intervals.contains(interval));
        self.review_offers(context);
        for goal in GOALS {
            if let Some(failed) = self.review_survey(context, goal).filter(|_| goal != Goal::Archive) {
                self.merge_raw_certificates(context, goal, &failed);
                if goal == Goal::Read {
                    self.failed_read_intervals.insert(failed.intervals.start);
                }
                if goal == Goal::Adopt {
                    self.subnet_offers.handle_failure(failed.intervals.start);
                }
                if goal != Goal::Prune && self.offered_intervals.contains(&failed.intervals.start) {
                    self.minority_offers.end_attempt(context);
                    self.review_offers(context);
                }
            }
            self.request_shards(context, goal);
        }
    }

    /// Keeps `offered_intervals` while an honest witness must be among the claimants, or for one attempt.
    fn review_offers(&mut self, context: &mut Context) {
        match self.offered_intervals.first() {
            None => self.minority_offers.end_attempt(context),
            Some(_) if self.minority_offers.has_attempt() => return,
            Some(offered) => {
                let (_, votes) = poll_witnesses(context, offered.start, |_, peer| claims_more(context, peer));
                if votes.exceeds_liar_fraction() {
                    return;
                }
            }
        }
        self.offered_intervals = self.minority_offers.start_attempt(context).into_iter().collect();
    }

    /// Fetches raw certificates that may let the `failed` survey succeed later.
    fn merge_raw_certificates(&self, context: &mut Context, goal: Goal, failed: &Survey) {
        for interval in failed.intervals.clone() {
            // Peers that agree on one bundle have no certificate that would change it.
            if self.is_needed(context, goal, interval)
                && (goal != Goal::Prune || failed.has_several_roots(interval))
            {
                let holders =
                    failed.iter_reports(interval).filter(|(_, report)| !report.raw_heights.is_empty());
                let holders = BTreeSet::from_iter(holders.map(|entry| entry.0));
                for source in draw_peers(context, |_, source, _| holders.contains(&source))
                    .into_iter()
                    .take(MERGED_PEER_COUNT)
                {
                    let heights = draw_requested_heights(context, goal, interval);
                    context
                        .get_engine()
                        .fetch_from(create_need(Request::Certificates { interval, heights }), source);
                }
            }
        }
    }

    fn is_needed(&self, context: &Context, goal: Goal, interval: u64) -> bool {
        let (local, heights) = (&context.local, get_interval_heights(interval));
        let summary = local.certificates.get_summary(interval);
        let (is_read, is_offered) =
            (self.read_intervals.contains(&interval), self.offered_intervals.contains(&interval));
        !self.busy_intervals.contains(&interval)
            && match goal {
                Goal::Read => {
                    let cached_heights = self.get_cached_heights(interval);
                    let is_claimed =
                        is_offered && cached_heights.is_empty() || self.claimed_intervals.contains(&interval);
                    is_read && (is_claimed || !(summary.get_pruned_heights() - cached_heights).is_empty())
                }
                // A read follows an offer only until it has recovered something, and its stream may then pause.
                Goal::Adopt => is_offered && (!is_read || !self.get_cached_heights(interval).is_empty()),
                Goal::Prune => {
                    summary.excess_bytes > 0
                        && !is_read
                        && heights.end <= local.get_unsealed_heights().start
                        && !local.get_inventory().raw_heights.overlaps(&heights)
                }
                Goal::Archive => self.archived_heights.contains_key(&interval),
            }
    }

    fn find_needed_interval(&self, context: &Context, goal: Goal, first_interval: u64) -> Option<u64> {
        let local = &context.local.certificates;
        let candidates = match goal {
            Goal::Read => &self.read_intervals,
            Goal::Adopt => &self.offered_intervals,
            Goal::Prune if local.status.unsaved_certificate_bytes <= MAX_EXCESS_BYTES => return None,
            Goal::Prune => &local.excess_intervals,
            Goal::Archive => return self.archived_heights.keys().next().copied(),
        };
        (candidates.overlapping(first_interval..u64::MAX))
            .flat_map(|intervals| intervals.start.max(first_interval)..intervals.end)
            .find(|&interval| self.is_needed(context, goal, interval))
    }

    /// An attempt for a minority has one subnet's offer already.
    fn take_offered_interval(&mut self, context: &mut Context, goal: Goal) -> Option<u64> {
        if goal != Goal::Adopt || self.minority_offers.has_attempt() {
            return None;
        }
        let mut offers = std::mem::take(&mut self.subnet_offers);
        let interval =
            offers.take_interval(context, |context, interval| self.is_needed(context, goal, interval));
        self.subnet_offers = offers;
        interval
    }

    fn request_shards(&mut self, context: &mut Context, goal: Goal) {
        if !self.surveys.contains_key(&goal)
            && let Some(start) =
                (self.find_needed_interval(context, goal, self.next_intervals[goal as usize]))
                    .or_else(|| self.find_needed_interval(context, goal, 0))
        {
            if goal == Goal::Prune && !prepare_proof(context, start) {
                return;
            }
            let start = self.take_offered_interval(context, goal).unwrap_or(start);
            let intervals = start..start + MAX_INTERVALS_PER_SURVEY;
            let end = start
                + intervals.take_while(|&interval| self.is_needed(context, goal, interval)).count() as u64;
            // Only a sample from within the archive can be verified.
            let archived_heights = self.archived_heights.get(&start).filter(|_| goal == Goal::Archive);
            let sample_offset = archived_heights
                .and_then(|heights| heights.find_next_height(context.rng.random::<u8>().into()))
                .map(|offset| offset as u8);
            self.surveys.insert(goal, Survey::new(context, start..end, sample_offset));
            self.next_intervals[goal as usize] = start + 1;
        }
        if let Some(survey) = self.surveys.get_mut(&goal) {
            let is_proof = matches!(goal, Goal::Prune | Goal::Archive);
            survey.request_shards(context, if is_proof { usize::MAX } else { DATA_SHARD_COUNT * 3 / 2 });
        }
    }

    /// Ends the survey of `goal` once its first interval is done, or returns it if it has failed.
    fn review_survey(&mut self, context: &mut Context, goal: Goal) -> Option<Survey> {
        let mut survey = self.surveys.remove(&goal)?;
        let is_round_complete = survey.check_round_complete(context);
        // Slow peers can make a throttled round last for minutes, and a decoding verifies the shards that a stream needs.
        // A node that lacks the bundle awaits the round, since unanswered requests would make it store that raw.
        let is_pruned =
            |interval| !context.local.certificates.get_summary(interval).get_pruned_heights().is_empty();
        let may_decode = is_round_complete
            || goal == Goal::Read && survey.is_throttled && survey.intervals.clone().all(is_pruned);
        if may_decode && std::mem::take(&mut survey.has_new_responses) {
            for interval in survey.intervals.clone() {
                if !self.is_needed(context, goal, interval) {
                    continue;
                } else if goal == Goal::Archive {
                    self.confirm_archived_heights(context, &survey, interval);
                } else if let Some(shard_sets) = self.select_shard_sets(context, goal, &survey, interval) {
                    self.busy_intervals.insert(interval);
                    run_job(context, CertificateJob::Recover { interval, shard_sets });
                }
            }
        }
        // The responses stay during a decoding, which may show that the shards were false.
        let start = survey.intervals.start;
        if !self.is_needed(context, goal, start) && !self.busy_intervals.contains(&start) {
            return None;
        }
        if is_round_complete && survey.has_timed_out(context.get_time()) {
            return Some(survey);
        }
        self.surveys.insert(goal, survey)
    }

    fn confirm_archived_heights(&mut self, context: &Context, survey: &Survey, interval: u64) {
        let saved_groups = survey.list_groups(interval).into_iter();
        let saved_groups = saved_groups.filter(|group| group.is_saved(context, interval));
        let heights =
            saved_groups.fold(self.archived_heights[&interval], |mask, group| mask - group.get_heights());
        let raw_holders =
            survey.iter_reports(interval).filter(|(_, report)| (heights - report.raw_heights).is_empty());
        let raw_holders = BTreeSet::from_iter(raw_holders.map(|entry| entry.0));
        if heights.is_empty()
            || are_holders_sufficient(context, interval, |source| raw_holders.contains(&source))
        {
            self.archived_heights.remove(&interval);
        } else {
            self.archived_heights.insert(interval, heights);
        }
    }

    /// Returns the bundles to decode, if any brings `goal` closer.
    fn select_shard_sets(
        &self,
        context: &Context,
        goal: Goal,
        survey: &Survey,
        interval: u64,
    ) -> Option<Vec<ShardSet>> {
        let summary = context.local.certificates.get_summary(interval);
        let unknown_heights =
            get_interval_heights(interval).filter(|&height| height >= context.local.get_next_height());
        let unknown_heights = HeightMask::from_iter(unknown_heights);
        let mut groups = survey.list_groups(interval);
        // Without its headers, a bundle can be neither verified nor refuted.
        groups.retain(|group| group.get_heights() - unknown_heights == group.get_heights());
        let shard_sets = if goal == Goal::Prune {
            groups.retain(|group| group.is_saved(context, interval));
            select_saved_shard_sets(context, survey, interval, &groups)
        } else {
            let other_heights =
                if goal == Goal::Read { self.get_cached_heights(interval) } else { summary.coded_heights };
            groups.retain(|group| !(group.get_heights() - summary.raw_heights - other_heights).is_empty());
            // A shard of a bundle that was never saved is useless once liars withhold theirs.
            let create_shard_set = |group: &ShardGroup| {
                let is_new = !(group.get_heights() - summary.raw_heights - summary.coded_heights).is_empty();
                let should_merge = is_new && !survey.is_pruned_by_honest_peer(context, interval, group);
                Some(ShardSet { should_merge, ..group.to_shard_set(false)? })
            };
            groups.iter().filter_map(create_shard_set).collect()
        };
        Some(shard_sets).filter(|sets| !sets.is_empty())
    }
}

/// Returns the first of the `saved_groups` that replaces a raw certificate. If the network would then depend on too
/// many bundles, it returns the pruned ones instead, which are merged with the raw certificates into one.
fn select_saved_shard_sets(
    context: &Context,
    survey: &Survey,
    interval: u64,
    saved_groups: &[ShardGroup],
) -> Vec<ShardSet> {
    let raw_heights = context.local.certificates.get_summary(interval).raw_heights;
    let (mut saved_heights, mut needed_groups) = (HeightMask::default(), Vec::new());
    for group in saved_groups {
        if !(group.get_heights() - saved_heights).is_empty() {
            saved_heights = saved_heights | group.get_heights();
            needed_groups.push(group);
        }
    }
    // Only nodes that still hold some of these certificates raw take part, and a merged bundle needs most nodes.
    let reports = survey.iter_reports(interval);
    let raw_holders = reports.filter(|(_, report)| report.raw_heights - saved_heights != report.raw_heights);
    let raw_holders = BTreeSet::from_iter(raw_holders.map(|entry| entry.0));
    if needed_groups.len() > MAX_BUNDLES_PER_INTERVAL
        && poll_witnesses(context, interval, |source, _| raw_holders.contains(&source)).1.is_majority()
    {
        needed_groups.retain(|group| !(group.get_heights() - raw_heights).is_empty());
        let shard_sets = needed_groups.iter().filter_map(|group| group.to_shard_set(false));
        return shard_sets.map(|shard_set| ShardSet { should_merge: true, ..shard_set }).collect();
    }
    let groups = saved_groups.iter().filter(|group| raw_heights - group.get_heights() != raw_heights);
    Vec::from_iter(groups.filter_map(|group| group.to_shard_set(true)).take(1))
}

/// Returns the heights for a request of raw certificates. A response ends at the payload limit, so a node whose
/// variants of more certificates than that must agree with its peers' starts at a random page.
fn draw_requested_heights(context: &mut Context, goal: Goal, interval: u64) -> HeightMask {
    let summary = context.local.certificates.get_summary(interval);
    if goal != Goal::Prune {
        return !summary.raw_heights;
    }
    // `excess_bytes` omits the budget, and a peer's certificates may be longer, so a page is half a payload.
    let page_count = summary.excess_bytes.div_ceil(MAX_CERTIFICATE_PAYLOAD_BYTES / 2).max(1);
    let skipped_count =
        context.rng.random_range(0..page_count) * u64::from(summary.raw_heights.count_heights()) / page_count;
    let raw_heights = get_interval_heights(interval).filter(|&height| summary.raw_heights.contains(height));
    !HeightMask::from_iter(raw_heights.take(skipped_count as usize))
}

/// Returns whether the peers could prove a bundle saved.
fn prepare_proof(context: &mut Context, interval: u64) -> bool {
    check_dialability(context);
    if are_holders_sufficient(context, interval, |_| true) {
        return true;
    }
    let (witnesses, _) = poll_witnesses(context, interval, |_, _| true);
    if count_holders(context, interval, &witnesses).excess_count > 0 {
        let epoch = context.local.find_epoch(get_interval_heights(interval).start);
        context.peering.dial_unconfirmed_holders(context.now, epoch);
    }
    false
}
