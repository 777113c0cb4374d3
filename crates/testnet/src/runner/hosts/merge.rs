//! Combines the reports of the machines, and runs the checks that need all of them.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use cistern_scenario::chain::TrueChain;
use cistern_scenario::checks::{ViolationKind, ViolationLog};
use cistern_scenario::limit::FinishedRun;
use cistern_scenario::link_log::LinkLog;
use cistern_scenario::outcome::FinishedNode;
use cistern_scenario::plan::NodePlan;
use cistern_scenario::report::{Percentiles, ReadsReport, Report};
use cistern_scenario::spec::Scenario;
use serde::{Deserialize, Serialize};

use super::host_report::{HostReport, NodeRecord};
use super::placement::{HostList, Placement};
use crate::runner::build_report;
use crate::runner::session::SessionSummary;

/// The result of a run on several machines.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergedReport {
    /// The phases are those of the slowest machine, and `host_cpu_fraction` is the median.
    #[serde(flatten)]
    pub report: Report,
    /// The number of machines in the host list.
    pub host_count: usize,
    /// The machines without a report. Their stored nodes count in no figure, and their joiners were never ready.
    pub missing_hosts: Vec<usize>,
    /// The machines whose runner was started more than once.
    pub resumed_hosts: Vec<usize>,
    /// The busy fraction of each machine's cores.
    pub host_cpu_fractions: Percentiles,
    /// The most connections that each joiner had until it was ready, by group.
    pub peak_peer_counts: BTreeMap<String, Percentiles>,
    /// The bounds on the links in `limit_s`.
    #[serde(flatten)]
    pub measured_rates: MeasuredRates,
}

/// What plain transfers reached between the machines.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MeasuredRates {
    /// The rate into one joiner's machine.
    #[serde(rename = "measured_downlink_mbit")]
    pub downlink_mbit: Option<f64>,
    /// The rate out of all machines with honest stored nodes together, of which each node gets an equal part.
    #[serde(rename = "measured_supply_mbit")]
    pub supply_mbit: Option<f64>,
}

impl MeasuredRates {
    fn limit_links(self, plans: &mut [(usize, NodePlan)]) {
        let is_supplier = |plan: &NodePlan| plan.group.is_honest() && !plan.group.is_joiner();
        let supplier_count = plans.iter().filter(|(_, plan)| is_supplier(plan)).count();
        let uplink_mbit = self.supply_mbit.map(|rate_mbit| rate_mbit / supplier_count as f64);
        for (_, NodePlan { profile, .. }) in plans {
            profile.uplink_mbit = profile.uplink_mbit.into_iter().chain(uplink_mbit).reduce(f64::min);
            profile.downlink_mbit =
                profile.downlink_mbit.into_iter().chain(self.downlink_mbit).reduce(f64::min);
        }
    }
}

impl Display for MergedReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let (missing_count, resumed_count) = (self.missing_hosts.len(), self.resumed_hosts.len());
        writeln!(
            formatter,
            "{} hosts, {missing_count} without a report, {resumed_count} resumed",
            self.host_count
        )?;
        self.report.fmt(formatter)
    }
}

/// Merges the `reports` of one run of `scenario` on `hosts`. Any number of reports but the last may be missing.
pub fn merge_reports(
    scenario: &Scenario,
    hosts: &HostList,
    reports: &[HostReport],
    measured_rates: MeasuredRates,
) -> Result<MergedReport> {
    let host_cpu_fractions = Percentiles::compute(reports.iter().map(|report| report.host_cpu_fraction))
        .context("there is no report to merge")?;
    let reports_by_host = index_reports(scenario, hosts, reports)?;
    let get_max = |get_value: fn(&HostReport) -> f64| reports.iter().map(get_value).fold(0.0, f64::max);

    // The figures depend on the sizes of the blocks only.
    let chain = TrueChain::generate_without_bodies(scenario.seed, &scenario.ledger)?;
    let block_count = reports.iter().map(|report| report.block_count).max().unwrap_or(0);
    let start_unix_ms = reports[0].checkpoint.start_unix_s.saturating_mul(1000);
    (0..block_count.saturating_sub(chain.get_block_count()))
        .for_each(|index| chain.append_live_block(start_unix_ms + index * scenario.ledger.block_interval_ms));
    let mut plans = Placement::compute(scenario, &chain, hosts, Path::new(""))?.nodes;
    measured_rates.limit_links(&mut plans);

    let violations = ViolationLog::default();
    for violation in reports.iter().flat_map(|report| &report.checkpoint.violations) {
        violations.record_result(&violation.node, Err(violation.finding.clone()));
    }
    let nodes = collect_nodes(&chain, &plans, &reports_by_host, &violations)?;
    let summary = SessionSummary {
        connect_s: 0.0,
        run_s: get_max(|report| report.run_s),
        host_cpu_fraction: host_cpu_fractions.p50,
        pending_event_count: 0,
        reads: scenario.reads.as_ref().map(|_| {
            ReadsReport::measure(&chain, reports.iter().flat_map(|report| report.reads.clone()).collect())
        }),
    };
    let (setup_s, check_s) = (get_max(|report| report.setup_s), get_max(|report| report.check_s));
    let link_log = &LinkLog(reports.iter().flat_map(|report| report.link_log.0.clone()).collect());
    let all_plans: Vec<_> = plans.iter().map(|(_, plan)| plan).collect();
    let run = FinishedRun { chain: &chain, plans: &all_plans, nodes: &nodes, link_log, run_s: summary.run_s };
    let report = build_report(scenario, run, &violations, setup_s, summary, check_s);

    let host_count = hosts.get_addresses().len();
    let resumed_reports = reports_by_host.values().filter(|report| report.checkpoint.resume_count > 0);
    Ok(MergedReport {
        report,
        host_count,
        missing_hosts: (0..host_count).filter(|index| !reports_by_host.contains_key(index)).collect(),
        resumed_hosts: resumed_reports.map(|report| report.host_index).collect(),
        host_cpu_fractions,
        peak_peer_counts: summarize_peer_counts(&plans, &reports_by_host),
        measured_rates,
    })
}

fn index_reports<'a>(
    scenario: &Scenario,
    hosts: &HostList,
    reports: &'a [HostReport],
) -> Result<BTreeMap<usize, &'a HostReport>> {
    let expected_run = (scenario.seed, reports[0].checkpoint.start_unix_s);
    let mut reports_by_host = BTreeMap::new();
    for report in reports {
        let (host_index, run) = (report.host_index, (report.seed, report.checkpoint.start_unix_s));
        hosts.get_address(host_index)?;
        ensure!(
            run == expected_run,
            "host {host_index} has seed and start time {run:?}, expected {expected_run:?}"
        );
        ensure!(reports_by_host.insert(host_index, report).is_none(), "host {host_index} has two reports");
    }
    Ok(reports_by_host)
}

/// Returns the honest nodes, and records the bans among them, which no single machine can recognize.
fn collect_nodes<'a>(
    chain: &TrueChain,
    plans: &'a [(usize, NodePlan)],
    reports: &BTreeMap<usize, &HostReport>,
    violations: &ViolationLog,
) -> Result<Vec<FinishedNode<'a>>> {
    let histories = reports.values().flat_map(|report| &report.checkpoint.nodes);
    let names_by_key: BTreeMap<_, _> =
        histories.flat_map(|(name, history)| history.keys.iter().map(move |key| (key, name))).collect();

    let mut nodes = Vec::new();
    for (host_index, plan) in plans.iter().filter(|(_, plan)| plan.group.is_honest()) {
        let Some(report) = reports.get(host_index) else {
            if plan.group.is_joiner() {
                let lacked_heights = plan.held_block_count..chain.get_initial_block_count();
                nodes.push(NodeRecord::create_missing(lacked_heights, *host_index).into_node(plan, 0, 0));
            }
            continue;
        };
        let (record, history) =
            (report.nodes.get(&plan.name).zip(report.checkpoint.nodes.get(&plan.name)))
                .with_context(|| format!("the report of host {host_index} lacks node {}", plan.name))?;
        let honest_bans: Vec<_> =
            history.bans.iter().filter_map(|(key, reason)| Some((names_by_key.get(key)?, reason))).collect();
        if let Some((name, reason)) = honest_bans.first() {
            let finding = ViolationKind::HonestBan.describe(format!("banned honest node {name}: {reason:?}"));
            violations.record_result(&plan.name, Err(finding));
        }
        nodes.push(record.clone().into_node(plan, honest_bans.len(), history.bans.len() - honest_bans.len()));
    }
    Ok(nodes)
}

fn summarize_peer_counts(
    plans: &[(usize, NodePlan)],
    reports: &BTreeMap<usize, &HostReport>,
) -> BTreeMap<String, Percentiles> {
    let mut counts: BTreeMap<&String, Vec<f64>> = BTreeMap::new();
    for (host_index, plan) in plans.iter().filter(|(_, plan)| plan.group.is_joiner()) {
        if let Some(history) =
            reports.get(host_index).and_then(|report| report.checkpoint.nodes.get(&plan.name))
        {
            counts.entry(&plan.group.name).or_default().push(history.peak_peer_count as f64);
        }
    }
    counts
        .into_iter()
        .filter_map(|(name, counts)| Some((name.clone(), Percentiles::compute(counts)?)))
        .collect()
}
