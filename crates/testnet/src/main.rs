//! The `cistern-testnet` command.

mod host_commands;

use std::fmt::Display;
use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use cistern_scenario::report::ReportTarget;
use cistern_scenario::spec::Scenario;
use cistern_testnet::node_process::{SUBCOMMAND_NAME, run_node_process};
use cistern_testnet::runner::hosts::run_host;
use cistern_testnet::runner::{RunMode, RunOptions, StopFlag, run_scenario};
use clap::{Args, Parser};
use serde::Serialize;

use self::host_commands::{HostArguments, HostCommand, run_host_command};

const DEMO_SCENARIO: &str = include_str!("demo.toml");

/// Runs networks of Cistern nodes on one or several machines, and checks them against the true ledger
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Rebuild a ledger from 240 nodes, a third of which lie, and check the result
    Demo(RunArguments),
    /// Start a network, print its genesis path and seed addresses, and keep it running until Ctrl-C
    Up(ScenarioArguments),
    /// Run and check a scenario; exit with 1 on a violation or a joiner that is never ready
    Run {
        #[command(flatten)]
        arguments: ScenarioArguments,
        #[command(flatten)]
        host: HostArguments,
    },
    #[command(flatten)]
    Host(HostCommand),
    #[command(name = SUBCOMMAND_NAME, hide = true)]
    NodeProcess { launch_path: PathBuf },
}

#[derive(Args)]
struct ScenarioArguments {
    /// The scenario file
    scenario: PathBuf,

    #[command(flatten)]
    run: RunArguments,
}

#[derive(Args)]
struct RunArguments {
    /// Use this seed instead of the scenario's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,

    /// Write the report to this file as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,

    /// Keep each node's log and data in this new or empty directory [default: a temporary one, removed at the end]
    #[arg(long, value_name = "DIRECTORY")]
    work_dir: Option<PathBuf>,

    /// Run this `cistern` binary for the honest groups that need no shaping
    #[arg(long, value_name = "FILE")]
    node_binary: Option<PathBuf>,
}

fn main() -> ExitCode {
    run_command(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run_command(command: Command) -> Result<ExitCode> {
    let mut host_run = None;
    let (mut scenario, arguments, mode) = match command {
        Command::Demo(arguments) => (Scenario::parse(DEMO_SCENARIO)?, arguments, RunMode::ToEnd),
        Command::Up(arguments) => {
            (Scenario::read_file(&arguments.scenario)?, arguments.run, RunMode::UntilInterrupted)
        }
        Command::Run { arguments, host } => {
            host_run = host.read_options()?;
            (Scenario::read_file(&arguments.scenario)?, arguments.run, RunMode::ToEnd)
        }
        Command::Host(command) => return run_host_command(command),
        Command::NodeProcess { launch_path } => return run_node_process(&launch_path),
    };
    scenario.seed = arguments.seed.unwrap_or(scenario.seed);
    let report_target = ReportTarget::new(arguments.report)?;
    let resolve_binary =
        |path: PathBuf| fs::canonicalize(&path).with_context(|| format!("--node-binary {}", path.display()));
    let options = RunOptions {
        mode,
        work_directory: arguments.work_dir,
        // Unlike the executable's path, this link stays valid if a build replaces the file during the run.
        testnet_binary: "/proc/self/exe".into(),
        node_binary: arguments.node_binary.map(resolve_binary).transpose()?,
        interrupt: StopFlag::register_signals()?,
    };
    if let Some((host, start_unix_s)) = host_run {
        let report = run_host(&scenario, &options, &host, start_unix_s)?;
        return publish_report(&report, report.has_passed(), report_target);
    }
    let report = run_scenario(&scenario, &options)?;
    publish_report(&report, report.has_passed(), report_target)
}

/// Publishes `report`, and returns the exit code.
fn publish_report(
    report: &(impl Display + Serialize),
    has_passed: bool,
    target: ReportTarget,
) -> Result<ExitCode> {
    target.publish_report(report)?;
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
