//! Decides which intervals to survey, and what their shards allow.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use cistern_code::certificates::{DATA_SHARD_COUNT, HeightMask, get_interval_heights};
use cistern_ledger::Certificate;
use rand::RngExt;
use rangemap::RangeSet;

use super::survey::{Survey, are_holders_sufficient, poll_witnesses};
use super::sync::claims_more;
use super::{check_dialability, create_need, draw_peers, run_job};
use crate::fetch::Requester;
use crate::state::context::Context;
use crate::wire::certificate_job::{CertificateJob, IntervalReport, ShardSet};
use crate::wire::ids::ConnectionId;
use crate::wire::job::LocalError;
use crate::wire::message::{MAX_INTERVALS_PER_SURVEY, Request};

/// Raw certificates may exceed their share of the cap by this part of the fixed 1 MiB that a directory may add.
const MAX_EXCESS_BYTES: u64 = 256 << 10;
/// The recovered intervals that stay in memory although no stream is about to need them.
const MAX_IDLE_CACHED_COUNT: usize = 8;
/// A survey fails once no further address group has responded for this long.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(10);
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
    /// Those of such claims for which a delivery waits.
    pub(super) claimed_intervals: BTreeSet<u64>,
    /// The heights of an archive's certificates that are not yet known to be saved, by interval.
    pub(super) archived_heights: BTreeMap<u64, HeightMask>,
    /// The intervals that have a `Recover` job.
    pub(super) busy_intervals: BTreeSet<u64>,
    /// The recovered heights of each interval, oldest first.
    cached_intervals: VecDeque<(u64, HeightMask)>,
    surveys: BTreeMap<Goal, Survey>,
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
        self.offered_intervals.remove(interval..interval + 1);
        self.cached_intervals.retain(|entry| entry.0 != interval);
        self.cached_intervals.push_back((interval, heights));
        run_job(context, CertificateJob::Cache { interval, certificates });
    }

    pub(super) fn poll(&mut self, context: &mut Context) {
        let cached_intervals = self.cached_intervals.iter().map(|entry| entry.0);
        let idle_intervals = cached_intervals.filter(|interval| !self.read_intervals.contains(interval));
        for interval in Vec::from_iter(idle_intervals.rev().skip(MAX_IDLE_CACHED_COUNT)) {
            self.cached_intervals.retain(|entry| entry.0 != interval);
            run_job(context, CertificateJob::Evict(interval));
        }
        // A survey takes hundreds of connections, which liars alone must not cause without end.
        if let Some(offered) = self.offered_intervals.first()
            && !poll_witnesses(context, offered.start, |_, peer| claims_more(context, peer))
                .1
                .exceeds_liar_fraction()
        {
            self.offered_intervals.clear();
        }
        for goal in GOALS {
            if let Some(failed) = self.review_survey(context, goal).filter(|_| goal != Goal::Archive) {
                self.merge_raw_certificates(context, goal, &failed);
            }
            self.request_shards(context, goal);
        }
    }

    /// Fetches raw certificates that may let the `failed` survey succeed later.
    fn merge_raw_certificates(&self, context: &mut Context, goal: Goal, failed: &Survey) {
        for interval in failed.intervals.clone() {
            // Peers that agree on one bundle have no certificate that would change it.
            if self.is_needed(context, goal, interval)
                && (goal != Goal::Prune || failed.has_several_roots(interval))
            {
                let need = create_need(Request::Certificates { interval, heights: !HeightMask::default() });
                let holders =
                    failed.iter_reports(interval).filter(|(_, report)| !report.raw_heights.is_empty());
                let holders = BTreeSet::from_iter(holders.map(|entry| entry.0));
                for source in draw_peers(context, |_, source, _| holders.contains(&source))
                    .into_iter()
                    .take(MERGED_PEER_COUNT)
                {
                    context.get_engine().fetch_from(need.clone(), source);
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
                Goal::Adopt => is_offered && !is_read,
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

    fn request_shards(&mut self, context: &mut Context, goal: Goal) {
        if !self.surveys.contains_key(&goal)
            && let Some(start) =
                (self.find_needed_interval(context, goal, self.next_intervals[goal as usize]))
                    .or_else(|| self.find_needed_interval(context, goal, 0))
        {
            if goal == Goal::Prune && !prepare_proof(context, start) {
                return;
            }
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
        if is_round_complete && std::mem::take(&mut survey.has_new_responses) {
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
        if is_round_complete && context.get_time() >= survey.progress_at + SURVEY_TIMEOUT {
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
        let (raw_heights, should_prune) =
            (context.local.certificates.get_summary(interval).raw_heights, goal == Goal::Prune);
        let groups = survey.list_groups(interval).into_iter().filter(|group| match goal {
            Goal::Prune => {
                raw_heights - group.get_heights() != raw_heights && group.is_saved(context, interval)
            }
            Goal::Read => !(group.get_heights() - raw_heights - self.get_cached_heights(interval)).is_empty(),
            _ => true,
        });
        let shard_sets = groups.filter_map(|group| group.to_shard_set(should_prune));
        Some(Vec::from_iter(shard_sets.take(if should_prune { 1 } else { usize::MAX })))
            .filter(|sets| !sets.is_empty())
    }
}

/// Returns whether the peers could prove a bundle saved.
fn prepare_proof(context: &mut Context, interval: u64) -> bool {
    check_dialability(context);
    are_holders_sufficient(context, interval, |_| true)
}
