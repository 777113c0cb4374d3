//! The `cistern-sim` command.

use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;

use anyhow::{Context, Result, ensure};
use cistern_scenario::report::ReportTarget;
use cistern_scenario::spec::Scenario;
use cistern_sim::churn_model::{ModelCosts, run_churn_model};
use cistern_sim::fuzz::{CaseKind, FuzzCase};
use cistern_sim::supply_model::{SupplyOptions, run_supply_model};
use cistern_sim::sweep::{SeedResult, SweepCase, SweepReport};
use cistern_sim::{Options, run_simulation};
use clap::{Args, Parser, Subcommand, ValueEnum};
use parking_lot::Mutex;
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
    /// Model the slice joins of a scenario's [churn] on its links; exit with 1 if an id loses all honest holders
    Supply {
        /// The scenario file
        scenario: PathBuf,
        #[command(flatten)]
        options: SupplyOptions,
    },
    /// Run and check small random scenarios; exit with 1 if any fails
    Fuzz {
        /// The seeds, without the end
        #[arg(long, value_name = "A..B", value_parser = parse_seeds)]
        seeds: Range<u64>,
        /// The cases to run of each seed, in this order
        #[arg(long, value_name = "KINDS", value_delimiter = ',', default_value = "lying-host,faults,stalls")]
        cases: Vec<CaseKind>,
    },
    /// Rebuild on random networks, and print time over limit; exit with 1 on a violation or a timeout
    Sweep(SweepArguments),
    /// Print the scenario of a fuzz seed, and the options with which `run` replays it
    Generate {
        seed: u64,
        /// Print the scenario of a sweep seed instead
        #[arg(long)]
        sweep: bool,
        /// The case of the fuzz seed
        #[arg(long, value_name = "KIND", default_value = "faults", conflicts_with = "sweep")]
        case: CaseKind,
    },
}

#[derive(Args)]
struct SweepArguments {
    /// The seeds, without the end
    #[arg(long, value_name = "A..B", value_parser = parse_seeds)]
    seeds: Range<u64>,

    /// Skip the seeds whose estimated cost, in simulated gigabytes, is above this
    #[arg(long, value_name = "GB")]
    max_cost: Option<f64>,

    /// Write the report to this file as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,

    #[command(flatten)]
    options: Options,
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
    let seeds: Range<u64> = start.parse()?..end.parse()?;
    ensure!(!seeds.is_empty(), "the range has no seed; its end is excluded");
    Ok(seeds)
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
        Command::Supply { scenario, options } => {
            let report = run_supply_model(&Scenario::read_file(&scenario)?, options)?;
            println!("{report}");
            Ok(report.min_holder_count > 0)
        }
        Command::Fuzz { seeds, cases } => Ok(run_fuzz_seeds(seeds, &cases)),
        Command::Sweep(arguments) => run_sweep(arguments),
        Command::Generate { seed, sweep: true, .. } => {
            print!("{}", SweepCase::generate(seed)?.scenario_text);
            Ok(true)
        }
        Command::Generate { seed, sweep: false, case } => {
            let FuzzCase { scenario_text, options } = FuzzCase::generate_kind(seed, case).with_context(|| format!("seed {seed} draws no lying host that is greedy or has 80 keys"))?;
            let Options { disk_error_rate, max_job_delay_ms, heal_timeout_s, progress_timeout_s, .. } = options;
            let heal_flag =
                heal_timeout_s.map(|timeout_s| format!(" --heal-timeout-s {timeout_s}")).unwrap_or_default();
            let progress_flag =
                progress_timeout_s.map(|timeout_s| format!(" --progress-timeout-s {timeout_s}")).unwrap_or_default();
            println!(
                "# --disk-error-rate {disk_error_rate} --max-job-delay-ms {max_job_delay_ms}{heal_flag}{progress_flag}"
            );
            print!("{scenario_text}");
            Ok(true)
        }
    })
}

fn run_scenario_file(arguments: RunArguments) -> Result<bool> {
    let report_target = ReportTarget::new(arguments.report)?;
    let mut scenario = Scenario::read_file(&arguments.scenario)?;
    scenario.seed = arguments.seed.unwrap_or(scenario.seed);
    let report = run_simulation(&scenario, &arguments.options)?;
    report_target.publish_report(&report)?;
    Ok(report.has_passed())
}

fn run_sweep(arguments: SweepArguments) -> Result<bool> {
    let report_target = ReportTarget::new(arguments.report)?;
    let generate_case = |seed| SweepCase::generate(seed).with_context(|| format!("seed {seed}"));
    let mut cases: Vec<_> = arguments.seeds.into_par_iter().map(generate_case).collect::<Result<_>>()?;
    let skipped =
        cases.extract_if(.., |case| arguments.max_cost.is_some_and(|max_cost| case.cost > max_cost));
    let skipped_seeds = skipped
        .inspect(|case| {
            println!("seed {}: skipped | cost {:.0} | {}", case.seed, case.cost, case.description)
        })
        .map(|case| case.seed)
        .collect();
    // Cheap seeds come last, so that all threads finish together. A full sort would put all large networks in
    // memory at once.
    let mean_cost = cases.iter().map(|case| case.cost).sum::<f64>() / cases.len() as f64;
    cases.sort_by_key(|case| case.cost < mean_cost);
    let results = run_seeds(cases.iter().map(|case| (case.seed, case)), |case| {
        let result =
            SeedResult::measure(case, &arguments.options).with_context(|| format!("seed {}", case.seed));
        result.inspect(|result| println!("{result}"))
    });
    let report = SweepReport::new(results.into_iter().collect::<Result<_>>()?, skipped_seeds);
    println!();
    report_target.publish_report(&report)?;
    Ok(report.has_passed())
}

/// Runs each input in a thread pool of its own, so that no seed waits inside another. The threads are named
/// after the seed, since a release build aborts at a panic, whose message has that name.
fn run_seeds<I: Send, O: Send>(
    inputs: impl Iterator<Item = (u64, I)> + Send,
    run_input: impl Fn(I) -> O + Sync,
) -> Vec<O> {
    let thread_count = rayon::current_num_threads();
    let seed_thread_count = (thread_count / inputs.size_hint().0.max(1)).max(1);
    let (inputs, outputs) = (Mutex::new(inputs), Mutex::new(Vec::new()));
    let run_worker = || {
        for (seed, input) in std::iter::from_fn(|| inputs.lock().next()) {
            let builder = rayon::ThreadPoolBuilder::new().num_threads(seed_thread_count);
            let pool = builder
                .thread_name(move |_| format!("seed {seed}"))
                .build()
                .expect("a thread can be started");
            let output = pool.install(|| run_input(input));
            outputs.lock().push(output);
        }
    };
    thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_worker))));
    outputs.into_inner()
}

fn run_fuzz_seeds(seeds: Range<u64>, kinds: &[CaseKind]) -> bool {
    let cases = kinds.iter().flat_map(|&kind| {
        seeds.clone().filter_map(move |seed| Some((seed, (seed, kind, FuzzCase::generate_kind(seed, kind)?))))
    });
    let run_case = |(seed, kind, case): (u64, CaseKind, FuzzCase)| {
        let name = kind.to_possible_value().expect("no kind is skipped");
        let report = case
            .run_checks()
            .inspect_err(|error| println!("seed {seed}, case {}: {error:#}", name.get_name()));
        Some(report.ok()?.healing?.is_recoverable)
    };
    let results: Vec<Option<bool>> = run_seeds(Vec::from_iter(cases).into_iter(), run_case);
    let count_results = |expected| results.iter().filter(|result| **result == expected).count();
    println!(
        "{} cases, {} failed; {} destroyed too much data to require progress",
        results.len(),
        count_results(None),
        count_results(Some(false))
    );
    count_results(None) == 0
}
