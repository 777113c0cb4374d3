//! What the checker and the report know about one node, across all of its processes.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_protocol::coverage::CoverageStatus;
use cistern_protocol::{Status, StreamId};
use cistern_scenario::checks::{
    CoverageSample, Finding, StatusSample, ViolationKind, check_readiness, check_recovery,
};
use cistern_scenario::report::CoverageObservation;
use enum_map::{Enum, EnumMap};
use serde::Serialize;

use crate::counters::{Counter, Counters};
use crate::progress::ProgressMonitor;
use crate::time::{NEVER_NS, convert_to_s};
use crate::world::World;

/// The fractions of the lacked bytes between which the steady rate is measured.
const STEADY_FRACTIONS: [f64; 2] = [0.2, 0.9];

/// A step on a joiner's way to being ready.
#[derive(Clone, Copy, Debug, Enum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Milestone {
    /// It holds every header that existed at its start.
    Headers,
    /// It has verified a droplet.
    FirstDroplet,
    /// It has delivered a block.
    FirstBlock,
    /// It has delivered every block that existed at its start.
    History,
    /// It has reported that it is ready.
    Ready,
    /// It has reported a `saved_height`.
    Saved,
    /// It has been ready with every body verified.
    Verified,
}

#[derive(Default)]
pub struct Observer {
    /// `None` before the first start.
    pub first_start_ns: Option<u64>,
    /// The blocks that the node lacked at its first start.
    pub lacked_heights: Range<u64>,
    /// The end of the gapless prefix that was written to the output.
    pub output_count: u64,
    /// The same as the node last reported it, which for a slice joiner is the prefix that it holds.
    pub reported_count: u64,
    /// The time of each milestone since the first start.
    pub milestones_ns: EnumMap<Milestone, Option<u64>>,
    /// The counters and the delivered block count when the node was first ready.
    pub ready_state: Option<(Counters, u64)>,
    /// The time and the delivered bytes at which each of `STEADY_FRACTIONS` was passed.
    pub steady_marks: [Option<(u64, u64)>; 2],
    /// Each second until the node is ready: the time since the first start, and the reported `time_left_s`, or 0 if there was none.
    pub estimates_s: Vec<(f64, f64)>,
    pub honest_banned_count: usize,
    pub liar_banned_count: usize,
    /// The epochs that the node called saved since the last check of the whole network.
    pub unchecked_saved_epochs: Vec<u64>,
    /// Whether the store or the process may have changed since that check.
    pub may_have_new_holdings: bool,
    /// The number of wipes, and of times that damage was found.
    pub disk_fault_count: u32,
    /// Since when the node has run with no event that impairs it.
    pub up_since_ns: Option<u64>,
    /// The blocks that the node lacked when each new one was produced, while it was up and had been ready.
    pub tip_lags: Vec<u32>,
    /// When the block of each read was delivered.
    pub read_deliveries_ns: BTreeMap<StreamId, u64>,
    pub coverage: CoverageObservation,
    pub progress: ProgressMonitor,
    /// The first finding of each kind.
    pub findings: Vec<Finding>,
}

impl Observer {
    pub fn record_finding(&mut self, kind: ViolationKind, message: String) {
        if self.findings.iter().all(|finding| finding.kind != kind) {
            self.findings.push(kind.describe(message));
        }
    }

    /// Returns the delivered fraction of the lacked bytes.
    pub fn get_progress(&self, world: &World) -> f64 {
        let (blocks, Range { start, end }) = (&world.chain.blocks, self.lacked_heights.clone());
        match blocks.get_body_bytes(start..end) {
            _ if self.first_start_ns.is_none() => 0.0,
            0 => 1.0,
            lacked_bytes => {
                blocks.get_body_bytes(start..self.output_count.max(self.reported_count).min(end)) as f64
                    / lacked_bytes as f64
            }
        }
    }

    pub fn record_delivery(&mut self, world: &World, now_ns: u64, stream: StreamId, heights: Range<u64>) {
        if stream != StreamId::OUTPUT {
            self.read_deliveries_ns.extend((!heights.is_empty()).then_some((stream, now_ns)));
            return;
        }
        if heights.start != self.output_count {
            let message = format!("delivered heights {heights:?} after {} blocks", self.output_count);
            self.record_finding(ViolationKind::Gap, message);
        }
        self.output_count = heights.end;
        let (progress, delivered_bytes) =
            (self.get_progress(world), world.chain.blocks.get_body_bytes(0..heights.end));
        for (mark, fraction) in self.steady_marks.iter_mut().zip(STEADY_FRACTIONS) {
            if progress >= fraction {
                mark.get_or_insert((now_ns, delivered_bytes));
            }
        }
    }

    /// Records the milestones that need no status.
    pub fn record_milestones(&mut self, now_ns: u64, header_count: u64, counters: &Counters) {
        for (milestone, is_reached) in [
            (Milestone::Headers, header_count >= self.lacked_heights.end),
            (Milestone::FirstDroplet, counters[Counter::ResolvingBytes] > 0),
            (Milestone::FirstBlock, self.output_count > self.lacked_heights.start),
            (Milestone::History, self.output_count >= self.lacked_heights.end),
        ] {
            if is_reached {
                self.record_milestone(now_ns, milestone);
            }
        }
    }

    /// Checks an honest node's status. `has_time_source` is the assumption under which readiness is promised.
    pub fn check_status(
        &mut self,
        world: &World,
        now_ns: u64,
        status: &Status,
        counters: &Counters,
        has_time_source: bool,
        recovery_timeout_s: Option<f64>,
    ) {
        let ready = status.ready && has_time_source;
        let sample =
            StatusSample { ready, delivered_height: status.delivered_height, ..StatusSample::default() };
        self.reported_count = sample.get_delivered_count();
        let block_count = world.chain.blocks.get_block_count();
        if let Err(finding) = check_readiness(&sample, block_count, block_count) {
            self.record_finding(finding.kind, finding.message);
        }
        if let Some(up_since_ns) = self.up_since_ns.filter(|_| !status.ready) {
            let sample =
                StatusSample { not_ready_reason: status.not_ready_reason.clone(), ..StatusSample::default() };
            if let Err(finding) =
                check_recovery(&sample, convert_to_s(now_ns - up_since_ns), recovery_timeout_s)
            {
                self.record_finding(finding.kind, finding.message);
            }
        }
        if let Some((up_since_ns, timeout_s)) = self.up_since_ns.zip(world.options.progress_timeout_s)
            && let Err(finding) =
                self.progress.check_progress((up_since_ns, now_ns), status, counters, block_count, timeout_s)
        {
            self.record_finding(finding.kind, finding.message);
        }
        if status.ready && self.ready_state.is_none() {
            self.ready_state = Some((*counters, sample.get_delivered_count()));
            self.record_milestone(now_ns, Milestone::Ready);
        }
        let elapsed_s = convert_to_s(now_ns.saturating_sub(self.first_start_ns.unwrap_or(NEVER_NS)));
        if self.ready_state.is_none()
            && self.estimates_s.last().is_none_or(|&(last_s, _)| elapsed_s >= last_s + 1.0)
        {
            let time_left_s = status.join_plan.as_ref().and_then(|plan| plan.time_left_s);
            self.estimates_s.push((elapsed_s, time_left_s.unwrap_or(0) as f64));
        }
        if status.ready && status.history_verified {
            self.record_milestone(now_ns, Milestone::Verified);
        }
        if status.saved_height.is_some() {
            self.record_milestone(now_ns, Milestone::Saved);
        }

        let CoverageStatus { audit_count, repair_epoch_count, coverage_alarm, .. } = status.coverage.clone();
        let run_s = convert_to_s(now_ns.saturating_sub(world.start_ns));
        self.coverage
            .record_status(&CoverageSample { audit_count, repair_epoch_count, coverage_alarm }, run_s);

        let mut honest_count = 0;
        for ban in &status.peering.banned_peers {
            let plan = &world.plans[world.find_node(ban.address.ip()).expect("only nodes connect")];
            if plan.group.is_honest() {
                honest_count += 1;
                self.record_finding(
                    ViolationKind::HonestBan,
                    format!("banned honest node {}: {:?}", plan.name, ban.reason),
                );
            }
        }
        self.honest_banned_count = self.honest_banned_count.max(honest_count);
        self.liar_banned_count = self.liar_banned_count.max(status.peering.banned_peer_count - honest_count);
    }

    fn record_milestone(&mut self, now_ns: u64, milestone: Milestone) {
        self.milestones_ns[milestone]
            .get_or_insert(now_ns.saturating_sub(self.first_start_ns.unwrap_or(NEVER_NS)));
    }
}
