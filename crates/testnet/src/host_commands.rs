//! The commands and options for a run on several machines.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use cistern_scenario::report::ReportTarget;
use cistern_scenario::spec::Scenario;
use cistern_testnet::runner::StopFlag;
use cistern_testnet::runner::hosts::{
    HostList, HostOptions, HostReport, MeasuredRates, TransferOptions, measure_transfer, merge_reports,
    prepare_host, select_lost_hosts,
};
use clap::{Args, Subcommand};

use crate::publish_report;

#[derive(Subcommand)]
pub enum HostCommand {
    /// Store history for this machine's nodes, ahead of a `run` on several machines
    Prepare {
        #[command(flatten)]
        network: NetworkArguments,
        /// This machine's line in --hosts, from 0
        #[arg(long, value_name = "N")]
        host_index: usize,
        /// Keep each node's log and data in this directory
        #[arg(long, value_name = "DIRECTORY")]
        work_dir: PathBuf,
        /// Read the body hashes of history from this file, or write them if it is missing
        #[arg(long, value_name = "FILE")]
        hash_cache: Option<PathBuf>,
    },
    /// Merge the reports of a run on several machines; exit with 1 on a violation or a joiner that is never ready
    Merge {
        #[command(flatten)]
        network: NetworkArguments,
        /// The --report of each machine that has one
        #[arg(required = true)]
        host_reports: Vec<PathBuf>,
        /// Write the merged report to this file as JSON
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
        /// Bound each joiner's downlink in limit_s by this result of `transfer`
        #[arg(long, value_name = "RATE")]
        downlink_mbit: Option<f64>,
        /// Bound the sum of the honest stored nodes' uplinks in limit_s by this sum of results of `transfer`
        #[arg(long, value_name = "RATE")]
        supply_mbit: Option<f64>,
    },
    /// Print the indices of the machines that hold an epoch's rarest symbols
    SelectLoss {
        #[command(flatten)]
        network: NetworkArguments,
        /// The number of machines to select
        #[arg(long, value_name = "N")]
        count: usize,
        /// Read the body hashes of history from this file, or write them if it is missing
        #[arg(long, value_name = "FILE")]
        hash_cache: PathBuf,
    },
    /// Measure plain TCP transfers between machines; run it on all of them
    Transfer {
        /// A file with one host name or IP address on each line
        #[arg(long, value_name = "FILE")]
        hosts: PathBuf,
        /// This machine's line in --hosts, from 0
        #[arg(long, value_name = "N")]
        host_index: usize,
        /// When the transfers start, in seconds since the Unix epoch
        #[arg(long, value_name = "UNIX_S")]
        start_time: u64,
        /// The indices of the first and the last machine that downloads
        #[arg(long, required = true, num_args = 2, value_names = ["FIRST", "LAST"])]
        receivers: Vec<usize>,
        /// The indices of the first and the last machine that uploads
        #[arg(long, required = true, num_args = 2, value_names = ["FIRST", "LAST"])]
        senders: Vec<usize>,
        /// The number of senders that each receiver downloads from
        #[arg(long, value_name = "N")]
        connections: usize,
        /// The length of the measurement, after 3 s of warm-up
        #[arg(long, value_name = "N", default_value_t = 10)]
        duration_s: u64,
    },
}

#[derive(Args)]
pub struct NetworkArguments {
    /// The scenario file
    scenario: PathBuf,
    /// A file with one host name or IP address on each line
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// Use this seed instead of the scenario's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
}

impl NetworkArguments {
    fn read_files(&self) -> Result<(Scenario, HostList)> {
        let mut scenario = Scenario::read_file(&self.scenario)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        Ok((scenario, HostList::read_file(&self.hosts)?))
    }
}

/// The options of `run` that select several machines.
#[derive(Args)]
#[command(next_help_heading = "Several machines")]
pub struct HostArguments {
    /// Run only this machine's nodes; a file with one host name or IP address on each line
    #[arg(long, value_name = "FILE", requires_all = ["host_index", "start_time", "work_dir", "report"])]
    hosts: Option<PathBuf>,
    /// This machine's line in --hosts, from 0
    #[arg(long, value_name = "N", requires = "hosts")]
    host_index: Option<usize>,
    /// When the run's clock and the live blocks start, in seconds since the Unix epoch
    #[arg(long, value_name = "UNIX_S", requires = "hosts")]
    start_time: Option<u64>,
    /// Read the body hashes of history from this file, or write them if it is missing
    #[arg(long, value_name = "FILE", requires = "hosts")]
    hash_cache: Option<PathBuf>,
}

impl HostArguments {
    /// Returns this machine's options and the start time, or `None` for a run on one machine.
    pub fn read_options(self) -> Result<Option<(HostOptions, u64)>> {
        let (Some(path), Some(host_index), Some(start_time)) = (self.hosts, self.host_index, self.start_time)
        else {
            return Ok(None);
        };
        let hosts = HostList::read_file(&path)?;
        Ok(Some((HostOptions { hosts, host_index, hash_cache_path: self.hash_cache }, start_time)))
    }
}

pub fn run_host_command(command: HostCommand) -> Result<ExitCode> {
    match command {
        HostCommand::Prepare { network, host_index, work_dir, hash_cache } => {
            let (scenario, hosts) = network.read_files()?;
            let host = HostOptions { hosts, host_index, hash_cache_path: hash_cache };
            prepare_host(&scenario, &host, &work_dir, &StopFlag::register_signals()?)?;
        }
        HostCommand::Merge { network, host_reports, report, downlink_mbit, supply_mbit } => {
            ensure!(downlink_mbit.is_none_or(|rate| rate > 0.0), "--downlink-mbit is not a positive number");
            ensure!(supply_mbit.is_none_or(|rate| rate > 0.0), "--supply-mbit is not a positive number");
            let (scenario, hosts) = network.read_files()?;
            let reports: Vec<_> = host_reports.iter().map(|path| read_report(path)).collect::<Result<_>>()?;
            let merged =
                merge_reports(&scenario, &hosts, &reports, MeasuredRates { downlink_mbit, supply_mbit })?;
            return publish_report(&merged, merged.report.has_passed(), ReportTarget::new(report)?);
        }
        HostCommand::SelectLoss { network, count, hash_cache } => {
            let (scenario, hosts) = network.read_files()?;
            select_lost_hosts(&scenario, &hosts, &hash_cache, count)?
                .iter()
                .for_each(|index| println!("{index}"));
        }
        HostCommand::Transfer {
            hosts,
            host_index,
            start_time,
            receivers,
            senders,
            connections,
            duration_s,
        } => {
            let options = TransferOptions {
                hosts: HostList::read_file(&hosts)?,
                host_index,
                receivers: receivers[0]..=receivers[1],
                senders: senders[0]..=senders[1],
                connection_count: connections,
                start_unix_s: start_time,
                duration_s,
            };
            if let Some(rate_mbit) = measure_transfer(&options)? {
                println!("{rate_mbit:.1} Mbit/s");
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn read_report(path: &Path) -> Result<HostReport> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_slice(&bytes).with_context(|| format!("{} is not the report of a host", path.display()))
}
