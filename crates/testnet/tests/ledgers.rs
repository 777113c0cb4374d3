//! The ledgers whose validators change, through the CLI: imports, a rebuild from lying peers within a memory limit, and a
//! slice join.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufWriter, Read, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::{Child, Command};
use std::thread;
use std::time::{Duration, Instant};

use cistern_cometbft::Converter;
use cistern_ledger::rotating::ChainBuilder;
use cistern_ledger::{
    CHECKPOINT_INTERVAL, CertificateSchedule, ChainParameters, CodingParameters, RecordParser, ValidatorKey,
    reference, write_record,
};
use cistern_scenario::profile::NodeProfile;
use cistern_scenario::random::derive_rng;
use cistern_scenario::shared::{AddressList, CodingState, RunProgress, SharedDirectory};
use cistern_scenario::spec::BehaviorSpec;
use cistern_testnet::node_process::{NodeLaunch, SUBCOMMAND_NAME};
use prost::Message;
use rand::{Rng, RngExt};
use rayon::prelude::*;
use serde_json::Value;
use tempfile::TempDir;

/// Every third node lies, which leaves 130 honest slices for the default `symbol_count`.
const NODE_COUNT: u16 = 195;
const HANDOVER_INTERVAL: u64 = 100;
const FALSE_DROPLETS: &str = "kind = 'corrupt'\nrequests = ['droplets']";
const FALSE_LENGTHS: &str = "kind = 'tip_lie'\nmode = 'first_header_byte'";
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Kills the process when dropped.
struct NodeProcess(Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Writes `genesis.toml` and `chain.blocks` with one sealed epoch and a tail, and returns the last height. Only
/// the certificates that a node keeps are written, so a correct output equals the file.
fn write_rotating_chain(directory: &Path, epoch_bytes: u64) -> u64 {
    // With a flat hash, the storage cap admits no block larger than about this.
    let max_block_bytes = (epoch_bytes / 3700) as u32;
    let coding = CodingParameters { epoch_bytes, ..Default::default() };
    let mut parameters = ChainParameters { max_block_bytes, coding, ..Default::default() };
    parameters.declarations.certificates = CertificateSchedule::from_interval(CHECKPOINT_INTERVAL).ok();
    let mut builder = ChainBuilder::new(&parameters, HANDOVER_INTERVAL.try_into().unwrap()).unwrap();
    fs::write(directory.join("genesis.toml"), builder.get_genesis_text()).unwrap();
    let ledger = builder.get_genesis().ledger.clone();
    let mut output = BufWriter::new(File::create(directory.join("chain.blocks")).unwrap());
    let (mut rng, mut total_bytes) = (derive_rng(1, "bodies", 0), 0);
    for height in 0.. {
        let mut body = vec![0; rng.random_range(max_block_bytes * 3 / 4..=max_block_bytes) as usize];
        rng.fill_bytes(&mut body);
        total_bytes += body.len() as u64;
        let is_last = total_bytes > epoch_bytes + 10 * u64::from(max_block_bytes);
        let record = builder.append_block(height * parameters.block_interval_ms, body.into(), is_last);
        let mut encoding = Vec::new();
        write_record(&*ledger, &record, &mut encoding);
        output.write_all(&encoding).unwrap();
        if is_last {
            output.flush().unwrap();
            return height;
        }
    }
    unreachable!("the bodies reach any size")
}

/// Like [`write_rotating_chain`], with `epoch_count` epochs, and 150 validators whose power changes in every second block. A
/// commit adds 16 KB to `transaction_bytes`.
fn write_cometbft_chain(
    directory: &Path,
    coding: CodingParameters,
    epoch_count: u64,
    transaction_bytes: usize,
) -> u64 {
    let (first_height, mut rng) = (5000, derive_rng(1, "bodies", 0));
    let mut powers = Vec::from_iter((1..=150).map(|rank| 1_000_000 / rank));
    let mut builder = cistern_cometbft::ChainBuilder::new(first_height, &powers);
    write_genesis(
        directory,
        cistern_cometbft::GenesisFile { coding, ..builder.get_genesis_file().clone() }.to_toml(),
    );
    let mut converter = Converter::start(&builder, first_height, first_height).unwrap();
    let (mut output, mut records) = (File::create(directory.join("chain.blocks")).unwrap(), Vec::new());
    let (mut sealed_count, mut open_bytes) = (0, 0);
    for height in first_height.. {
        let is_last = sealed_count == epoch_count;
        let mut transaction = vec![0; rng.random_range(0..2 * transaction_bytes)];
        rng.fill_bytes(&mut transaction);
        let index = rng.random_range(0..powers.len());
        // Now and then, a new key takes a tenth of the power.
        match height % 100 {
            0 => (powers[index], _) = (0, powers.push(600_000)),
            _ => powers[index] += powers[index] / 100,
        }
        open_bytes += builder.append_block(
            height * 1000,
            vec![transaction],
            height.is_multiple_of(2).then_some(&powers),
        );
        if open_bytes >= coding.epoch_bytes {
            (sealed_count, open_bytes) = (sealed_count + 1, 0);
        }
        // Each call certifies its last block.
        if is_last || (height - first_height).is_multiple_of(CHECKPOINT_INTERVAL) {
            converter.write_records(&builder, height + 1, (usize::MAX, false), &mut records).unwrap();
            output.write_all(&std::mem::take(&mut records)).unwrap();
            builder.prune_blocks(height + 1);
        }
        if is_last {
            return height;
        }
    }
    unreachable!("the bodies reach any size")
}

/// Writes `genesis.toml` with a manifest key, and that key as `manifest.key`.
fn write_genesis(directory: &Path, text: String) {
    let key = ValidatorKey::from_secret(&[0x11; 32]);
    fs::write(directory.join("manifest.key"), "11".repeat(32)).unwrap();
    let public_key = blake3::Hash::from(key.get_public_key()).to_hex();
    fs::write(directory.join("genesis.toml"), format!("{text}\n[manifests]\nkeys = ['{public_key}']\n"))
        .unwrap();
}

/// Like [`write_cometbft_chain`] for the standard ledger, with one epoch of 50 KB blocks and a new key in every second block.
fn write_standard_chain(directory: &Path, coding: CodingParameters) -> u64 {
    let mut parameters = ChainParameters { validator_count: 150, coding, ..Default::default() };
    parameters.declarations.certificates = CertificateSchedule::from_interval(CHECKPOINT_INTERVAL).ok();
    let mut builder = reference::ChainBuilder::with_replacements(&parameters, 2.try_into().unwrap()).unwrap();
    write_genesis(directory, builder.get_genesis_text().to_owned());
    let (mut output, mut rng) =
        (File::create(directory.join("chain.blocks")).unwrap(), derive_rng(1, "bodies", 0));
    let last_height = (coding.epoch_bytes / 49_000).next_multiple_of(CHECKPOINT_INTERVAL);
    for height in 0..=last_height {
        let (mut body, mut encoding) = (vec![0; rng.random_range(0..100_000)], Vec::new());
        rng.fill_bytes(&mut body);
        let record = builder.append_block(height * parameters.block_interval_ms, body.into(), false);
        write_record(&*builder.get_genesis().ledger, &record, &mut encoding);
        output.write_all(&encoding).unwrap();
    }
    last_height
}

/// Runs `cistern` with `arguments` as node `index`, whose log is `INDEX.log`.
fn spawn_command(directory: &Path, index: u16, arguments: &str, lie: Option<&str>) -> NodeProcess {
    let address = SocketAddr::from((Ipv4Addr::from(0x7f00_0001 + (u32::from(index) << 8)), 0));
    let mut profile = NodeProfile::new(address, SharedDirectory(directory.to_owned()));
    if let Some(lie) = lie {
        let behavior: BehaviorSpec = toml::from_str(lie).unwrap();
        profile.seed = index.into();
        profile.behaviors.push(behavior.sample(&mut derive_rng(1, "liars", index.into())));
    }
    let mut arguments = format!("{arguments} --genesis genesis.toml --data-dir {index}");
    if !arguments.starts_with("import") {
        arguments += &format!(" --listen {address} --api {address}");
    }
    let arguments = arguments.split_whitespace().map(Into::into).collect();
    let launch =
        NodeLaunch { runner_pid: std::process::id(), cores: None, node_binary: None, arguments, profile };
    let launch_path = directory.join(format!("{index}.json"));
    fs::write(&launch_path, serde_json::to_vec(&launch).unwrap()).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_cistern-testnet"));
    // The rebuilds must decode droplets, although too few nodes are honest to save the history.
    command.env("CISTERN_RAW_IMPORTS", "false");
    command.current_dir(directory).env_remove("RUST_LOG").arg(SUBCOMMAND_NAME).arg(launch_path);
    NodeProcess(
        command.stderr(File::create(directory.join(format!("{index}.log"))).unwrap()).spawn().unwrap(),
    )
}

fn read_log(directory: &Path, index: u16) -> String {
    fs::read_to_string(directory.join(format!("{index}.log"))).unwrap()
}

/// Returns the word after `prefix`, once the log of the running node `index` has it.
fn wait_for_log(directory: &Path, index: u16, process: &mut NodeProcess, prefix: &str) -> String {
    loop {
        let log = read_log(directory, index);
        if let Some((word, _)) = log.split_once(prefix).and_then(|(_, rest)| rest.split_once([' ', '\n'])) {
            return word.to_owned();
        }
        assert!(process.0.try_wait().unwrap().is_none(), "{log}");
        thread::sleep(POLL_INTERVAL);
    }
}

fn hash_file(path: &Path) -> blake3::Hash {
    blake3::Hasher::new().update_reader(File::open(path).unwrap()).unwrap().finalize()
}

/// Running nodes, each of which has imported the slice with its index. Node 1 is honest, and the seed of the others.
struct Network {
    nodes: Vec<NodeProcess>,
    peer_option: String,
    workspace: TempDir,
}

/// The liars take turns at `lies`. The network has nodes in proportion to `symbol_count`.
fn check_rebuild(
    write_chain: impl FnOnce(&Path) -> u64,
    lies: &[&str],
    memory_limit_bytes: u64,
    symbol_count: u16,
) -> Network {
    let node_count = NODE_COUNT * (symbol_count / 256) / 4;
    let workspace = TempDir::new().unwrap();
    let directory = workspace.path();
    let shared_directory = SharedDirectory(directory.to_owned());
    shared_directory.write(&AddressList::default()).unwrap();
    shared_directory.write(&CodingState::default()).unwrap();
    shared_directory.write(&RunProgress::default()).unwrap();
    let last_height = write_chain(directory);
    (1..=node_count).into_par_iter().for_each(|index| {
        let mut process =
            spawn_command(directory, index, &format!("import chain.blocks --slice-id {index}"), None);
        assert!(process.0.wait().unwrap().success(), "{}", read_log(directory, index));
    });
    let get_lie = |index: u16| index.is_multiple_of(3).then(|| lies[usize::from(index / 3) % lies.len()]);

    // Had the newcomer stored a false length, the rebuild in its directory would ban every honest peer. The liar is its only
    // peer, since any other could supply the headers first.
    if let Some(index) = (1..=node_count).find(|&index| get_lie(index) == Some(FALSE_LENGTHS)) {
        let mut liar = spawn_command(directory, index, "node", Some(FALSE_LENGTHS));
        let arguments =
            format!("rebuild --peer {} --timeout-s 60", wait_for_log(directory, index, &mut liar, "listen="));
        let mut newcomer = spawn_command(directory, 0, &arguments, None);
        wait_for_log(directory, 0, &mut newcomer, "height 5000: invalid certificate");
    }

    let mut nodes = vec![spawn_command(directory, 1, "node", None)];
    let peer_option = format!("--peer {}", wait_for_log(directory, 1, &mut nodes[0], "listen="));
    let start_node = |index| spawn_command(directory, index, &format!("node {peer_option}"), get_lie(index));
    nodes.extend((2..=node_count).map(start_node));

    let limits = format!("--until-height {last_height} --memory-limit {memory_limit_bytes} --timeout-s 300");
    let mut rebuild =
        spawn_command(directory, 0, &format!("rebuild --output out {peer_option} {limits}"), None);
    let statistics = procfs::process::Process::new(rebuild.0.id() as i32).unwrap();
    let mut peak_bytes = 0;
    let exit_status = loop {
        peak_bytes =
            statistics.status().ok().and_then(|status| status.vmhwm).map_or(peak_bytes, |kib| kib << 10);
        match rebuild.0.try_wait().unwrap() {
            Some(exit_status) => break exit_status,
            None => thread::sleep(POLL_INTERVAL),
        }
    };
    let log = read_log(directory, 0);
    println!("peak resident bytes: {peak_bytes}; {}", log.lines().last().unwrap());
    assert!(exit_status.success() && log.contains("sent a false droplet"), "{log}");
    assert_eq!(hash_file(&directory.join("out")), hash_file(&directory.join("chain.blocks")));
    assert!((1..=memory_limit_bytes).contains(&peak_bytes), "the peak resident set is {peak_bytes} bytes");
    for index in (0..=node_count).filter(|&index| index == 0 || get_lie(index).is_none()) {
        for line in read_log(directory, index).lines().filter(|line| line.contains("banned a peer")) {
            let address =
                line.split_once("address=").and_then(|(_, suffix)| suffix.split(':').next()?.parse().ok());
            let banned_index = address.map(|address: Ipv4Addr| (address.to_bits() >> 8) as u16);
            assert!(
                banned_index.filter(|&index| index > 0).and_then(get_lie).is_some(),
                "node {index}: {line}"
            );
        }
    }
    Network { nodes, peer_option, workspace }
}

/// Skips the index of a slice file, whose attachment depends on how the node got the slice.
fn hash_droplets(path: &Path) -> [u8; 32] {
    let bytes = fs::read(path).unwrap();
    let index_length = u32::from_le_bytes(*bytes[36..].first_chunk().unwrap());
    blake3::hash(&bytes[48 + index_length as usize..]).into()
}

fn fetch_json(url: &str) -> Value {
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    agent.get(url).call().unwrap().body_mut().read_json().unwrap()
}

/// Returns the bytes of the files in `path` and its subdirectories, without `excluded_name`.
fn count_file_bytes(path: &Path, excluded_name: &str) -> u64 {
    let entries =
        fs::read_dir(path).unwrap().map(Result::unwrap).filter(|entry| entry.file_name() != excluded_name);
    let count_bytes = |entry: fs::DirEntry| match entry.metadata().unwrap() {
        metadata if metadata.is_dir() => count_file_bytes(&entry.path(), excluded_name),
        metadata => metadata.len(),
    };
    entries.map(count_bytes).sum()
}

impl Network {
    /// Starts an honest node that has no data yet, and returns its index and its API's URL.
    fn start_node(&mut self, arguments: &str) -> (u16, String) {
        let (directory, index) = (self.workspace.path(), self.nodes.len() as u16 + 1);
        let mut node =
            spawn_command(directory, index, &format!("node {} {arguments}", self.peer_option), None);
        let address = wait_for_log(directory, index, &mut node, "api=");
        self.nodes.push(node);
        (index, format!("http://{address}"))
    }

    /// A joiner copies the slice of node 2, whose manifests a new archive node signs.
    fn check_slice_join(&mut self) {
        let address = wait_for_log(self.workspace.path(), 1, &mut self.nodes[0], "api=");
        let header_height =
            fetch_json(&format!("http://{address}/v1/status"))["header_height"].as_u64().unwrap();
        self.start_node("--archive chain.blocks --manifest-key manifest.key");
        let (index, api) = self.start_node("--join slice --slice-id 2");
        let (directory, deadline) = (self.workspace.path(), Instant::now() + Duration::from_secs(120));
        let status = loop {
            let status = fetch_json(&format!("{api}/v1/status"));
            if status["header_height"] == header_height
                && status["slice_epoch_count"] == status["sealed_epoch_count"]
                && status["is_slice_provisional"] == false
            {
                break status;
            }
            assert!(Instant::now() < deadline, "{status}\n{}", read_log(directory, index));
            thread::sleep(POLL_INTERVAL);
        };
        let list_slices = |index: u16| {
            let entries = fs::read_dir(directory.join(format!("{index}/slices"))).unwrap();
            let paths = entries
                .map(|entry| entry.unwrap().path())
                .filter(|path| path.extension().unwrap() == "slice");
            BTreeSet::from_iter(paths.map(|path| hash_droplets(&path)))
        };
        assert!(!list_slices(2).is_empty() && list_slices(index) == list_slices(2), "{status}");
        let stored_bytes = count_file_bytes(&directory.join(index.to_string()), "raw");
        let percent = stored_bytes as f64 * 100.0 / status["sealed_bytes"].as_f64().unwrap();
        println!(
            "the joiner stores {stored_bytes} bytes beside the raw tail, {percent:.3}% of sealed history"
        );
        assert!(percent <= 1.5 && status["storage_alarm"].is_null(), "{status}");
    }
}

#[test]
fn epoch_over_a_limit_of_64_mib_is_rebuilt_from_liars() {
    check_rebuild(|directory| write_rotating_chain(directory, 72 << 20), &[FALSE_DROPLETS], 64 << 20, 1024);
}

#[test]
#[ignore = "hashes 260 GB, and needs 7 GB of disk"]
fn epoch_over_a_limit_of_1_gib_is_rebuilt_from_liars() {
    check_rebuild(|directory| write_rotating_chain(directory, 1280 << 20), &[FALSE_DROPLETS], 1 << 30, 1024);
}

/// Checks a rebuild, then the RPC of a node that has no raw block of a sealed epoch, and then a slice join.
fn check_cometbft_network(coding: CodingParameters, epoch_count: u64, transaction_bytes: usize) {
    let write_chain =
        |directory: &Path| write_cometbft_chain(directory, coding, epoch_count, transaction_bytes);
    let mut network =
        check_rebuild(write_chain, &[FALSE_LENGTHS, FALSE_DROPLETS], 1 << 30, coding.symbol_count);
    let directory = network.workspace.path().to_owned();
    let genesis_text = fs::read_to_string(directory.join("genesis.toml")).unwrap();
    let ledger =
        cistern_cometbft::GenesisFile::parse(&genesis_text).unwrap().unwrap().build_genesis().unwrap().ledger;
    let (mut parser, mut start) = (RecordParser::new(ledger), vec![0; 20 << 20]);
    File::open(directory.join("chain.blocks")).unwrap().read_exact(&mut start).unwrap();
    parser.push_bytes(&start);
    let record = std::iter::from_fn(|| parser.pop_record().unwrap()).nth(7).unwrap();

    drop(network.nodes.remove(3));
    let arguments = format!("node {} --cometbft-rpc 127.0.4.1:0", network.peer_option);
    network.nodes.insert(3, spawn_command(&directory, 4, &arguments, None));
    let address = wait_for_log(&directory, 4, &mut network.nodes[3], "cometbft_rpc=");
    let mut response = fetch_json(&format!("http://{address}/block?height=5007"));
    assert!(response["error"].is_null(), "{response}");
    let block = cistern_cometbft::decode_block(response["result"]["block"].take()).unwrap();
    assert!(block == cistern_cometbft::proto::Block::decode(record.body).unwrap());
    assert!(count_file_bytes(&directory.join("4"), "") < coding.epoch_bytes * epoch_count / 10);
    network.check_slice_join();
}

#[test]
#[ignore = "hashes 50 GB"]
fn cometbft_epoch_is_rebuilt_from_liars() {
    check_cometbft_network(CodingParameters::default(), 1, 500_000);
}

#[test]
#[ignore = "hashes 420 GB, and needs 10 GB of disk"]
fn cometbft_chain_of_2_gb_is_rebuilt_from_liars() {
    check_cometbft_network(CodingParameters::default(), 8, 500_000);
}

/// The coding is what `cistern cometbft genesis` selects for such a chain.
#[test]
#[ignore = "hashes 180 GB"]
fn cometbft_chain_of_50_kb_blocks_fits_the_cap() {
    let coding = CodingParameters { epoch_bytes: 512 << 20, ..CodingParameters::with_symbol_count(1792) };
    check_cometbft_network(coding, 1, 34_000);
}

#[test]
#[ignore = "hashes 65 GB"]
fn standard_chain_of_50_kb_blocks_fits_the_cap() {
    let coding = CodingParameters::with_symbol_count(1280);
    let write_chain = |directory: &Path| write_standard_chain(directory, coding);
    check_rebuild(write_chain, &[FALSE_DROPLETS], 1 << 30, coding.symbol_count).check_slice_join();
}
