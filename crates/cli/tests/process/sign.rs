//! `cistern sign-manifests` and `/v1/manifests`.

use std::process::Stdio;

use cistern_ledger::CodingParameters;
use rustix::process::Signal;
use serde_json::json;

use crate::support::*;

/// An epoch has 256 blocks.
fn create_workspace(block_count: u64) -> Workspace {
    let coding = CodingParameters {
        epoch_bytes: 16 << 20,
        slice_count: 200,
        min_saved_slices: 201,
        ..Default::default()
    };
    let workspace = Workspace::from_chain(TestChain::with_coding(0, block_count, coding));
    for (index, text) in workspace.chain.list_key_files().iter().enumerate() {
        workspace.write_file(&format!("{index}.key"), text);
    }
    workspace
}

#[track_caller]
fn run_signer(workspace: &Workspace, node: &RunningNode, arguments: &str, exit_code: i32, cause: &str) {
    let arguments = format!("sign-manifests --genesis genesis.toml --api {} {arguments}", node.api_address);
    run_expecting(&mut workspace.create_command(&arguments), exit_code, cause);
}

#[test]
fn validators_sign_from_files_and_from_a_node() {
    let workspace = create_workspace(520);
    workspace.write_file("first.blocks", workspace.chain.encode_records(0..300));
    workspace.write_file("second.blocks", workspace.chain.encode_records(290..520));
    let mut node = RunningNode::start(workspace.create_node_command("node --data-dir data"));
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..300)).0, 200);

    run_signer(&workspace, &node, "--key 0.key first.blocks second.blocks", 1, "has not sealed epoch 1");
    assert_eq!(node.get_json("/v1/manifests").1["draft_epochs"], json!([[0, 1]]));
    run_signer(&workspace, &node, "--key 1.key --key 2.key", 0, "it has a quorum");
    run_signer(&workspace, &node, "--key 3.key", 0, "signed 0 epochs");
    assert_eq!(node.get_status()["manifest_epoch_count"], 1);

    let arguments = format!(
        "sign-manifests --genesis genesis.toml --api {} --follow --key 0.key --key 1.key --key 3.key",
        node.api_address
    );
    let mut follower = workspace.create_command(&arguments).stderr(Stdio::null()).spawn().unwrap();
    assert_eq!(node.post_blocks(workspace.chain.encode_records(300..520)).0, 200);
    wait_until(|| (node.get_json("/v1/manifests").1["certified_epochs"] == json!([[0, 2]])).then_some(()));
    assert_eq!(node.stop(Signal::TERM), Some(0));
    assert_eq!(follower.wait().unwrap().code(), Some(1));
}

#[test]
fn epoch_that_abandoned_blocks_seal_is_signed_with_their_replacements() {
    // Epoch 0 ends at height 251, and the last certificate before it is that of height 249.
    let coding =
        CodingParameters { epoch_bytes: 252 << 16, ..create_workspace(0).chain.get_genesis().coding };
    let workspace = Workspace::from_chain(TestChain::with_coding(0, 260, coding));
    workspace.write_file("0.key", &workspace.chain.list_key_files()[0]);
    let abandoned_records = workspace.chain.encode_abandoned_records(250..253);
    workspace
        .write_file("first.blocks", [workspace.chain.encode_records(0..250), abandoned_records].concat());
    workspace.write_file("second.blocks", workspace.chain.encode_records(250..252));
    let node = RunningNode::start(workspace.create_node_command("node --data-dir data"));
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..260)).0, 200);
    run_signer(&workspace, &node, "--key 0.key first.blocks second.blocks", 0, "signed 1 epochs");
}

#[test]
fn bad_input_is_never_signed() {
    let workspace = create_workspace(260);
    let node = RunningNode::start(workspace.create_node_command("node --data-dir data"));
    let mut records = workspace.chain.encode_records(0..260);
    assert_eq!(node.post_blocks(&records).0, 200);
    records[1000] ^= 1;
    workspace.write_file("damaged.blocks", records);
    workspace.write_file("late.blocks", workspace.chain.encode_records(10..260));
    workspace.write_file("short.key", "00");
    workspace.write_file("other.key", "11".repeat(32));
    for (arguments, cause) in [
        ("--key 0.key damaged.blocks", "cannot sign epoch 0"),
        ("--key 0.key late.blocks", "has height 10; expected 0"),
        ("--key short.key", "expected 64 hexadecimal digits"),
        ("--key other.key", "not that of a validator"),
    ] {
        run_signer(&workspace, &node, arguments, 1, cause);
    }
    let headers = [("content-type", "application/json")];
    assert_eq!(node.send_request("POST", "/v1/manifests", &headers, "{}").status(), 422);
    assert_eq!(node.get_json("/v1/manifests").1["draft_epochs"], json!([]));
}

#[test]
fn dry_run_prints_the_plan_and_stores_no_slice() {
    let workspace = create_workspace(520);
    let seed = RunningNode::start(workspace.create_node_command("node --data-dir seed --slice-id 7"));
    assert_eq!(seed.post_blocks(workspace.chain.encode_records(0..520)).0, 200);
    let print_plan = |arguments: &str| {
        let arguments = format!(
            "node --dry-run --data-dir joiner --slice-id 7 --peer {} {arguments}",
            seed.listen_address
        );
        String::from_utf8(run_expecting(&mut workspace.create_node_command(&arguments), 0, "")).unwrap()
    };
    let plan = print_plan("");
    assert!(plan.starts_with("rebuild history, because no peer supplies the manifests"), "{plan}");
    assert!(
        plan.contains("download 34.") && plan.contains(" left at ") && plan.lines().count() == 1,
        "{plan}"
    );
    assert!(print_plan("--join slice").starts_with("wait, because no peer supplies the manifests"));

    run_signer(&workspace, &seed, "--key 0.key --key 1.key --key 2.key", 0, "it has a quorum");
    let plan = print_plan("");
    assert!(plan.starts_with("copy one slice") && plan.contains(" kB, keep 39"), "{plan}");
    assert!(print_plan("--join rebuild").starts_with("rebuild history"));
    assert!(print_plan("--full-rebuild").starts_with("rebuild history"));
    drop(seed);
    let joiner = RunningNode::start(workspace.create_node_command("node --data-dir joiner"));
    assert_eq!(joiner.get_status()["slice_epoch_count"], 0);
}
