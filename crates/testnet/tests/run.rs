//! Runs the `cistern-testnet` binary on small networks of real node processes.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use cistern_testnet::checker::ViolationKind;
use cistern_testnet::report::Report;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

/// Three nodes that hold a raw tail.
const TAIL_NETWORK: &str = r#"
timeout_s = 60
[ledger]
tail_bytes = "3 MB"
block_bytes = "100 KB"
block_interval_ms = 500
[[group]]
name = "honest"
count = 3
state = "stored"
"#;

const NEWCOMER: &str = r#"
[[group]]
name = "newcomer"
count = 1
state = "empty"
"#;

fn create_command(subcommand: &str, scenario: &str, directory: &Path) -> Command {
    fs::write(directory.join("scenario.toml"), scenario).unwrap();
    fs::create_dir(directory.join("tmp")).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_cistern-testnet"));
    command.current_dir(directory).env("TMPDIR", directory.join("tmp"));
    command.args([subcommand, "scenario.toml", "--report", "report.json"]);
    command
}

/// Runs `command`, checks its exit code and its cleanup, and returns its report.
fn run_to_report(mut command: Command, directory: &Path, expected_code: i32) -> Report {
    let output = command.output().unwrap();
    let text = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    assert_eq!(output.status.code(), Some(expected_code), "{text}");
    assert_eq!(directory.join("tmp").read_dir().unwrap().count(), 0);
    serde_json::from_slice(&fs::read(directory.join("report.json")).expect(&text)).unwrap()
}

fn run_scenario(scenario: &str, expected_code: i32) -> Report {
    let directory = TempDir::new().unwrap();
    run_to_report(create_command("run", scenario, directory.path()), directory.path(), expected_code)
}

/// Returns the number of live processes with an argument under `directory`.
fn count_processes(directory: &Path) -> usize {
    let processes =
        procfs::process::all_processes().unwrap().filter_map(|process| process.ok()?.cmdline().ok());
    processes
        .filter(|arguments| arguments.iter().any(|argument| Path::new(argument).starts_with(directory)))
        .count()
}

fn start_network(directory: &Path) -> Child {
    let mut runner = create_command("up", TAIL_NETWORK, directory).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(runner.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
    assert!(Path::new(lines.next().unwrap().strip_prefix("genesis ").unwrap()).is_file());
    assert!(lines.next().unwrap().starts_with("seed 127."));
    assert_eq!(count_processes(directory), 3);
    runner
}

#[test]
fn joiners_rebuild_history_through_faults() {
    let scenario = r#"
        timeout_s = 120
        group = [
            { name = "honest", count = 130, state = "stored" },
            { name = "newcomer", count = 1, state = "empty", cores = 1 },
            { name = "returning", count = 1, state = { behind = "10 MB" } },
        ]
        event = [
            { at_s = 0, action = "kill", group = "honest", count = 2, select = "rarest_symbol" },
            { at_s = 0, action = "pause", group = "honest", count = 1, select = "oldest", duration_s = 0.5 },
            { at_s = 0, action = "restart", group = "honest", count = 1, select = "fastest" },
            { at_s = 0, action = "damage", group = "honest", count = 1 },
            { at_s = 0, action = "wipe", group = "honest", count = 1 },
            { at_s = 0.1, action = "restart", group = "newcomer" },
        ]
        [ledger]
        history_bytes = "36 MB"
        tail_bytes = "500 KB"
        block_bytes = { uniform = ["0 B", "400 KB"] }
        live_block_bytes = "1 KB"
        block_interval_ms = 2000
        epoch_bytes = "16 MiB"
    "#;
    let report = run_scenario(scenario, 0);
    assert!(report.checked_droplet_count >= 128 * 2 * 12);
    for name in ["newcomer", "returning"] {
        let group = &report.groups[name];
        assert_eq!(group.ready_count, 1);
        assert!(group.download_ratio.is_some() && group.peak_rss_bytes > 0, "{name}: {group:?}");
    }
}

#[test]
fn joiner_follows_a_network_that_starts_empty() {
    let scenario = TAIL_NETWORK.replace("tail_bytes = \"3 MB\"", "") + NEWCOMER + "start_s = 1";
    let report = run_scenario(&scenario, 0);
    assert_eq!((report.history_bytes, report.groups["newcomer"].ready_count), (0, 1));
    assert!(report.live_block_count >= 2);
}

#[test]
fn joiner_that_is_never_ready_fails_unless_expected() {
    let scenario = TAIL_NETWORK.replace("timeout_s = 60", "timeout_s = 1") + NEWCOMER + "seed_peers = {}\n";
    let report = run_scenario(&scenario, 1);
    assert_eq!(Vec::from_iter(report.never_ready.keys()), ["newcomer.0"]);
    assert_eq!((report.groups["newcomer"].ready_count, report.groups["newcomer"].ready_s.max), (0, 1.0));
    assert!(run_scenario(&(scenario + "expect_ready = false"), 0).has_passed());
}

#[test]
fn node_binary_with_wrong_output_fails_the_run() {
    let directory = TempDir::new().unwrap();
    let script_path = directory.path().join("wrong-node.sh");
    fs::write(&script_path, "#!/bin/sh\nhead -c 1000 /dev/zero\n").unwrap();
    fs::set_permissions(&script_path, fs::Permissions::from_mode(0o755)).unwrap();
    // A shaped group runs the linked code, so only the newcomer runs the script.
    let mut command =
        create_command("run", &format!("{TAIL_NETWORK}rtt_ms = 1\n{NEWCOMER}"), directory.path());
    command.arg("--node-binary").arg(script_path);

    let report = run_to_report(command, directory.path(), 1);
    let kinds: Vec<_> = report.violations.iter().map(|violation| violation.finding.kind).collect();
    assert_eq!(kinds, [ViolationKind::WrongBlock, ViolationKind::UnexpectedExit]);
}

#[test]
fn interrupt_stops_the_nodes_and_removes_their_data() {
    let directory = TempDir::new().unwrap();
    let runner = start_network(directory.path());
    kill_process(Pid::from_child(&runner), Signal::INT).unwrap();
    assert!(runner.wait_with_output().unwrap().status.success());
    assert_eq!(count_processes(directory.path()), 0);
    assert_eq!(directory.path().join("tmp").read_dir().unwrap().count(), 0);
}

#[test]
fn no_node_outlives_a_killed_runner() {
    let directory = TempDir::new().unwrap();
    let mut runner = start_network(directory.path());
    runner.kill().unwrap();
    runner.wait().unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while count_processes(directory.path()) > 0 {
        assert!(Instant::now() < deadline, "nodes are still running");
        thread::sleep(Duration::from_millis(10));
    }
}
