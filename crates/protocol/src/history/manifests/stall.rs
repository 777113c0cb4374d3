//! Decides that the holders of a slice fail or drip, as opposed to a slow local link or a busy network.
//!
//! The copy accumulates *lag*: elapsed time, less an allowance for each verified droplet. Before the lag counts, the
//! node times one *control* droplet of another slice. Its bytes need no verification, since no liar can send faster than
//! the local link receives. `journal/provisional-copy.md` has the alternatives.

use std::collections::BTreeMap;
use std::time::Duration;

use cistern_code::DropletId;
use rand::RngExt;

use super::copy::is_holder;
use crate::fetch::{Need, Priority, Requester};
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::RequestId;
use crate::wire::message::Request;

/// The least allowance for a droplet. At that rate, 1 Mbit/s by default, a copy takes as long as a rebuild at 100 Mbit/s.
const MIN_DROPLET_ALLOWANCE: Duration = Duration::from_secs(2);
/// The allowance is also at least this many times the duration of the control.
const CONTROL_TIME_FACTOR: u32 = 8;
/// A copy has stalled once its lag is this many allowances.
const MAX_LAG_DROPLET_COUNT: u32 = 5;
const MIN_STALL_LAG: Duration = MIN_DROPLET_ALLOWANCE.saturating_mul(MAX_LAG_DROPLET_COUNT);
/// The lag grows this many times more slowly while history fills the uplinks of more peers than can be liars.
const LOADED_TIME_DIVISOR: u32 = 8;
/// After this many refused controls, the typical latency stands for one.
const MAX_REFUSED_COUNT: usize = 3;

#[derive(Debug, Default)]
pub(super) struct StallWatch {
    lag: Duration,
    updated_at: Duration,
    /// When `lag` was last zero.
    pub(super) on_time_at: Duration,
    droplet_count: u64,
    /// The start time of each control in progress.
    controls: BTreeMap<RequestId, Duration>,
    refused_count: usize,
    /// The allowance that the last control gave, and when it ended.
    measurement: Option<(Duration, Duration)>,
    /// The lag at which the control is repeated. Other downloads may have filled the link during the last one.
    repeat_lag: Duration,
}

impl StallWatch {
    pub(super) fn new(now: Duration, droplet_count: u64) -> Self {
        Self { updated_at: now, on_time_at: now, droplet_count, ..Self::default() }
    }

    /// Whether the holders are at least one droplet behind.
    pub(super) fn is_late(&self) -> bool {
        self.lag >= MIN_DROPLET_ALLOWANCE
    }

    /// Skips the wait for droplets that no peer offers.
    pub(super) fn record_no_offer(&mut self) {
        self.lag = self.lag.max(MIN_STALL_LAG);
    }

    pub(super) fn handle_response(&mut self, now: Duration, id: RequestId) {
        if let Some(started_at) = self.controls.remove(&id) {
            self.record_control(now, now - started_at);
        }
    }

    /// Each duration is only an upper bound for the link, so the least one since the copy was on time counts.
    fn record_control(&mut self, now: Duration, duration: Duration) {
        let previous = self.measurement.filter(|&(_, ended_at)| ended_at > self.on_time_at);
        let allowance = (duration * CONTROL_TIME_FACTOR)
            .clamp(MIN_DROPLET_ALLOWANCE, previous.map_or(Duration::MAX, |(allowance, _)| allowance));
        (self.measurement, self.repeat_lag) = (Some((allowance, now)), 2 * self.lag);
        (self.controls, self.refused_count) = Default::default();
    }

    /// Takes the number of droplets verified so far, and returns whether the copy has stalled for `grace_time`.
    pub(super) fn update(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        droplet_count: u64,
        grace_time: Duration,
    ) -> bool {
        let now = node.get_time();
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let new_count = droplet_count - std::mem::replace(&mut self.droplet_count, droplet_count);
        let allowance = (self.measurement.map_or(MIN_DROPLET_ALLOWANCE, |(allowance, _)| allowance))
            .max(compute_limited_droplet_time(node) * CONTROL_TIME_FACTOR);
        let stall_lag = allowance * MAX_LAG_DROPLET_COUNT + grace_time;
        self.lag += elapsed / if fetcher.peers.are_loaded() { LOADED_TIME_DIVISOR } else { 1 };
        self.lag = self.lag.saturating_sub(allowance * new_count as u32).min(stall_lag + MIN_STALL_LAG);
        if fetcher.peers.iter().next().is_none() || fetcher.get_local_error(now).is_some() {
            self.lag = Duration::ZERO;
        }
        if self.lag.is_zero() {
            self.on_time_at = now;
        }
        let is_measured = self.measurement.is_some_and(|(_, ended_at)| ended_at > self.on_time_at);
        if self.lag >= stall_lag && is_measured {
            // A rebuild may fill the link from now on, so a new control would show nothing.
            return true;
        }
        // A liar can prolong a control, so its result expires.
        self.measurement.take_if(|(_, ended_at)| now > *ended_at + 2 * stall_lag);
        let is_control_due = if self.lag >= allowance * MAX_LAG_DROPLET_COUNT {
            !is_measured
        } else {
            self.measurement.is_some() && self.lag >= self.repeat_lag
        };
        // The local link cannot explain the lack of a holder, so the control then waits for the end of `grace_time`.
        let has_holder = || fetcher.peers.iter().any(|(_, peer)| is_holder(peer, node.slice));
        if is_control_due && (self.lag >= grace_time || has_holder()) {
            self.poll_controls(node, fetcher, actions);
        }
        false
    }

    fn poll_controls(&mut self, node: &NodeState, fetcher: &mut Fetcher, actions: &mut Actions) {
        let now = node.get_time();
        self.refused_count +=
            self.controls.extract_if(.., |id, _| fetcher.requests.get(*id).is_none()).count();
        // The delay doubles, so that the controls do not fill a slow link.
        let delay = MIN_DROPLET_ALLOWANCE * (1 << self.controls.len().min(8));
        if self.controls.values().any(|&started_at| now < started_at + delay) {
            return;
        }
        let (NodeState { local, config, slice, .. }, Fetcher { peers, rng, .. }) = (node, &mut *fetcher);
        let sources = peers
            .iter()
            .filter(|(_, peer)| peer.announcement.slice != *slice && peer.busy_count == 0)
            .filter_map(|(source, peer)| {
                let epoch = local.get_epoch(peer.announcement.slice_epochs.first()?.start)?;
                Some((source, peer, epoch))
            });
        let source =
            sources.max_by_key(|(_, peer, _)| (peer.is_idle(), !peer.is_suspect(), rng.random::<u32>()));
        let get_droplet_bytes = |epoch_bytes: u64| epoch_bytes.div_ceil(config.coding.symbol_count.into());
        let Some((source, peer, epoch)) = source.filter(|_| self.refused_count < MAX_REFUSED_COUNT) else {
            // The holder itself may have set that latency, so it is bounded.
            let latency_s = peers.typical.get_latency_s(get_droplet_bytes(config.coding.epoch_bytes));
            let latency = Duration::from_secs_f64(latency_s).min(MIN_STALL_LAG);
            return self.record_control(now, if self.droplet_count == 0 { Duration::ZERO } else { latency });
        };
        let droplet = DropletId { slice: peer.announcement.slice, slot: 0 };
        let byte_count = get_droplet_bytes(epoch.body_bytes).max(1);
        let request = Request::DropletRange { epoch: epoch.index, droplet, range: 0..byte_count };
        let need = Need::new(Requester::Manifests, Priority::Urgent, request, byte_count);
        self.controls.extend(fetcher.get_engine(node, actions).fetch_from(need, source).map(|id| (id, now)));
    }
}

/// The time of one droplet at the download limit. On a full link, every control may be refused or time out.
fn compute_limited_droplet_time(node: &NodeState) -> Duration {
    let (coding, limit) = (&node.config.coding, node.config.payload_limits.download_bytes_per_s);
    let droplet_bytes = coding.epoch_bytes as f64 / f64::from(coding.symbol_count);
    Duration::from_secs_f64(limit.map_or(0.0, |bytes_per_s| droplet_bytes / bytes_per_s.get() as f64))
}
