//! Runs a scenario in the simulator under each serving policy, and prints a table of the joiners' times.
//!
//! `cargo run --release -p cistern-serving-policies -- scenarios/stampede-quarter.toml`

mod few_clients;

use std::num::NonZeroU64;
use std::path::PathBuf;

use anyhow::{Context, Result};
use cistern_protocol::{Protocol, ServingPolicy};
use cistern_scenario::spec::Scenario;
use cistern_sim::{Counter, Options, run_simulation};
use clap::{Parser, ValueEnum};

use crate::few_clients::FewClients;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Policy {
    /// The product: a weighted fair queue, and joiners that share symbols
    Shipped,
    /// Admit a few clients at a time
    FewClients,
    /// Give returning nodes no larger share
    EqualShares,
    /// Offer no symbols
    NoSharing,
}

impl Policy {
    fn get_configurator(self) -> fn(&mut Protocol) {
        match self {
            Self::Shipped => |_| {},
            Self::FewClients => |protocol| {
                let admission = Box::new(FewClients::default());
                protocol
                    .set_serving_policy(ServingPolicy { admission: Some(admission), ..Default::default() })
            },
            Self::EqualShares => |protocol| {
                protocol.set_serving_policy(ServingPolicy {
                    established_weight: NonZeroU64::MIN,
                    ..Default::default()
                })
            },
            Self::NoSharing => |protocol| {
                protocol.set_serving_policy(ServingPolicy { offers_symbols: false, ..Default::default() })
            },
        }
    }
}

/// Compares serving policies in the simulator
#[derive(Parser)]
struct Arguments {
    /// The scenario file
    scenario: PathBuf,

    /// The policies to run
    #[arg(long, value_delimiter = ',', default_value = "shipped,few-clients,equal-shares,no-sharing")]
    policies: Vec<Policy>,

    /// Use this seed instead of the scenario's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,

    #[command(flatten)]
    options: Options,
}

fn main() -> Result<()> {
    let Arguments { scenario: path, policies, seed, options } = Arguments::parse();
    let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut scenario =
        Scenario::parse(&text).with_context(|| format!("invalid scenario {}", path.display()))?;
    scenario.seed = seed.unwrap_or(scenario.seed);
    println!("| Policy | Group | Ready | p50, s | p99, s | Limit, s | Requests | Busy | Sent, MB | Passed |");
    println!("|{}", " --- |".repeat(10));
    for policy in policies {
        let options = Options { configure_protocol: Some(policy.get_configurator()), ..options.clone() };
        let report = run_simulation(&scenario, &options)?;
        for (name, group) in report.summary.groups.iter().filter(|(_, group)| group.is_joiner) {
            let counters = &report.profiles[name].counters;
            let (p50_s, p99_s) = (group.ready_s.p50, group.ready_s.p99);
            println!(
                "| {policy:?} | {name} | {} of {} | {p50_s:.1} | {p99_s:.1} | {:.1} | {:.0} | {:.0} | {:.1} | {} |",
                group.ready_count,
                group.count,
                group.limit_s.unwrap_or(f64::NAN),
                counters[Counter::RequestCount],
                counters[Counter::BusyCount],
                counters[Counter::UploadedBytes] / 1e6,
                report.has_passed(),
            );
        }
    }
    Ok(())
}
