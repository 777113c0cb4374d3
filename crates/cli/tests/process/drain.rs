//! `cistern drain`.

use rustix::process::Signal;

use crate::support::{RunningNode, TestChain, Workspace, run_expecting};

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
