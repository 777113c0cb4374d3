//! The plan of a join: what the node downloads and keeps, why, and how long that takes.

use std::collections::VecDeque;
use std::time::Duration;

use bytesize::ByteSize;
use cistern_code::{SLICE_HASH_BYTES, SliceId};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::Protocol;
use crate::history::manifests::JoinCause;
use crate::state::config::Role;
use crate::wire::event::Action;

/// The rate is that of the later half of the join so far, within these bounds.
const MIN_RATE_WINDOW: Duration = Duration::from_secs(1);
const MAX_RATE_WINDOW: Duration = Duration::from_mins(30);
const SAMPLES_PER_WINDOW: u32 = 32;

/// How a node gets most of the history that it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JoinMethod {
    /// It copies its slice.
    Slice,
    /// It downloads whole epochs.
    Rebuild,
    /// It can do neither yet.
    Wait,
}

/// What remains of a join.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinPlan {
    /// What the node does.
    pub method: JoinMethod,
    /// Why it does that.
    pub reason: String,
    /// The bytes still to download.
    pub download_bytes: u64,
    /// The bytes of slices, manifests and certificates still to store.
    pub kept_bytes: u64,
    /// The free space of the data directory's volume when the node started.
    pub free_disk_bytes: Option<u64>,
    /// The recent rate of verified bytes.
    pub bytes_per_s: u64,
    /// The time that `download_bytes` take at that rate; `None` without progress, and until the rate is measured.
    pub time_left_s: Option<u64>,
}

impl JoinPlan {
    /// Fails with a message for the operator if `kept_bytes` exceed `free_disk_bytes`.
    pub fn check_disk_space(&self) -> Result<(), String> {
        let Some(free_bytes) = self.free_disk_bytes.filter(|&free_bytes| free_bytes < self.kept_bytes) else {
            return Ok(());
        };
        let [kept_size, free_size] =
            [self.kept_bytes, free_bytes].map(|bytes| ByteSize(bytes).display().si());
        Err(format!(
            "no space for the slice: it needs {kept_size}, and the volume of the data directory has {free_size} free"
        ))
    }
}

#[derive(Debug, Default)]
pub(super) struct Planner {
    /// Times and verified bytes, oldest first.
    samples: VecDeque<(Duration, u64)>,
    /// When the first byte of this join was requested, roughly.
    started_at: Duration,
    /// The slice id at the last sample, and whether its holders supplied droplets.
    source: (SliceId, bool),
    /// Whether the node held no slice and no body at its start, and has not compared its slice with the disk yet. Any
    /// other node has data to serve, so a full disk must not stop it.
    is_disk_check_due: bool,
}

impl Planner {
    pub(super) fn new(is_disk_check_due: bool) -> Self {
        Self { is_disk_check_due, ..Self::default() }
    }

    fn add_sample(&mut self, now: Duration, verified_bytes: u64, is_joining: bool) {
        if !is_joining {
            self.started_at = now;
            self.samples.clear();
        }
        let window = ((now - self.started_at) / 2).clamp(MIN_RATE_WINDOW, MAX_RATE_WINDOW);
        if self.samples.back().is_none_or(|&(time, _)| now >= time + window / SAMPLES_PER_WINDOW) {
            self.samples.push_back((now, verified_bytes));
        }
        while self.samples.get(1).is_some_and(|&(time, _)| now >= time + window) {
            self.samples.pop_front();
        }
    }

    /// Returns the duration of the window, and the bytes verified in it.
    fn measure_window(&self, now: Duration, verified_bytes: u64) -> (Duration, u64) {
        let first_sample = self.samples.front();
        first_sample.map_or_else(Default::default, |&(time, bytes)| {
            (now - time, verified_bytes.saturating_sub(bytes))
        })
    }
}

impl Protocol {
    pub(super) fn review_plan(&mut self) {
        // The holders of another slice id have another rate, and the wait for a holder says nothing about it.
        let source = (self.node.slice, self.manifests.join.is_supplied());
        let has_same_source = std::mem::replace(&mut self.planner.source, source) == source;
        let Self { node, fetcher, .. } = &*self;
        let is_joining = match fetcher.peers.verified_bytes {
            0 => !fetcher.requests.is_empty() || self.headers.is_checking_tips(node, fetcher),
            _ => self.is_joining(),
        };
        // A dry run downloads nothing after the manifests, so its rate is that of the whole run.
        if !(is_joining && node.config.join.is_dry_run) {
            self.planner.add_sample(
                node.get_time(),
                self.count_fetched_bytes(),
                is_joining && has_same_source,
            );
        }
        if self.manifests.join.has_headers
            && std::mem::take(&mut self.planner.is_disk_check_due)
            && let Err(cause) = self.compute_plan(JoinMethod::Wait, "").check_disk_space()
        {
            self.actions.push(Action::Halt(cause));
        }
    }

    fn count_fetched_bytes(&self) -> u64 {
        self.fetcher.peers.verified_bytes
            + self.rebuild.eliminated_bytes
            + self.rebuild.count_retained_bytes()
            + self.certificates.fetched_bytes
    }

    /// A node that has been ready joins again once it lacks more than the newest epoch.
    fn is_joining(&self) -> bool {
        !self.retention.has_joined || self.count_remaining_bytes() > 2 * self.node.config.coding.epoch_bytes
    }

    /// Returns `None` before the headers and the choice of a method, and after the join.
    pub(super) fn get_plan(&self) -> Option<JoinPlan> {
        let (join, config) = (&self.manifests.join, &self.node.config);
        if config.role == Role::Reader || !join.has_headers || !self.is_joining() && !config.join.is_dry_run {
            return None;
        }
        let fallback = if config.join.requires_copy { JoinMethod::Wait } else { JoinMethod::Rebuild };
        let (method, reason) = match join.cause {
            _ if config.is_full_rebuild => {
                (JoinMethod::Rebuild, "an output or --join rebuild needs every body")
            }
            JoinCause::HoldersServe
                if config.join.is_dry_run && !config.join.requires_copy && self.node.is_provisional() =>
            {
                (
                    JoinMethod::Slice,
                    "a peer offers one sample slice id (the real join draws its own, and rebuilds history if three have no holder)",
                )
            }
            JoinCause::HoldersServe => {
                (JoinMethod::Slice, "history has manifests, and a peer offers this slice id")
            }
            JoinCause::NoManifests => (fallback, "no peer supplies the manifests that verify a copied slice"),
            JoinCause::ScarceIds => (fallback, "the network has few slice ids, so this node adds one"),
            JoinCause::HoldersFailed => (fallback, "no holder serves this slice id"),
            JoinCause::DisabledKeys => {
                (JoinMethod::Wait, "the manifest keys are disabled, and the genesis file needs a new one")
            }
            JoinCause::NotSaved => {
                (JoinMethod::Wait, "no holder serves this slice id, and history is not known to be saved")
            }
            JoinCause::AwaitsArchive => {
                (JoinMethod::Wait, "history is signed as archived, and no archive is connected")
            }
            JoinCause::Undecided if !join.get_deferred_epochs().is_empty() => return None,
            JoinCause::Undecided => (JoinMethod::Rebuild, "only the newest blocks are missing"),
        };
        Some(self.compute_plan(method, reason))
    }

    fn compute_plan(&self, method: JoinMethod, reason: &str) -> JoinPlan {
        let (node, fetcher, local) = (&self.node, &self.fetcher, &self.node.local);
        let missing_epochs = RangeSet::from_iter(local.get_missing_slices());
        let mut copied_epochs = self.manifests.join.get_deferred_epochs() & &missing_epochs;
        // An epoch that has just been rebuilt is deferred until its slice is stored.
        self.rebuild.iter_epochs().for_each(|epoch| copied_epochs.remove(epoch..epoch + 1));
        let manifest_gaps =
            copied_epochs.iter().flat_map(|epochs| local.get_inventory().manifest_epochs.gaps(epochs));
        let manifest_bytes = manifest_gaps.map(|gap| gap.end - gap.start).sum::<u64>()
            * u64::from(node.config.coding.slice_count)
            * SLICE_HASH_BYTES as u64;
        let copied_bytes = node
            .count_slice_bytes(&copied_epochs)
            .saturating_sub(self.manifests.join.count_unstored_bytes(node));
        // An unsaved epoch that the node awaits raw is either among the rebuilt ones, or comes after its copy.
        let whole_bytes =
            (self.count_remaining_bytes().saturating_sub(local.count_body_bytes(&copied_epochs)))
                .max(self.retention.count_awaited_epochs(node) * node.config.coding.epoch_bytes);
        let held_bytes = local
            .iter_partial_raw_epochs()
            .filter(|&epoch| !self.rebuild.has_fetch(epoch))
            .filter_map(|epoch| local.get_epoch(epoch))
            .map(|epoch| {
                let block_count = epoch.last_height + 1 - epoch.first_height;
                epoch.body_bytes / block_count * (block_count - local.count_missing_bodies(epoch.index))
            });
        let whole_bytes =
            whole_bytes.saturating_sub(held_bytes.sum::<u64>() + self.rebuild.count_retained_bytes());
        let (certificate_bytes, kept_certificate_bytes) =
            match local.role == Role::Reader || self.certificates.is_complete(node, &self.peering, fetcher) {
                true => (0, 0),
                false => self.certificates.estimate_missing_bytes(node),
            };
        let download_bytes =
            copied_bytes + manifest_bytes + certificate_bytes + whole_bytes + self.estimate_tail_bytes();
        let (window, window_bytes) = self.planner.measure_window(node.get_time(), self.count_fetched_bytes());
        let bytes_per_s =
            if window.is_zero() { 0 } else { (window_bytes as f64 / window.as_secs_f64()) as u64 };
        let (join, coding) = (&self.manifests.join, &node.config.coding);
        let is_measured = match method {
            JoinMethod::Wait => false,
            // The rate of headers, manifests and hashes says little about that of droplets, but a dry run has no other.
            _ if node.config.join.is_dry_run => method == JoinMethod::Rebuild || !join.lacks_source,
            _ if window < MIN_RATE_WINDOW => false,
            JoinMethod::Rebuild => true,
            JoinMethod::Slice => {
                let droplet_bytes = coding.epoch_bytes / u64::from(coding.symbol_count);
                join.is_supplied() && window_bytes >= droplet_bytes.min(download_bytes) / 2
            }
        };
        JoinPlan {
            method,
            reason: reason.to_owned(),
            download_bytes,
            kept_bytes: node.count_slice_bytes(&missing_epochs) + manifest_bytes + kept_certificate_bytes,
            free_disk_bytes: node.config.join.free_disk_bytes,
            bytes_per_s,
            time_left_s: (bytes_per_s > 0 && is_measured).then(|| download_bytes.div_ceil(bytes_per_s)),
        }
    }

    /// The missing bodies after the last sealed epoch, at that epoch's mean size.
    fn estimate_tail_bytes(&self) -> u64 {
        let local = &self.node.local;
        let Some(epoch) = local.get_epoch(local.get_epoch_count().saturating_sub(1)) else { return 0 };
        let heights = local.get_unsealed_sync_heights();
        let missing_count: u64 =
            local.get_inventory().raw_heights.gaps(&heights).map(|gap| gap.end - gap.start).sum();
        missing_count * epoch.body_bytes
            / (epoch.last_height + 1 - epoch.first_height).max(heights.end - heights.start)
    }
}
