//! Runs the `cistern-testnet` binary on small networks of real node processes.

use std::io::{self, BufRead, BufReader, Write};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use cistern_scenario::checks::ViolationKind;
use cistern_scenario::report::Report;
use cistern_scenario::spec::Scenario;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(300);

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

fn list_violation_kinds(report: &Report) -> Vec<ViolationKind> {
    report.violations.iter().map(|violation| violation.finding.kind).collect()
}

fn write_script(directory: &Path, commands: &str) -> PathBuf {
    let path = directory.join("node.sh");
    fs::write(&path, format!("#!/bin/sh\n{commands}\n")).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
    path
}

/// Returns the number of live processes with an argument under `directory`.
fn count_processes(directory: &Path) -> usize {
    let processes =
        procfs::process::all_processes().unwrap().filter_map(|process| process.ok()?.cmdline().ok());
    processes
        .filter(|arguments| arguments.iter().any(|argument| Path::new(argument).starts_with(directory)))
        .count()
}

fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "expected within {TEST_TIMEOUT:?}: {description}");
        thread::sleep(Duration::from_millis(50));
    }
}

/// Ends `cistern-testnet up` as Ctrl-C does, checks its exit code, and returns its report.
fn interrupt_runner(runner: Child, directory: &Path, expected_code: i32) -> Report {
    kill_process(Pid::from_child(&runner), Signal::INT).unwrap();
    let output = runner.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(expected_code), "{}", String::from_utf8_lossy(&output.stdout));
    serde_json::from_slice(&fs::read(directory.join("report.json")).unwrap()).unwrap()
}

/// Starts three nodes, and a joiner that is due only after the test.
fn start_network(directory: &Path) -> Child {
    let scenario =
        format!("{TAIL_NETWORK}{NEWCOMER}start_s = 3600").replace("timeout_s = 60", "timeout_s = 7200");
    let mut runner = create_command("up", &scenario, directory).stdout(Stdio::piped()).spawn().unwrap();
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
    let script_path = write_script(directory.path(), "head -c 1000 /dev/zero");
    // A shaped group runs the linked code, so only the newcomer runs the script.
    let mut command =
        create_command("run", &format!("{TAIL_NETWORK}rtt_ms = 1\n{NEWCOMER}"), directory.path());
    command.arg("--node-binary").arg(script_path);

    let report = run_to_report(command, directory.path(), 1);
    assert_eq!(list_violation_kinds(&report), [ViolationKind::WrongBlock, ViolationKind::UnexpectedExit]);
}

#[test]
fn node_that_bans_an_honest_key_and_calls_an_epoch_saved_fails_the_run() {
    let directory = TempDir::new().unwrap();
    let scenario = format!(
        "duration_s = 0.1\n{TAIL_NETWORK}rtt_ms = 1\n[[group]]\nname = 'faulty'\ncount = 1\nstate = 'stored'"
    );
    // The script names the API address of the node that it replaces, and this test answers there.
    let script =
        "while [ \"$1\" != --api ]; do shift; done; echo $2 > api.tmp; mv api.tmp api; exec sleep 600";
    let mut command = create_command("run", &scenario, directory.path());
    command.arg("--node-binary").arg(write_script(directory.path(), script));
    let address_path = directory.path().join("api");
    thread::spawn(move || {
        wait_until("the script has run", || address_path.exists());
        let listener = TcpListener::bind(fs::read_to_string(address_path).unwrap().trim()).unwrap();
        let status = r#"{ "node_key": "aa", "ready": true, "delivered_height": 29, "saved_height": 0,
            "slice_id": 0, "downloaded_bytes": 0, "uploaded_bytes": 0, "connected_peer_count": 3,
            "banned_peer_count": 1, "banned_peers": [{ "key": "aa", "reason": "planted" }] }"#;
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let head = format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}", status.len());
            // The runner may have given up on the request.
            _ = write!(stream, "{head}\r\n\r\n{status}")
                .and_then(|()| io::copy(&mut stream, &mut io::sink()));
        }
    });

    let kinds = list_violation_kinds(&run_to_report(command, directory.path(), 1));
    assert!(
        kinds.contains(&ViolationKind::HonestBan) && kinds.contains(&ViolationKind::FalseSaved),
        "{kinds:?}"
    );
}

#[test]
fn node_that_stays_not_ready_fails_its_recovery_timeout() {
    let fast_clock_group =
        "[[group]]\nname = 'fast-clock'\ncount = 1\nstate = 'stored'\nclock_offset_s = 600";
    let scenario = format!("duration_s = 0.1\n{TAIL_NETWORK}{fast_clock_group}\nrecovery_timeout_s = 0");
    assert_eq!(list_violation_kinds(&run_scenario(&scenario, 1)), [ViolationKind::NoRecovery]);
}

#[test]
fn interrupt_stops_the_nodes_and_removes_their_data() {
    let directory = TempDir::new().unwrap();
    let report = interrupt_runner(start_network(directory.path()), directory.path(), 0);
    assert_eq!((report.groups["newcomer"].ready_count, report.never_ready.len()), (0, 0));
    assert_eq!(count_processes(directory.path()), 0);
    assert_eq!(directory.path().join("tmp").read_dir().unwrap().count(), 0);
}

#[test]
fn no_node_outlives_a_killed_runner() {
    let directory = TempDir::new().unwrap();
    let mut runner = start_network(directory.path());
    runner.kill().unwrap();
    runner.wait().unwrap();
    wait_until("no node is running", || count_processes(directory.path()) == 0);
}

#[test]
#[ignore = "takes a minute"]
fn slow_local_link_causes_no_ban_and_few_wasted_bytes() {
    let newcomer = &run_scenario(include_str!("../../../scenarios/slow-link.toml"), 0).groups["newcomer"];
    assert!(newcomer.download_ratio.unwrap().max <= 1.05, "{newcomer:?}");
}

#[test]
fn slice_joiners_among_only_liars_store_nothing() {
    let (directory, text) =
        (TempDir::new().unwrap(), include_str!("../../../scenarios/slice-join-eclipse.toml"));
    let mut command = create_command("up", text, directory.path());
    let mut runner = command.args(["--work-dir", "work"]).stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(runner.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    // The joiners get the scenario's time, and on a slow machine as much more as each needs to meet a liar.
    thread::sleep(Duration::from_secs_f64(Scenario::parse(text).unwrap().timeout_s));
    for index in 0..8 {
        let log_path = directory.path().join(format!("work/nodes/newcomer.{index}/node.log"));
        wait_until("each joiner bans a liar", || {
            fs::read_to_string(&log_path).is_ok_and(|log| log.contains("banned a peer"))
        });
    }
    let report = interrupt_runner(runner, directory.path(), 0);
    assert_eq!(report.checked_droplet_count, 0);
    assert!(report.groups["newcomer"].liar_banned_count > 0);
}

#[test]
fn nodes_that_prune_with_too_few_slices_fail() {
    let directory = TempDir::new().unwrap();
    let scenario = format!("{TAIL_NETWORK}min_saved_slices = 2")
        .replace("tail_bytes = \"3 MB\"", "tail_bytes = \"7 MB\"\nepoch_bytes = \"6 MB\"");
    let mut command = create_command("up", &scenario, directory.path());
    let mut runner = command.args(["--work-dir", "work"]).stdout(Stdio::piped()).spawn().unwrap();
    let data_directory = directory.path().join("work/nodes/honest.0/data");
    let mut lines = BufReader::new(runner.stdout.as_mut().unwrap()).lines();
    assert!(lines.next().unwrap().unwrap().starts_with("genesis "));
    wait_until("epoch 0 is pruned", || !data_directory.join("raw/0000000000.log").exists());
    let report = interrupt_runner(runner, directory.path(), 1);
    assert!(list_violation_kinds(&report).contains(&ViolationKind::UnsafePrune), "{report}");
}

#[test]
fn the_limit_counts_a_liars_true_bytes_and_no_node_that_is_down() {
    let scenario = format!(
        "{TAIL_NETWORK}uplink_mbit = 1\n[[group]]\nname = 'fast'\ncount = 1\nstate = 'stored'\n\
         [[event]]\nat_s = 0\naction = 'kill'\ngroup = 'fast'\n{NEWCOMER}start_s = 1\n"
    )
    .replace("block_bytes = \"100 KB\"", "block_bytes = '10 KB'\nlive_block_bytes = 0");
    let group = &run_scenario(&scenario, 0).groups["newcomer"];
    assert_eq!(group.honest_supply_limit_s.map(f64::round), Some(8.0));
    assert!((7.4..group.ready_s.max).contains(&group.limit_s.unwrap()), "{group:?}");

    let liar = "[[group]]\nname = 'liar'\ncount = 1\nstate = 'stored'\nbehaviors = [{ kind = 'peer_lie', mode = 'only_liars' }]";
    let group = &run_scenario(&(scenario + liar), 0).groups["newcomer"];
    assert!(group.limit_s.unwrap() < group.ready_s.max.min(7.4), "{group:?}");
}
