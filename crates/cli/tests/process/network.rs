//! Networks of `cistern node` processes whose slices come from `cistern import`.

use std::collections::BTreeSet;
use std::fs;
use std::io::Read;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::thread;
use std::time::Duration;

use cistern_node::{MIN_MEMORY_LIMIT_BYTES, NodeConfig};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;

use crate::support::{RunningNode, TestChain, Workspace, run_expecting, wait_until};

/// Enough slices for a rebuild, which needs about 90.
const HOLDER_COUNT: u32 = 130;
const EPOCH_BYTES: u64 = 8 << 20;

/// Returns the least `--memory-limit` whose decode budget holds one epoch and a part of the next.
fn find_one_epoch_memory_limit(workspace: &Workspace) -> u64 {
    let defaults = NodeConfig::new(workspace.chain.get_genesis().clone(), "");
    let is_enough = |&memory_limit_bytes: &u64| {
        NodeConfig { memory_limit_bytes, ..defaults.clone() }.get_decode_budget_bytes() >= EPOCH_BYTES * 5 / 4
    };
    (MIN_MEMORY_LIMIT_BYTES..).step_by(1 << 20).find(is_enough).unwrap()
}

/// Returns a workspace with `epoch_count` sealed epochs, imported for each of `slice_count` slices, and the
/// number of blocks.
fn import_chain(epoch_count: u64, slice_count: u32) -> (Workspace, u64) {
    let block_count = (epoch_count * TestChain::EPOCH_BLOCK_COUNT).next_multiple_of(10);
    let workspace = Workspace::new(block_count);
    import_slices(&workspace, block_count, slice_count);
    (workspace, block_count)
}

pub(crate) fn import_slices(workspace: &Workspace, block_count: u64, slice_count: u32) {
    workspace.write_file("chain.blocks", workspace.chain.encode_records(0..block_count));
    let import_slice = |slice| {
        let arguments = format!(
            "import --genesis genesis.toml --data-dir holder-{slice} --slice-id {slice} chain.blocks"
        );
        run_expecting(&mut workspace.create_command(&arguments), 0, "");
    };
    let thread_count = thread::available_parallelism().unwrap().get().min(8);
    thread::scope(|scope| {
        for first_slice in 0..thread_count as u32 {
            scope.spawn(move || (first_slice..slice_count).step_by(thread_count).for_each(import_slice));
        }
    });
}

/// Starts the holders of `slices` on one IP address, with their history coded. Without `seed`, the first one is the seed.
fn start_holders(
    workspace: &Workspace,
    slices: Range<u32>,
    mut seed: Option<SocketAddr>,
) -> Vec<RunningNode> {
    let start_holder = |slice| {
        let mut command =
            workspace.create_node_command(&format!("node --data-dir holder-{slice} --raw-imports false"));
        command.args(seed.map(|seed| format!("--peer={seed}")));
        let holder = RunningNode::start(command);
        seed.get_or_insert(holder.listen_address);
        holder
    };
    slices.map(start_holder).collect()
}

#[test]
#[ignore = "starts 220 processes"]
fn imported_chain_is_rebuilt_and_is_unavailable_while_too_few_holders_are_up() {
    let (workspace, block_count) = import_chain(4, 220);
    let holders = start_holders(&workspace, 0..40, None);
    let (seed, last_height) = (holders[0].listen_address, block_count - 1);
    let create_rebuild = |name: &str, timeout_s: u32| {
        workspace.create_node_command(&format!(
            "rebuild --data-dir {name} --output {name}.blocks --peer {seed} --until-height {last_height} \
             --timeout-s {timeout_s}"
        ))
    };
    // The height is called missing or unavailable, depending on how far the node gets before the timeout.
    run_expecting(&mut create_rebuild("resumed", 20), 3, " height is 0;");
    assert!(workspace.read_file("resumed.blocks").is_empty());

    let arguments = format!("node --data-dir waiting --output waiting.blocks --peer {seed}");
    let waiting = RunningNode::start(workspace.create_node_command(&arguments));
    let status = waiting.wait_for_status(|status| status["unavailable_height"] == 0);
    assert!(status["not_ready_reason"].as_str().unwrap().contains("height 0 is unavailable"), "{status}");

    let _other_holders = start_holders(&workspace, 40..220, Some(seed));
    let status = waiting.wait_for_status(|status| status["delivered_height"] == last_height);
    assert!(status["unavailable_height"].is_null() && status["banned_peer_count"] == 0, "{status}");
    for name in ["resumed", "new"] {
        run_expecting(&mut create_rebuild(name, 120), 0, "");
    }
    for name in ["waiting", "resumed", "new"] {
        workspace.chain.assert_stream(&workspace.read_file(&format!("{name}.blocks")), 0..block_count);
    }
}

#[test]
#[ignore = "starts 130 processes"]
#[should_panic(expected = "known issue: abandoned_branch_withholds_common_history")]
fn new_directory_gets_the_pruned_blocks_below_a_fork_from_the_abandoned_branch() {
    const FORK_HEIGHT: u64 = 200;
    const BLOCK_COUNT: u64 = 270;
    let workspace = Workspace::new(BLOCK_COUNT);
    let old_workspace = Workspace::from_chain(workspace.chain.create_fork(FORK_HEIGHT));
    [&workspace, &old_workspace].iter().for_each(|workspace| workspace.write_pinned_genesis(FORK_HEIGHT));
    old_workspace.write_file("genesis.toml", old_workspace.read_file("pinned.toml"));
    import_slices(&old_workspace, BLOCK_COUNT, HOLDER_COUNT);
    let holders = start_holders(&old_workspace, 0..HOLDER_COUNT, None);
    let arguments = format!("node --genesis pinned.toml --data-dir new --peer {}", holders[0].listen_address);
    let node = RunningNode::start(workspace.create_node_command(&arguments));
    let records = workspace.chain.encode_records(FORK_HEIGHT..BLOCK_COUNT);
    wait_until(|| (node.post_blocks(records.clone()).0 == 200).then_some(()));
    // The epoch below that of the fork is rebuilt.
    node.wait_for_status(|status| status["held_height"].as_u64() >= Some(TestChain::EPOCH_BLOCK_COUNT - 1));
    let status = node.wait_for_status(|status| {
        status["held_height"] == BLOCK_COUNT - 1
            || status["unavailable_height"] == TestChain::EPOCH_BLOCK_COUNT
    });
    assert_eq!(
        status["held_height"],
        BLOCK_COUNT - 1,
        "known issue: abandoned_branch_withholds_common_history"
    );
}

#[test]
#[ignore = "starts 130 processes"]
fn newcomer_that_is_killed_100_times_outputs_the_exact_chain() {
    const EPOCH_COUNT: u64 = 24;
    const MAX_IN_FLIGHT_BYTES: u64 = 2 * EPOCH_BYTES;
    let (workspace, block_count) = import_chain(EPOCH_COUNT, HOLDER_COUNT);
    let holders = start_holders(&workspace, 0..HOLDER_COUNT, None);
    let options = format!(
        "--data-dir data --output out --peer {} --memory-limit {} --download-limit 40MB/s",
        holders[0].listen_address,
        find_one_epoch_memory_limit(&workspace)
    );
    let get_output_bytes = || fs::metadata(workspace.get_path("out")).map_or(0, |metadata| metadata.len());
    let mut random = StdRng::seed_from_u64(1);
    let mut kill_offsets: Vec<u64> =
        (0..100).map(|_| random.random_range(0..EPOCH_COUNT * EPOCH_BYTES)).collect();
    kill_offsets.sort_unstable();

    let epoch_offsets: Vec<u64> = (0..=EPOCH_COUNT)
        .map(|epoch| workspace.chain.encode_records(0..epoch * TestChain::EPOCH_BLOCK_COUNT).len() as u64)
        .collect();
    let mut verified_bytes_at_kills = 0;
    for (kill_index, kill_offset) in kill_offsets.into_iter().enumerate() {
        let mut command = workspace.create_node_command(&format!("node {options}"));
        let start_bytes = get_output_bytes();
        let start_epoch = epoch_offsets.iter().rposition(|&offset| offset <= start_bytes).unwrap();
        let has_slice = |epoch| workspace.get_path(&format!("data/slices/{epoch:010}.slice")).exists();
        let lost_epoch = (0..start_epoch).find(|&epoch| !has_slice(epoch));
        assert_eq!(lost_epoch, None, "an epoch of the output has no slice before kill {kill_index}");
        if kill_index % 5 == 0 {
            // These kills fall into the opening of the store and the resumption of the output.
            let mut child = command.stderr(std::process::Stdio::null()).spawn().unwrap();
            thread::sleep(Duration::from_micros(random.random_range(0..30_000)));
            child.kill().unwrap();
            assert_eq!(child.wait().unwrap().code(), None, "the node exited before kill {kill_index}");
        } else {
            let mut node = RunningNode::start(command);
            let get_verified_bytes = |status: &serde_json::Value| status["verified_bytes"].as_u64().unwrap();
            let status = node.wait_for_status(|status| {
                (start_bytes + get_verified_bytes(status)).max(get_output_bytes()) >= kill_offset
            });
            thread::sleep(Duration::from_micros(random.random_range(0..10_000)));
            assert_eq!(node.stop(Signal::KILL), None, "the node exited before kill {kill_index}");
            // An epoch that an earlier kill left partly written is decoded again from its start.
            let lost_bytes =
                (epoch_offsets[start_epoch] + get_verified_bytes(&status)).saturating_sub(get_output_bytes());
            assert!(lost_bytes <= MAX_IN_FLIGHT_BYTES, "kill {kill_index} lost {lost_bytes} verified bytes");
            assert_eq!(status["banned_peer_count"], 0);
            verified_bytes_at_kills += get_verified_bytes(&status);
        }
        // A restart may cut off one torn record.
        assert!(get_output_bytes() + (65 << 10) >= start_bytes, "restart {kill_index} truncated the output");
    }
    println!("verified {verified_bytes_at_kills} bytes for an output of {} bytes", get_output_bytes());

    let arguments = format!("rebuild {options} --until-height {} --timeout-s 120", block_count - 1);
    run_expecting(&mut workspace.create_node_command(&arguments), 0, "");
    workspace.chain.assert_stream(&workspace.read_file("out"), 0..block_count);
    run_expecting(&mut workspace.create_command("verify --genesis genesis.toml --data-dir data"), 0, "");
}

#[test]
#[ignore = "starts 130 processes"]
fn slow_consumer_of_a_long_history_keeps_memory_within_the_limit() {
    let (workspace, block_count) = import_chain(24, HOLDER_COUNT);
    let holders = start_holders(&workspace, 0..HOLDER_COUNT, None);
    for limit_bytes in BTreeSet::from([MIN_MEMORY_LIMIT_BYTES, find_one_epoch_memory_limit(&workspace)]) {
        check_slow_consumer(&workspace, block_count, holders[0].listen_address, limit_bytes);
    }
}

fn check_slow_consumer(workspace: &Workspace, block_count: u64, seed: SocketAddr, limit_bytes: u64) {
    let (mut reader, writer) = std::io::pipe().unwrap();
    let mut command = workspace.create_node_command(&format!(
        "node --data-dir data-{limit_bytes} --output - --peer {seed} --memory-limit {limit_bytes}"
    ));
    command.stdout(writer);
    let mut node = RunningNode::start(command);
    let mut output = vec![0; 1];
    reader.read_exact(&mut output).unwrap();
    // Without backpressure, the node would fetch several times its limit meanwhile.
    thread::sleep(Duration::from_secs(10));
    let consumer = thread::spawn(move || reader.read_to_end(&mut output).map(|_| output).unwrap());
    node.wait_for_status(|status| status["delivered_height"] == block_count - 1);
    let peak_bytes = node.read_peak_memory_bytes();
    assert!(peak_bytes <= limit_bytes, "the peak resident memory is {peak_bytes} of {limit_bytes} bytes");
    node.stop(Signal::TERM);
    workspace.chain.assert_stream(&consumer.join().unwrap(), 0..block_count);
}

/// Checks that `identity_count` true holders of distinct slices on one host do not make a node prune, and that
/// they do make a node prune that counts every holder of a subnet.
fn check_identities_of_one_host(identity_count: u32, min_saved_slices: u32) {
    /// A node stays connected to at least this many of the holders that it visits.
    const MIN_OPEN_VISIT_COUNT: u32 = 32;
    let (workspace, block_count) = import_chain(1, identity_count);
    let identities = start_holders(&workspace, 0..identity_count, None);
    let start_raw_holder = |index: u8, options: &str| {
        let address = Ipv4Addr::new(127, 0, index, 1);
        let arguments =
            format!("node --data-dir raw-{index} --listen {address}:0 --min-saved-slices {min_saved_slices}");
        let node = RunningNode::start(workspace.create_node_command(&arguments));
        assert_eq!(node.post_blocks(workspace.chain.encode_records(0..block_count)).0, 200);
        drop(node);
        let arguments = format!("{arguments} --peer {} {options}", identities[0].listen_address);
        RunningNode::start(workspace.create_node_command(&arguments))
    };
    let nodes: Vec<_> = (1..=3).map(|index| start_raw_holder(index, "")).collect();
    // A node raises this alarm once it has visited the holders, and only the subnet cap prevents a proof.
    let has_subnet_alarm = |status: &serde_json::Value| {
        status["tail_alarm"].as_str().is_some_and(|alarm| alarm.contains("in too few subnets"))
    };
    for node in &nodes {
        node.wait_for_status(|status| {
            status["known_address_count"].as_u64() >= Some(identity_count.into())
                && status["connected_peer_count"].as_u64()
                    >= Some(identity_count.min(MIN_OPEN_VISIT_COUNT).into())
                && has_subnet_alarm(status)
        });
    }
    let uncapped_node = start_raw_holder(4, &format!("--max-holders-per-subnet {identity_count}"));
    uncapped_node.wait_for_status(|status| status["saved_height"].is_u64());

    for (index, node) in (1..).zip(&nodes) {
        let status = node.get_status();
        assert!(status["saved_height"].is_null() && status["unsaved_epoch_count"] == 1, "{status}");
        assert!(has_subnet_alarm(&status), "{status}");
        assert!(workspace.get_path(&format!("raw-{index}/raw/0000000000.log")).exists());
    }
}

#[test]
fn identities_of_one_host_count_as_one_holder() {
    check_identities_of_one_host(8, 6);
}

#[test]
#[ignore = "starts 300 processes"]
fn host_with_300_identities_cannot_make_a_small_network_prune() {
    check_identities_of_one_host(300, 200);
}
