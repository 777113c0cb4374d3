//! The `cistern` command as a library, so that a ledger can run it with its own formats, and a test network
//! with hooks.

mod client;
mod commands;
mod genesis;
mod header_directory;
mod heights;
mod input;
mod keepalive;
mod keys;
mod logging;
mod options;
mod paths;
mod progress;
#[cfg(test)]
mod reference;
mod runner;
mod signals;
mod stderr;
mod table;
mod thread_failure;
mod units;

use std::ffi::OsString;
use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use cistern_node::internal::ImportError;
use cistern_node::{ForkError, NodeError, NodeHooks};
use cistern_store::StoreError;
use clap::{ArgAction, ArgMatches, CommandFactory, FromArgMatches, Parser, Subcommand};

use crate::commands::{
    clear_fork, coverage, drain, import, init, node, rebuild, sign, status, verify, verify_proof,
};
pub use crate::genesis::{GenesisParser, set_genesis_parser};

const EXIT_CODES_HELP: &str = "Data goes to standard output; logs and progress go to standard error.\n\
    Exit codes: 0 done, 1 error, 2 usage or halted by a fork, 3 history unavailable or not ready at the timeout.";

/// Stores a ledger's history as fountain-coded slices, and rebuilds it from peers that may lie
#[derive(Debug, Parser)]
#[command(name = "cistern", version, after_help = EXIT_CODES_HELP, max_term_width = 110)]
struct Arguments {
    /// Log more: -v for debug, -vv for trace. RUST_LOG overrides this
    #[arg(short, long, global = true, action = ArgAction::Count, display_order = 100)]
    verbose: u8,

    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, Subcommand)]
enum Command {
    /// Join or resume, follow the tip, and serve peers until stopped
    Node(options::NodeOptions),
    /// Rebuild and verify all history from peers, then exit
    Rebuild(rebuild::RebuildOptions),
    /// Verify block streams and keep a slice of them; resumable
    Import(import::ImportOptions),
    /// Write one verified record to standard output, from a running node or, with --genesis and --peer, from the network
    Get(commands::get::GetOptions),
    /// Show the state of a running node
    Status(status::StatusOptions),
    /// List the connected peers of a running node
    Peers(commands::peers::PeersOptions),
    /// Crawl the network, and count its nodes, versions, subnets and the holders of each slice id
    Census(commands::census::CensusOptions),
    /// Show how many distinct slices of each epoch a running node has verified among its peers
    Coverage(coverage::CoverageOptions),
    /// Mark a running node as leaving, and wait until it can be retired with no loss
    Drain(drain::DrainOptions),
    /// Check a stopped node's data, or that the network has saved an archive or all history
    Verify(verify::VerifyOptions),
    /// Let a node that halted on a certified fork start again, on the chain that it holds
    ClearFork(clear_fork::ClearForkOptions),
    /// Check the proof of a block offline, with only the genesis file
    VerifyProof(verify_proof::ProofOptions),
    /// Compute and sign the manifests of sealed epochs as a validator, and hand them to a node
    SignManifests(sign::SignOptions),
    /// Write a new secret key, and print its public key for `manifests.keys` of a genesis file
    GenerateKey(init::KeyOptions),
    /// Write a genesis file, validator keys and manifest keys for a new network
    InitNetwork(init::InitOptions),
    /// Print the `[certificates]` table of a genesis file for block streams, or for a directory with all certificates
    CertificateSchedule(commands::certificate_schedule::ScheduleOptions),
    /// Store a CometBFT chain
    #[command(subcommand)]
    Cometbft(commands::cometbft::CometbftCommand),
    /// Write a shell completion script to standard output
    Completions {
        /// The shell that will load the script
        shell: clap_complete::Shell,
    },
}

/// The flags or the configuration file are invalid. The exit code is 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct UsageError(String);

/// History is unavailable, or the node was not ready at the timeout. The exit code is 3.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Unavailable(String);

/// A signal has stopped an import.
#[derive(Debug, thiserror::Error)]
#[error("{cause}")]
struct Interrupted {
    cause: ImportError,
    exit_code: u8,
}

/// Runs one `cistern` command. The first of `arguments` is the program's name.
///
/// It installs signal handlers and a panic hook, and must not be called from within a tokio runtime. `hooks` apply to the commands
/// that run a node.
pub fn run(arguments: impl IntoIterator<Item = OsString>, hooks: NodeHooks) -> ExitCode {
    let result = Arguments::command().try_get_matches_from(arguments).map_err(Into::into);
    let exit_code = result
        .and_then(|matches| run_command(&matches, hooks))
        .map_or_else(report_error, |()| ExitCode::SUCCESS);
    stderr::flush_queue();
    exit_code
}

fn report_error(error: anyhow::Error) -> ExitCode {
    // If standard error is closed, the exit code is the only report.
    if let Some(error) = error.downcast_ref::<clap::Error>() {
        let _ = error.print();
        return ExitCode::from(error.exit_code() as u8);
    }
    let line = heights::convert_text(&format!("error: {error:#}\n"));
    stderr::queue_task(move || _ = io::stderr().write_all(line.as_bytes()));
    if needs_operator(&error) {
        ExitCode::from(2)
    } else if error.is::<Unavailable>() {
        ExitCode::from(3)
    } else if let Some(interrupted) = error.downcast_ref::<Interrupted>() {
        ExitCode::from(interrupted.exit_code)
    } else {
        ExitCode::FAILURE
    }
}

/// Returns whether a service manager must not restart the command. After `ForkError::Recorded` it may, since
/// that start is refused.
fn needs_operator(error: &anyhow::Error) -> bool {
    match (error.downcast_ref(), error.downcast_ref()) {
        (Some(NodeError::Fork(cause)), _) | (_, Some(ImportError::Halted(cause))) => {
            !matches!(cause, ForkError::Recorded { .. })
        }
        (Some(NodeError::InvalidConfig(_) | NodeError::Store(StoreError::PinConflict { .. })), _)
        | (_, Some(ImportError::Store(StoreError::PinConflict { .. }))) => true,
        _ => error.is::<UsageError>() || error.is::<ForkError>(),
    }
}

fn run_command(matches: &ArgMatches, hooks: NodeHooks) -> Result<()> {
    let arguments = Arguments::from_arg_matches(matches)?;
    let (_, command_matches) = matches.subcommand().expect("clap requires a subcommand");
    signals::install_handlers()?;
    thread_failure::install_panic_hook();
    let progress_bars = logging::start_logging(arguments.verbose);
    match arguments.command {
        Command::Node(options) => node::run_node(options.merge_config_file(command_matches)?, hooks),
        Command::Rebuild(mut options) => {
            options.node = options.node.merge_config_file(command_matches)?;
            rebuild::run_rebuild(options, hooks, &progress_bars)
        }
        Command::Import(options) => import::run_import(options, &progress_bars),
        Command::Get(options) => commands::get::get_block(options, hooks),
        Command::Status(options) => status::show_status(&options),
        Command::Peers(options) => commands::peers::show_peers(&options),
        Command::Census(options) => commands::census::run_census(options),
        Command::Coverage(options) => coverage::show_coverage(&options),
        Command::Drain(options) => drain::drain_node(&options),
        Command::Verify(options) => verify::verify_data(options, &progress_bars),
        Command::ClearFork(selection) => clear_fork::clear_fork(selection),
        Command::VerifyProof(options) => verify_proof::verify_proof_file(&options),
        Command::SignManifests(options) => sign::sign_manifests(&options),
        Command::GenerateKey(options) => init::write_key_file(&options),
        Command::InitNetwork(options) => init::init_network(&options),
        Command::CertificateSchedule(options) => commands::certificate_schedule::print_schedule(options),
        Command::Cometbft(command) => commands::cometbft::run_command(&command),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "cistern", &mut script);
            commands::write_output(&script)
        }
    }
}
