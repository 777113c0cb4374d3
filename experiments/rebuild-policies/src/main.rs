//! Runs scenarios in the simulator under each rebuild policy, and prints a table of the slowest joiner's time.
//!
//! `cargo run --release -p cistern-rebuild-policies -- --policies shipped,quotas scenarios/varied/*.toml`

mod quotas;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cistern_protocol::{Protocol, RebuildPolicy};
use cistern_scenario::spec::Scenario;
use cistern_sim::{Counter, Options, run_simulation};
use clap::{Parser, ValueEnum};
use rayon::prelude::*;

/// Scheduling noise on the hosts, which no deadline goes below.
const DEADLINE_MARGIN_S: f64 = 0.05;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Policy {
    /// The product
    Shipped,
    /// Plan every symbol, with per-peer quotas from measured rates
    Quotas,
    /// The same, but only the fastest peers get reservations
    FastQuotas,
    /// No hedges: plan again after 2 expected latencies
    Deadline2,
    /// No hedges: plan again after 4 expected latencies
    Deadline4,
    /// 200 outbound connections
    Peers200,
    /// 300 outbound connections
    Peers300,
    /// 480 outbound connections, the most that the descriptor limit allows
    Peers480,
    /// Never replace a peer for being slow
    KeepSlow,
    /// Replace only peers that take 4 typical latencies, and one connection in 24 each second
    VerySlowRarely,
    /// Replace only peers that take 2 typical latencies
    TwiceTypical,
    /// Replace up to one connection in 24 each second
    Rarely,
    /// Replace up to one connection in 4 each second
    Often,
}

/// A configurator for the default policy with one change.
macro_rules! change_policy {
    ($($($field:ident).+ = $value:expr),*) => {
        |protocol| {
            let mut policy = RebuildPolicy::default();
            $(policy.$($field).+ = $value;)*
            protocol.set_rebuild_policy(policy)
        }
    };
}

impl Policy {
    fn get_configurator(self) -> fn(&mut Protocol) {
        match self {
            Self::Shipped => |_| {},
            Self::Quotas => change_policy!(planner = Some(quotas::plan_quotas)),
            Self::FastQuotas => change_policy!(planner = Some(quotas::plan_fast_quotas)),
            Self::Deadline2 => change_policy!(get_deadline_s = Some(get_deadline_s::<2>)),
            Self::Deadline4 => change_policy!(get_deadline_s = Some(get_deadline_s::<4>)),
            Self::Peers200 => change_policy!(peers.outbound_count = 200),
            Self::Peers300 => change_policy!(peers.outbound_count = 300),
            Self::Peers480 => change_policy!(peers.outbound_count = 480),
            Self::KeepSlow => change_policy!(peers.slow_peer_factor = f64::INFINITY),
            Self::VerySlowRarely => {
                change_policy!(peers.slow_peer_factor = 4.0, peers.connections_per_replacement = 24)
            }
            Self::TwiceTypical => change_policy!(peers.slow_peer_factor = 2.0),
            Self::Rarely => change_policy!(peers.connections_per_replacement = 24),
            Self::Often => change_policy!(peers.connections_per_replacement = 4),
        }
    }
}

/// A slow but steady peer is allowed its own service time, and a slow local link its typical latency.
fn get_deadline_s<const FACTOR: u32>(typical_latency_s: f64, service_time_s: f64) -> f64 {
    f64::from(FACTOR) * typical_latency_s.max(service_time_s) + DEADLINE_MARGIN_S
}

/// Compares rebuild policies in the simulator
#[derive(Parser)]
struct Arguments {
    /// The scenario files
    #[arg(required = true)]
    scenarios: Vec<PathBuf>,

    /// The policies to run
    #[arg(long, value_delimiter = ',', default_value = "shipped,quotas,deadline2")]
    policies: Vec<Policy>,

    /// The seeds to run each scenario with
    #[arg(long, value_delimiter = ',', default_value = "1,2,3")]
    seeds: Vec<u64>,

    #[command(flatten)]
    options: Options,
}

/// The figures of the first group of joiners in one run.
struct Measurement {
    ready_s: f64,
    limit_s: f64,
    download_ratio: f64,
    mean_degree: f64,
}

fn measure_run(scenario: &Scenario, options: &Options) -> Result<Measurement> {
    let report = run_simulation(scenario, options)?;
    ensure!(report.summary.violations.is_empty(), "{report}");
    let (name, group) = report
        .summary
        .groups
        .iter()
        .find(|(_, group)| group.is_joiner)
        .context("the scenario has no joiner")?;
    let counters = &report.profiles[name].counters;
    Ok(Measurement {
        ready_s: group.ready_s.max,
        limit_s: group.limit_s.unwrap_or(f64::NAN),
        download_ratio: group.download_ratio.as_ref().map_or(f64::NAN, |ratio| ratio.max),
        mean_degree: counters[Counter::CombinedBytes] / counters[Counter::ResolvingBytes],
    })
}

fn format_row(path: &Path, policy: Policy, arguments: &Arguments) -> Result<String> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let options =
        Options { configure_protocol: Some(policy.get_configurator()), ..arguments.options.clone() };
    let run_seed = |&seed| {
        let scenario =
            Scenario::parse(&text).with_context(|| format!("invalid scenario {}", path.display()))?;
        measure_run(&Scenario { seed, ..scenario }, &options)
    };
    let runs = arguments.seeds.par_iter().map(run_seed).collect::<Result<Vec<_>>>()?;
    let get_mean =
        |get_value: fn(&Measurement) -> f64| runs.iter().map(get_value).sum::<f64>() / runs.len() as f64;
    Ok(format!(
        "| {} | {policy:?} | {} | {:.2} | {:.3} | {:.2} |",
        path.file_stem().unwrap_or_default().display(),
        Vec::from_iter(runs.iter().map(|run| format!("{:.1}", run.ready_s))).join(", "),
        get_mean(|run| run.ready_s / run.limit_s),
        get_mean(|run| run.download_ratio),
        get_mean(|run| run.mean_degree),
    ))
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    println!("| Scenario | Policy | Ready by seed, s | Over limit | Download ratio | Mean degree |");
    println!("|{}", " --- |".repeat(6));
    for path in &arguments.scenarios {
        let rows = arguments.policies.par_iter().map(|&policy| format_row(path, policy, &arguments));
        println!("{}", rows.collect::<Result<Vec<_>>>()?.join("\n"));
    }
    Ok(())
}
