//! Decides which intervals to survey, and what their shards allow.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use cistern_code::certificates::{
    DATA_SHARD_COUNT, HeightMask, MAX_BUNDLES_PER_INTERVAL, get_interval_heights,
};
use cistern_ledger::Certificate;
use rand::RngExt;
use rand::seq::IteratorRandom;
use rangemap::RangeSet;

use super::run_job;
use super::survey::{Survey, are_holders_sufficient};
use crate::state::context::Context;
use crate::wire::certificate_job::{CertificateJob, ShardSet};
use crate::wire::ids::{ConnectionId, RequestId};
use crate::wire::message::MAX_INTERVALS_PER_SURVEY;

/// Raw certificates may exceed their share of the cap by this part of the fixed 1 MiB that a directory may add.
const MAX_EXCESS_BYTES: u64 = 256 << 10;
/// The recovered intervals that stay in memory although no stream is about to need them.
const MAX_IDLE_CACHED_COUNT: usize = 8;
/// A survey that has not succeeded by then is discarded, so that only recent answers count.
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
    /// The heights of an archive's certificates that are not yet known to be saved, by interval.
    pub(super) archived_heights: BTreeMap<u64, HeightMask>,
    /// The intervals that have a `Recover` job.
    pub(super) busy_intervals: BTreeSet<u64>,
    /// Oldest first.
    pub(super) cached_intervals: VecDeque<u64>,
    surveys: BTreeMap<Goal, Survey>,
    /// Intervals take turns, so that one that fails does not hold back the others.
    next_intervals: [u64; GOALS.len()],
}

impl CodedCertificates {
    pub(super) fn find_survey(&mut self, connection: ConnectionId, id: RequestId) -> Option<&mut Survey> {
        self.surveys.values_mut().find(|survey| survey.has_request(connection, id))
    }

    /// An interval for which many holders are needed, if any.
    pub(super) fn find_surveyed_interval(&self, context: &Context) -> Option<u64> {
        GOALS.into_iter().find_map(|goal| self.find_needed_interval(context, goal, 0))
    }

    pub(super) fn cache_certificates(
        &mut self,
        context: &mut Context,
        interval: u64,
        certificates: BTreeMap<u64, Certificate>,
    ) {
        self.offered_intervals.remove(interval..interval + 1);
        self.cached_intervals.retain(|&cached| cached != interval);
        self.cached_intervals.push_back(interval);
        run_job(context, CertificateJob::Cache { interval, certificates });
    }

    /// Returns the peers and intervals whose raw certificates may let a failed survey succeed later.
    pub(super) fn poll(&mut self, context: &mut Context) -> Vec<(ConnectionId, u64)> {
        let idle_intervals =
            self.cached_intervals.iter().filter(|cached| !self.read_intervals.contains(cached));
        for interval in Vec::from_iter(idle_intervals.rev().skip(MAX_IDLE_CACHED_COUNT).copied()) {
            self.cached_intervals.retain(|&cached| cached != interval);
            run_job(context, CertificateJob::Evict(interval));
        }
        let mut raw_sources = Vec::new();
        for goal in GOALS {
            if let Some(failed) = self.review_survey(context, goal) {
                for interval in failed.intervals.clone() {
                    // Peers that agree on one bundle have no certificate that would change it.
                    if self.is_needed(context, goal, interval)
                        && (goal != Goal::Prune || failed.has_several_roots(interval))
                    {
                        let holders = failed
                            .iter_reports(interval)
                            .filter(|(_, report)| !report.raw_heights.is_empty());
                        let holders = holders.map(|(source, _)| (source, interval));
                        raw_sources.extend(holders.sample(&mut context.rng, MERGED_PEER_COUNT));
                    }
                }
            }
            self.start_round(context, goal);
        }
        raw_sources
    }

    fn is_needed(&self, context: &Context, goal: Goal, interval: u64) -> bool {
        let (local, heights) = (&context.local, get_interval_heights(interval));
        let summary = local.certificates.get_summary(interval);
        let (is_read, is_offered) =
            (self.read_intervals.contains(&interval), self.offered_intervals.contains(&interval));
        !self.busy_intervals.contains(&interval)
            && match goal {
                Goal::Read => {
                    let is_pruned = !summary.get_pruned_heights().is_empty();
                    is_read && (is_offered || is_pruned && !self.cached_intervals.contains(&interval))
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

    fn start_round(&mut self, context: &mut Context, goal: Goal) {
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
            self.surveys.insert(goal, Survey::new(context.get_time(), start..end, sample_offset));
            self.next_intervals[goal as usize] = start + 1;
        }
        if let Some(survey) = self.surveys.get_mut(&goal).filter(|survey| survey.is_round_complete()) {
            let is_proof = matches!(goal, Goal::Prune | Goal::Archive);
            let peer_count = if is_proof { context.peers.iter().count() } else { DATA_SHARD_COUNT * 3 / 2 };
            survey.start_round(context, peer_count);
        }
    }

    /// Ends the survey of `goal` once its first interval is done, or returns it if it has failed.
    fn review_survey(&mut self, context: &mut Context, goal: Goal) -> Option<Survey> {
        let mut survey = self.surveys.remove(&goal)?;
        if survey.is_round_complete() && survey.take_new_responses() {
            for interval in survey.intervals.clone() {
                if !self.is_needed(context, goal, interval) {
                    continue;
                } else if goal == Goal::Archive {
                    self.confirm_archived_heights(context, &survey, interval);
                } else if let Some(shard_sets) = select_shard_sets(context, goal, &survey, interval) {
                    self.busy_intervals.insert(interval);
                    run_job(context, CertificateJob::Recover { interval, shard_sets });
                }
            }
        }
        if !self.is_needed(context, goal, survey.intervals.start) {
            return None;
        }
        if survey.is_round_complete() && context.get_time() >= survey.started_at + SURVEY_TIMEOUT {
            return Some(survey);
        }
        self.surveys.insert(goal, survey)
    }

    fn confirm_archived_heights(&mut self, context: &Context, survey: &Survey, interval: u64) {
        let saved_groups = survey.list_decodable_groups(interval).into_iter();
        let saved_groups = saved_groups.filter(|group| group.is_saved(context, interval));
        let heights =
            saved_groups.fold(self.archived_heights[&interval], |mask, group| mask - group.get_heights());
        let raw_holders =
            survey.iter_reports(interval).filter(|(_, report)| (heights - report.raw_heights).is_empty());
        if heights.is_empty()
            || are_holders_sufficient(context, interval, &raw_holders.map(|entry| entry.0).collect())
        {
            self.archived_heights.remove(&interval);
        } else {
            self.archived_heights.insert(interval, heights);
        }
    }
}

/// Checks which inbound peers can be dialed, and returns whether the peers could prove a bundle saved.
fn prepare_proof(context: &mut Context, interval: u64) -> bool {
    context.peers.iter().for_each(|(_, peer)| context.peering.request_dial(context.now, peer.info.key));
    are_holders_sufficient(context, interval, &context.peers.iter().map(|entry| entry.0).collect())
}

/// Returns the bundles to decode, if they reach `goal`.
fn select_shard_sets(context: &Context, goal: Goal, survey: &Survey, interval: u64) -> Option<Vec<ShardSet>> {
    let (summary, should_prune) = (context.local.certificates.get_summary(interval), goal == Goal::Prune);
    let mut groups = survey.list_decodable_groups(interval);
    if should_prune {
        let raw_heights = summary.raw_heights;
        groups.retain(|group| {
            raw_heights - group.get_heights() != raw_heights && group.is_saved(context, interval)
        });
    }
    groups.truncate(MAX_BUNDLES_PER_INTERVAL);
    let missing_heights =
        groups.iter().fold(summary.get_pruned_heights(), |mask, group| mask - group.get_heights());
    (!groups.is_empty() && (should_prune || missing_heights.is_empty()))
        .then(|| groups.iter().map(|group| group.to_shard_set(should_prune)).collect())
}
