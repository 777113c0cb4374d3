//! Runs one scenario with several runner processes, each with its own loopback address.

use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use cistern_scenario::chain::get_unix_ms;
use cistern_testnet::runner::hosts::MergedReport;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

/// Host 3 has the newcomer only. It lacks just the raw tail, since ten slices cannot hold an epoch.
const SCENARIO: &str = r#"
timeout_s = 120
[ledger]
history_bytes = "70 MB"
tail_bytes = "3 MB"
block_bytes = "100 KB"
block_interval_ms = 500
epoch_bytes = "32 MiB"
[[group]]
name = "honest"
count = 8
hosts = [0, 1]
state = "stored"
[[group]]
name = "poisoner"
count = 2
hosts = [2, 2]
state = "stored"
behaviors = [{ kind = "corrupt" }]
[[group]]
name = "newcomer"
count = 1
hosts = [3, 3]
state = { behind = "1 MB" }
"#;
const HOST_COUNT: usize = 4;

struct Hosts {
    directory: TempDir,
    start_unix_s: u64,
}

/// A runner that is killed on drop, and its nodes with it.
struct Runner(Child);

impl Drop for Runner {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

impl Hosts {
    /// Concurrent tests differ in `test_index`, and concurrent test processes in the other octets.
    fn create(test_index: usize, scenario: &str) -> Self {
        let directory = TempDir::new().unwrap();
        let [low, high, ..] = std::process::id().to_le_bytes();
        let format_address = |index| format!("127.{high}.{low}.{}\n", 1 + test_index * HOST_COUNT + index);
        fs::write(directory.path().join("hosts"), String::from_iter((0..HOST_COUNT).map(format_address)))
            .unwrap();
        fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
        Self { directory, start_unix_s: get_unix_ms() / 1000 }
    }

    fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_cistern-testnet"));
        command.current_dir(&self.directory).args(arguments.split(' ')).args(["--hosts", "hosts"]);
        command
    }

    fn create_run_command(&self, index: usize) -> Command {
        self.create_command(&format!(
            "run scenario.toml --host-index {index} --start-time {} --work-dir {index} --report {index}.json",
            self.start_unix_s
        ))
    }

    fn start_runner(&self, index: usize) -> Runner {
        Runner(self.create_run_command(index).stdout(Stdio::null()).spawn().unwrap())
    }

    fn wait_until_ready(&self, index: usize) {
        let (path, start_time) =
            (self.directory.path().join(format!("{index}/checkpoint.json")), Instant::now());
        while !fs::read_to_string(&path).is_ok_and(|text| text.contains(r#""first_ready":{"#)) {
            assert!(start_time.elapsed() < Duration::from_secs(100), "host {index} has no ready node");
            thread::sleep(Duration::from_millis(100));
        }
    }

    fn merge_reports(&self, host_reports: &str, expected_code: i32) -> MergedReport {
        let output = self
            .create_command(&format!("merge scenario.toml {host_reports} --report all.json"))
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
        serde_json::from_slice(&fs::read(self.directory.path().join("all.json")).unwrap()).unwrap()
    }
}

fn assert_refused(output: Output, expected_message: &str) {
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains(expected_message), "{output:?}");
}

#[test]
fn newcomer_rebuilds_from_resumed_hosts_and_reports_merge() {
    let mut hosts = Hosts::create(0, SCENARIO);
    let mut runners: Vec<Runner> = (0..3).map(|index| hosts.start_runner(index)).collect();
    hosts.wait_until_ready(0);
    drop(runners.remove(0));
    runners.extend([hosts.start_runner(0), hosts.start_runner(3)]);
    hosts.wait_until_ready(3);
    for runner in &mut runners {
        kill_process(Pid::from_child(&runner.0), Signal::TERM).unwrap();
        assert!(runner.0.wait().unwrap().success());
    }

    let merged = hosts.merge_reports("0.json 1.json 2.json 3.json", 0);
    assert_eq!((merged.resumed_hosts, merged.missing_hosts), (vec![0], vec![]));
    assert_eq!((merged.report.node_count, merged.report.liar_count), (11, 2));
    assert_eq!((merged.report.groups["honest"].count, merged.report.groups["newcomer"].ready_count), (8, 1));
    assert!(merged.report.checked_droplet_count >= 8 * 2 * 12);

    let merged = hosts.merge_reports("0.json 2.json", 1);
    assert_eq!((merged.missing_hosts, merged.report.groups["honest"].count), (vec![1, 3], 4));
    assert_eq!(merged.report.never_ready["newcomer.0"], "host 3 has no report");

    // The ban of a key on another host is recognized by the merge alone.
    let read_report = |name: &str| -> serde_json::Value {
        serde_json::from_slice(&fs::read(hosts.directory.path().join(name)).unwrap()).unwrap()
    };
    let (mut report, other_report) = (read_report("3.json"), read_report("1.json"));
    let honest_key = other_report["checkpoint"]["nodes"]["honest.1"]["keys"][0].as_str().unwrap();
    report["checkpoint"]["nodes"]["newcomer.0"]["bans"][honest_key] = "planted".into();
    fs::write(hosts.directory.path().join("3.json"), report.to_string()).unwrap();
    assert_eq!(hosts.merge_reports("1.json 3.json", 1).report.groups["newcomer"].honest_banned_count, 1);

    assert_refused(
        hosts.create_command("merge scenario.toml 0.json 0.json").output().unwrap(),
        "two reports",
    );
    hosts.start_unix_s += 1;
    assert_refused(hosts.create_run_command(0).output().unwrap(), "hold the blocks of --start-time");
}

#[test]
fn inputs_of_another_run_are_refused() {
    let hosts = Hosts::create(1, SCENARIO);
    let prepare = |options: &str| {
        hosts.create_command(&format!("prepare scenario.toml --work-dir 0 {options}")).output().unwrap()
    };
    assert!(prepare("--host-index 0").status.success());
    assert_refused(prepare("--host-index 1"), "prepared for another scenario");
    assert_refused(prepare("--host-index 0 --seed 5"), "does not hold the body hashes");
    assert_refused(prepare("--host-index 4"), "outside a list of 4 hosts");

    let hosts =
        Hosts::create(1, &format!("{SCENARIO}[[event]]\nat_s = 1\naction = 'kill'\ngroup = 'honest'"));
    assert_refused(hosts.create_run_command(0).output().unwrap(), "does not support [[event]]");
}

#[test]
fn loss_spares_liars_and_joiners() {
    let hosts = Hosts::create(2, SCENARIO);
    let select = |count: usize| {
        hosts
            .create_command(&format!("select-loss scenario.toml --hash-cache hashes --count {count}"))
            .output()
            .unwrap()
    };
    assert_eq!(select(2).stdout, b"0\n1\n");
    assert_refused(select(3), "only 2 hosts have honest stored nodes");
}

#[test]
fn transfer_reports_a_rate_on_receivers_only() {
    let hosts = Hosts::create(3, SCENARIO);
    let options = format!(
        "--receivers 0 0 --senders 1 1 --connections 1 --duration-s 1 --start-time {}",
        hosts.start_unix_s + 4
    );
    let children = [0, 1].map(|index| {
        hosts
            .create_command(&format!("transfer --host-index {index} {options}"))
            .stdout(Stdio::piped())
            .spawn()
            .unwrap()
    });
    let [receiver, sender] =
        children.map(|child| String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap());
    assert!(receiver.strip_suffix(" Mbit/s\n").unwrap().parse::<f64>().unwrap() > 0.0);
    assert_eq!(sender, "");
}
