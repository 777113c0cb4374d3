//! `cistern drain`.

use rustix::process::Signal;

use crate::support::{Process, RunningNode, TestChain, Workspace, run_expecting, wait_until};

/// One sealed epoch, and an unsealed tail.
const BLOCK_COUNT: u64 = (TestChain::EPOCH_BLOCK_COUNT + 10).next_multiple_of(10);

fn start_node(workspace: &Workspace, name: &str) -> RunningNode {
    let arguments =
        format!("node --genesis genesis.toml --data-dir {name} --listen 127.0.0.1:0 --api 127.0.0.1:0");
    RunningNode::start(workspace.create_command(&arguments))
}

fn run_drain(workspace: &Workspace, node: &RunningNode, arguments: &str, exit_code: i32, cause: &str) {
    run_expecting(
        &mut workspace.create_command(&format!("drain --api {} {arguments}", node.api_address)),
        exit_code,
        cause,
    );
}

fn format_successor(node: &RunningNode) -> String {
    format!("--successor {}", node.listen_address)
}

#[test]
fn successor_that_never_met_the_node_holds_every_block_after_the_drain_and_cannot_drain_back() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let [mut node, successor] = ["node", "successor"].map(|name| start_node(&workspace, name));
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..BLOCK_COUNT)).0, 200);
    run_drain(&workspace, &node, &format_successor(&successor), 0, "");
    run_drain(
        &workspace,
        &successor,
        &format!("{} --timeout-s 5", format_successor(&node)),
        3,
        "is no successor",
    );
    node.stop(Signal::KILL);
    workspace.chain.assert_stream(&successor.get_bytes("/v1/blocks?from=0"), 0..BLOCK_COUNT);
}

#[test]
fn leaving_node_refuses_blocks_across_a_restart_until_the_drain_is_cancelled() {
    let workspace = Workspace::new(20);
    let mut node = start_node(&workspace, "node");
    run_drain(&workspace, &node, "--successor no-port", 1, "cannot resolve the successor");
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..10)).0, 200);
    run_drain(&workspace, &node, "--timeout-s 3", 3, "10 bodies");
    node.stop(Signal::KILL);
    let node = start_node(&workspace, "node");
    assert_eq!(node.post_blocks(workspace.chain.encode_records(10..20)).0, 503);
    run_drain(&workspace, &node, "--cancel", 0, "");
    assert_eq!(node.post_blocks(workspace.chain.encode_records(10..20)).0, 200);
}

/// Returns a workspace whose stopped "node" is the only holder of the first 10 of 20 blocks.
fn create_stopped_holder() -> Workspace {
    let workspace = Workspace::new(20);
    let mut node = start_node(&workspace, "node");
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..10)).0, 200);
    node.stop(Signal::TERM);
    workspace
}

#[test]
fn node_behind_its_pin_is_not_drained() {
    let workspace = create_stopped_holder();
    let pin = format!("pin = \"19:{}\"\n", workspace.chain.get_header(19).id);
    workspace.write_file("genesis.toml", [pin.as_bytes(), &workspace.read_file("genesis.toml")].concat());
    run_drain(&workspace, &start_node(&workspace, "node"), "--timeout-s 2", 3, "the pin at height 19");
}

#[test]
fn hidden_raw_log_blocks_a_drain_until_it_returns() {
    let workspace = create_stopped_holder();
    let (raw_path, hidden_path) = (workspace.get_path("node/raw"), workspace.get_path("hidden"));
    std::fs::rename(&raw_path, &hidden_path).unwrap();
    let [mut node, successor] = ["node", "successor"].map(|name| start_node(&workspace, name));
    let arguments = format!("{} --timeout-s 4", format_successor(&successor));
    run_drain(&workspace, &node, &arguments, 3, "10 raw bodies, from height 0 on, are damaged or missing");
    node.stop(Signal::TERM);
    std::fs::remove_dir_all(&raw_path).unwrap();
    std::fs::rename(&hidden_path, &raw_path).unwrap();
    run_drain(&workspace, &start_node(&workspace, "node"), &format_successor(&successor), 0, "");
    workspace.chain.assert_stream(&successor.get_bytes("/v1/blocks?from=0"), 0..10);
}

#[test]
fn drain_fails_if_another_call_changes_its_successors() {
    let workspace = create_stopped_holder();
    let [node, successor] = ["node", "successor"].map(|name| start_node(&workspace, name));
    let mut process = Process::spawn(
        workspace
            .create_command(&format!("drain --api {} --successor {}", node.api_address, node.listen_address)),
        None,
    );
    wait_until(|| (node.get_json("/v1/drain").1["is_leaving"] == true).then_some(()));
    run_drain(&workspace, &node, &format_successor(&successor), 0, "");
    assert_eq!(process.wait_for_exit(), Some(1));
    assert!(process.read_log().contains("another call has replaced the drain"), "{}", process.read_log());
}
