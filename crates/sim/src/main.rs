//! The `cistern-sim` command.

use std::cell::Cell;
use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use cistern_scenario::spec::Scenario;
use cistern_sim::churn_model::{ModelCosts, run_churn_model};
use cistern_sim::fuzz::FuzzCase;
use cistern_sim::{Options, run_simulation};
use clap::{Args, Parser, Subcommand};
use rayon::prelude::*;

thread_local! {
    /// The fuzz seed that this thread runs, for the panic message.
    static CURRENT_SEED: Cell<u64> = const { Cell::new(0) };
}

/// Runs the Cistern protocol of many nodes in virtual time, replayably from a seed
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,

    /// The number of threads, which does not change any result [default: one for each core]
    #[arg(long, global = true, value_name = "N")]
    threads: Option<usize>,
}

#[derive(Subcommand)]
enum Command {
    /// Run and check a scenario; exit with 1 on a violation or a joiner that is never ready
    Run(RunArguments),
    /// Run the [churn] of a scenario over months, in a model with no packets; exit with 1 if a peel stalls
    Model {
        /// The scenario file
        scenario: PathBuf,
        #[command(flatten)]
        costs: ModelCosts,
    },
    /// Run and check small random scenarios; exit with 1 if any fails
    Fuzz {
        /// The seeds, without the end
        #[arg(long, value_name = "A..B", value_parser = parse_seeds)]
        seeds: Range<u64>,
    },
    /// Print the scenario of a fuzz seed, and the options with which `run` replays it
    Generate { seed: u64 },
}

#[derive(Args)]
struct RunArguments {
    /// The scenario file
    scenario: PathBuf,

    /// Use this seed instead of the scenario's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,

    /// Write the report to this file as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,

    #[command(flatten)]
    options: Options,
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let (start, end) = text.split_once("..").context("expected a range such as 0..100")?;
    Ok(start.parse()?..end.parse()?)
}

fn main() -> ExitCode {
    match run_command(Arguments::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// Returns whether every check passed.
fn run_command(arguments: Arguments) -> Result<bool> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(arguments.threads.unwrap_or(0)).build()?;
    pool.install(|| match arguments.command {
        Command::Run(arguments) => run_scenario_file(arguments),
        Command::Model { scenario, costs } => {
            let report = run_churn_model(&Scenario::read_file(&scenario)?, costs)?;
            println!("{report}");
            Ok(report.has_passed())
        }
        Command::Fuzz { seeds } => Ok(run_fuzz_seeds(seeds)),
        Command::Generate { seed } => {
            let FuzzCase { scenario_text, options } = FuzzCase::generate(seed);
            let Options { disk_error_rate, max_job_delay_ms, heal_timeout_s, .. } = options;
            let heal_flag =
                heal_timeout_s.map(|timeout_s| format!(" --heal-timeout-s {timeout_s}")).unwrap_or_default();
            println!(
                "# --disk-error-rate {disk_error_rate} --max-job-delay-ms {max_job_delay_ms}{heal_flag}"
            );
            print!("{scenario_text}");
            Ok(true)
        }
    })
}

fn run_scenario_file(arguments: RunArguments) -> Result<bool> {
    let mut scenario = Scenario::read_file(&arguments.scenario)?;
    scenario.seed = arguments.seed.unwrap_or(scenario.seed);
    let report = run_simulation(&scenario, &arguments.options)?;
    println!("{report}");
    if let Some(path) = arguments.report {
        let json = serde_json::to_string_pretty(&report)? + "\n";
        fs::write(&path, json).with_context(|| format!("cannot write the report to {}", path.display()))?;
    }
    Ok(report.has_passed())
}

fn run_fuzz_seeds(seeds: Range<u64>) -> bool {
    // A release build aborts at a panic, so the message itself must name the seed.
    std::panic::set_hook(Box::new(|panic| eprintln!("seed {}: {panic}", CURRENT_SEED.get())));
    let run_seed = |seed| {
        // A thread that waits inside one seed may run another.
        let outer_seed = CURRENT_SEED.replace(seed);
        let report =
            FuzzCase::generate(seed).run_checks().inspect_err(|error| println!("seed {seed}: {error:#}"));
        CURRENT_SEED.set(outer_seed);
        Some(report.ok()?.healing?.is_recoverable)
    };
    let results: Vec<Option<bool>> = seeds.par_bridge().map(run_seed).collect();
    let count_results = |expected| results.iter().filter(|result| **result == expected).count();
    println!(
        "{} seeds, {} failed; {} destroyed too much data to require progress",
        results.len(),
        count_results(None),
        count_results(Some(false))
    );
    count_results(None) == 0
}
