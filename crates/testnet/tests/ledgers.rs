//! The rotating ledger and CometBFT through the CLI: imports, then a rebuild from lying peers of epochs that are larger
//! than the memory limit.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::{Child, Command};
use std::thread;
use std::time::Duration;

use cistern_cometbft::Converter;
use cistern_ledger::rotating::ChainBuilder;
use cistern_ledger::{
    CHECKPOINT_INTERVAL, CertificateSchedule, ChainParameters, CodingParameters, write_record,
};
use cistern_scenario::profile::NodeProfile;
use cistern_scenario::random::derive_rng;
use cistern_scenario::shared::{AddressList, CodingState, RunProgress, SharedDirectory};
use cistern_scenario::spec::BehaviorSpec;
use cistern_testnet::node_process::{NodeLaunch, SUBCOMMAND_NAME};
use rand::{Rng, RngExt};
use rayon::prelude::*;
use tempfile::TempDir;

/// Every third node lies, which leaves 130 honest slices.
const NODE_COUNT: u8 = 195;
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

/// Like [`write_rotating_chain`], with `epoch_count` default epochs, and 150 validators whose power changes in every second one.
fn write_cometbft_chain(directory: &Path, epoch_count: u64) -> u64 {
    let (first_height, mut rng) = (5000, derive_rng(1, "bodies", 0));
    let mut powers = Vec::from_iter((1..=150).map(|rank| 1_000_000 / rank));
    let mut builder = cistern_cometbft::ChainBuilder::new(first_height, &powers);
    fs::write(directory.join("genesis.toml"), builder.get_genesis_file().to_toml()).unwrap();
    let mut converter = Converter::start(&builder, first_height, first_height).unwrap();
    let (mut output, mut records) = (File::create(directory.join("chain.blocks")).unwrap(), Vec::new());
    let (mut sealed_count, mut open_bytes) = (0, 0);
    for height in first_height.. {
        let is_last = sealed_count == epoch_count;
        let mut transaction = vec![0; rng.random_range(0..1_000_000)];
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
        if open_bytes >= CodingParameters::default().epoch_bytes {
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

/// Runs `cistern` with `arguments` as node `index`, whose log is `INDEX.log`.
fn spawn_command(directory: &Path, index: u8, arguments: &str, lie: Option<&str>) -> NodeProcess {
    let address = SocketAddr::from((Ipv4Addr::new(127, 0, index, 1), 0));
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
    command.current_dir(directory).env_remove("RUST_LOG").arg(SUBCOMMAND_NAME).arg(launch_path);
    NodeProcess(
        command.stderr(File::create(directory.join(format!("{index}.log"))).unwrap()).spawn().unwrap(),
    )
}

fn read_log(directory: &Path, index: u8) -> String {
    fs::read_to_string(directory.join(format!("{index}.log"))).unwrap()
}

fn wait_for_listen_address(directory: &Path, index: u8, process: &mut NodeProcess) -> String {
    loop {
        let log = read_log(directory, index);
        if let Some((address, _)) = log.split_once("listen=").and_then(|(_, rest)| rest.split_once(' ')) {
            return address.to_owned();
        }
        assert!(process.0.try_wait().unwrap().is_none(), "{log}");
        thread::sleep(POLL_INTERVAL);
    }
}

fn hash_file(path: &Path) -> blake3::Hash {
    blake3::Hasher::new().update_reader(File::open(path).unwrap()).unwrap().finalize()
}

/// The liars take turns at `lies`.
fn check_rebuild(write_chain: impl FnOnce(&Path) -> u64, lies: &[&str], memory_limit_bytes: u64) {
    let workspace = TempDir::new().unwrap();
    let directory = workspace.path();
    let shared_directory = SharedDirectory(directory.to_owned());
    shared_directory.write(&AddressList::default()).unwrap();
    shared_directory.write(&CodingState::default()).unwrap();
    shared_directory.write(&RunProgress::default()).unwrap();
    let last_height = write_chain(directory);
    (1..=NODE_COUNT).into_par_iter().for_each(|index| {
        let mut process =
            spawn_command(directory, index, &format!("import chain.blocks --slice-id {index}"), None);
        assert!(process.0.wait().unwrap().success(), "{}", read_log(directory, index));
    });
    let mut seed = spawn_command(directory, 1, "node", None);
    let peer_option = format!("--peer {}", wait_for_listen_address(directory, 1, &mut seed));
    let get_lie = |index: u8| index.is_multiple_of(3).then(|| lies[usize::from(index / 3) % lies.len()]);
    let mut nodes: Vec<NodeProcess> = (2..=NODE_COUNT)
        .map(|index| spawn_command(directory, index, &format!("node {peer_option}"), get_lie(index)))
        .collect();

    // Had the newcomer stored a false length, the rebuild in its directory would ban every honest peer.
    if let Some(index) = (2..=NODE_COUNT).find(|&index| get_lie(index) == Some(FALSE_LENGTHS)) {
        let address = wait_for_listen_address(directory, index, &mut nodes[usize::from(index) - 2]);
        let arguments = format!("rebuild --peer {address} --timeout-s 60");
        let mut newcomer = spawn_command(directory, 0, &arguments, None);
        while !read_log(directory, 0).contains("height 5000: invalid certificate") {
            assert!(newcomer.0.try_wait().unwrap().is_none(), "{}", read_log(directory, 0));
            thread::sleep(POLL_INTERVAL);
        }
    }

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
    for line in log.lines().filter(|line| line.contains("banned a peer")) {
        let index =
            line.split_once("address=127.0.").and_then(|(_, suffix)| suffix.split('.').next()?.parse().ok());
        assert!(index.and_then(get_lie).is_some(), "{line}");
    }
}

#[test]
fn epoch_over_a_limit_of_64_mib_is_rebuilt_from_liars() {
    check_rebuild(|directory| write_rotating_chain(directory, 72 << 20), &[FALSE_DROPLETS], 64 << 20);
}

#[test]
#[ignore = "hashes 260 GB, and needs 7 GB of disk"]
fn epoch_over_a_limit_of_1_gib_is_rebuilt_from_liars() {
    check_rebuild(|directory| write_rotating_chain(directory, 1280 << 20), &[FALSE_DROPLETS], 1 << 30);
}

fn check_cometbft_rebuild(epoch_count: u64) {
    let write_chain = |directory: &Path| write_cometbft_chain(directory, epoch_count);
    check_rebuild(write_chain, &[FALSE_LENGTHS, FALSE_DROPLETS], 1 << 30);
}

#[test]
#[ignore = "hashes 50 GB"]
fn cometbft_epoch_is_rebuilt_from_liars() {
    check_cometbft_rebuild(1);
}

#[test]
#[ignore = "hashes 420 GB, and needs 10 GB of disk"]
fn cometbft_chain_of_2_gb_is_rebuilt_from_liars() {
    check_cometbft_rebuild(8);
}
