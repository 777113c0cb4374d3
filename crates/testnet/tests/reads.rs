//! Reads and streams on nodes that hold only their slices, in a network with liars.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use cistern_node::{MIN_MEMORY_LIMIT_BYTES, NodeConfig};
use cistern_scenario::chain::TrueChain;
use cistern_scenario::report::Report;
use cistern_scenario::spec::Scenario;
use cistern_testnet::checker::{OutputProgress, check_output};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const EPOCH_BYTES: u64 = 16 << 20;
const EPOCH_BLOCK_COUNT: u64 = 128;
const HISTORY_BLOCK_COUNT: u64 = 4 * EPOCH_BLOCK_COUNT;

/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

const LEDGER: &str = r#"
timeout_s = 120
duration_s = 4
[ledger]
history_bytes = "64 MiB"
epoch_bytes = "16 MiB"
block_bytes = "128 KiB"
live_block_bytes = "1 KB"
block_interval_ms = 5000
"#;

const HOLDERS: &str = r#"
[[group]]
name = "honest"
count = 180
state = "stored"
[[group]]
name = "liar"
count = 60
state = "stored"
behaviors = [{ kind = "corrupt", requests = ["droplets"] }]
"#;

/// Returns a scenario whose first two readers have memory for two epochs, and the next two for one. One stream,
/// with or without its lookahead, could thus hold all of it.
fn write_scenario() -> String {
    let scenario = Scenario::parse(&format!("{LEDGER}{HOLDERS}")).unwrap();
    let chain = TrueChain::generate(scenario.seed, &scenario.ledger).unwrap();
    let defaults = NodeConfig::new(chain.get_genesis().clone(), "");
    let write_reader = |(name, epoch_count): (&str, u64)| {
        let is_enough = |&memory_limit_bytes: &u64| {
            let budget_bytes =
                NodeConfig { memory_limit_bytes, ..defaults.clone() }.get_decode_budget_bytes();
            budget_bytes >= epoch_count * EPOCH_BYTES + EPOCH_BYTES * 3 / 8
        };
        let limit_bytes = (MIN_MEMORY_LIMIT_BYTES..).step_by(1 << 20).find(is_enough).unwrap();
        format!("[[group]]\nname = '{name}'\ncount = 2\nstate = 'stored'\nmemory_limit = {limit_bytes}\n")
    };
    format!("{LEDGER}{}{HOLDERS}", [("reader", 2), ("small-reader", 1)].map(write_reader).concat())
}

fn create_command(directory: &TempDir, subcommand: &str, scenario: &str) -> Command {
    fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_cistern-testnet"));
    command.current_dir(directory).args([subcommand, "scenario.toml", "--report", "report.json"]);
    command
}

/// A running `cistern-testnet up`, with the addresses of one reader of each size.
struct Network {
    runner: Child,
    genesis_path: String,
    seed_address: String,
    api_addresses: [String; 2],
    chain: TrueChain,
    directory: TempDir,
}

impl Network {
    fn start() -> Self {
        let (directory, scenario) = (TempDir::new().unwrap(), write_scenario());
        let mut runner = create_command(&directory, "up", &scenario).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(runner.stdout.as_mut().unwrap()).lines();
        let mut read_words =
            || lines.next().unwrap().unwrap().split(' ').map(str::to_owned).collect::<Vec<_>>();
        let [genesis, reader, _, small_reader] = std::array::from_fn(|_| read_words());
        let scenario = Scenario::parse(&scenario).unwrap();
        Self {
            runner,
            genesis_path: genesis[1].clone(),
            seed_address: reader[1].clone(),
            api_addresses: [reader[3].clone(), small_reader[3].clone()],
            chain: TrueChain::generate(scenario.seed, &scenario.ledger).unwrap(),
            directory,
        }
    }

    fn request(&self, node_index: usize, target: &str) -> impl Read + use<> {
        let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
        let url = format!("http://{}{target}", self.api_addresses[node_index]);
        agent.get(url).call().unwrap().into_body().into_reader()
    }

    fn open_stream(&self, node_index: usize, heights: &Range<u64>) -> impl Read + use<> {
        self.request(node_index, &format!("/v1/blocks?from={}&until={}", heights.start, heights.end - 1))
    }

    fn get_counter(&self, node_index: usize, name: &str) -> u64 {
        let status: Value = serde_json::from_reader(self.request(node_index, "/v1/status")).unwrap();
        status[name].as_u64().unwrap()
    }

    /// Reads and checks one block on the first reader, and returns the bytes that it verified meanwhile.
    fn measure_read(&self, height: u64) -> u64 {
        let before_bytes = self.get_counter(0, "verified_bytes");
        assert_eq!(self.check_records(self.request(0, &format!("/v1/blocks/{height}")), height), height + 1);
        self.get_counter(0, "verified_bytes") - before_bytes
    }

    /// Checks `records`, which start at `first_height`, and returns the height after the last whole one.
    fn check_records(&self, records: impl Read, first_height: u64) -> u64 {
        let progress = OutputProgress::new(first_height..HISTORY_BLOCK_COUNT);
        check_output(&self.chain, &progress, records).unwrap();
        progress.get_next_height()
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.runner), Signal::INT).unwrap();
        let summary = std::io::read_to_string(self.runner.stdout.take().unwrap()).unwrap();
        let is_passed = self.runner.wait().unwrap().success();
        assert!(is_passed || thread::panicking(), "the runner found a violation:\n{summary}");
    }
}

/// Any one read may fall back to a rebuild, and its late droplets count toward the next read. This therefore shows
/// only that cheap and cached reads occur. The simulator's tests bound their cost.
fn check_cached_read(network: &Network) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while network.get_counter(0, "known_address_count") < 200 {
        assert!(Instant::now() < deadline, "the reader knows too few holders");
        thread::sleep(Duration::from_millis(50));
    }
    let is_partial_and_cached = |height| {
        // The second bound is one symbol. New blocks arrive meanwhile.
        network.measure_read(height) < EPOCH_BYTES / 2 && network.measure_read(height) < EPOCH_BYTES / 1024
    };
    assert!((0..HISTORY_BLOCK_COUNT).step_by(37).any(is_partial_and_cached));
}

fn check_resumed_stream(network: &Network) {
    let first_part = network.open_stream(0, &(0..HISTORY_BLOCK_COUNT)).take(EPOCH_BYTES * 3 / 2);
    let next_height = network.check_records(first_part, 0);
    assert!((EPOCH_BLOCK_COUNT..2 * EPOCH_BLOCK_COUNT).contains(&next_height));
    let rest = network.open_stream(0, &(next_height..HISTORY_BLOCK_COUNT));
    assert_eq!(network.check_records(rest, next_height), HISTORY_BLOCK_COUNT);
}

fn check_stuck_consumers(network: &Network, node_index: usize) {
    let address = &network.api_addresses[node_index];
    let open_stuck_stream = |from_height: u64| {
        let mut socket = TcpStream::connect(address).unwrap();
        write!(socket, "GET /v1/blocks?from={from_height} HTTP/1.1\r\nHost: {address}\r\n\r\n").unwrap();
        socket.read_exact(&mut [0; 4096]).unwrap();
        socket
    };
    let _sockets = [0, EPOCH_BLOCK_COUNT].map(open_stuck_stream);
    let mut paused = network.open_stream(node_index, &(0..HISTORY_BLOCK_COUNT));
    let mut first_bytes = vec![0; 4096];
    paused.read_exact(&mut first_bytes).unwrap();

    let heights = 2 * EPOCH_BLOCK_COUNT..HISTORY_BLOCK_COUNT;
    assert_eq!(network.check_records(network.open_stream(node_index, &heights), heights.start), heights.end);
    assert_eq!(network.check_records(network.request(node_index, "/v1/blocks/200"), 200), 201);
    assert_eq!(network.check_records(first_bytes.chain(paused), 0), HISTORY_BLOCK_COUNT);
}

fn check_range_rebuild(network: &Network) {
    let (data_path, output_path) =
        (network.directory.path().join("data"), network.directory.path().join("out"));
    let arguments = format!(
        "cistern rebuild --genesis {} --data-dir {} --output {} --peer {} --listen 127.0.0.1:0 \
         --from-height 270 --until-height 300 --timeout-s 100",
        network.genesis_path,
        data_path.display(),
        output_path.display(),
        network.seed_address,
    );
    let exit_code = cistern_cli::run(arguments.split(' ').map(Into::into), Default::default());
    assert_eq!(exit_code, std::process::ExitCode::SUCCESS);
    assert_eq!(network.check_records(fs::File::open(output_path).unwrap(), 270), 301);
    let store = cistern_store::Store::open_read_only(&data_path, network.chain.get_genesis()).unwrap();
    assert_eq!(store.get_slice_epochs().into_iter().flatten().collect::<Vec<_>>(), [2]);
    assert!(store.get_raw_heights().is_empty());
}

/// The checks share one network, since its start takes longer than they do.
#[test]
fn lean_nodes_serve_reads_and_streams() {
    let network = Network::start();
    check_cached_read(&network);
    check_resumed_stream(&network);
    (0..2).for_each(|node_index| check_stuck_consumers(&network, node_index));
    check_range_rebuild(&network);
}

#[test]
fn runner_checks_concurrent_reads() {
    let directory = TempDir::new().unwrap();
    let reads = "[reads]\ngroup = \"reader\"\nrate_per_s = 20\nzipf_exponent = 1.0\ndeadline_s = 100\n";
    let output = create_command(&directory, "run", &(write_scenario() + reads)).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stderr, output.stdout].concat()));
    let report: Report =
        serde_json::from_slice(&fs::read(directory.path().join("report.json")).unwrap()).unwrap();
    let reads = report.reads.unwrap();
    assert!(reads.first_count > 0 && reads.count > reads.first_count, "{reads}");
}
