//! A node whose data directory disappears, returns or is replaced, as by an unmount or a mount.

use std::fs;

use rustix::process::{Resource, Signal};

use crate::support::{RunningNode, Workspace, run_expecting, wait_until};

#[test]
fn node_waits_for_an_absent_directory_and_reopens_one_that_is_mounted_later() {
    let workspace = Workspace::new(130);
    workspace.write_file("chain.blocks", workspace.chain.encode_records(0..130));
    let import_arguments = "import --genesis genesis.toml --data-dir volume --slice-id 5 chain.blocks";
    run_expecting(&mut workspace.create_command(import_arguments), 0, "");
    let arguments = format!("node --data-dir data --api {}:7411", workspace.ip);
    let node = RunningNode::start(workspace.create_node_command(&arguments));

    fs::rename(workspace.get_path("data"), workspace.get_path("hidden")).unwrap();
    fs::create_dir(workspace.get_path("data")).unwrap();
    node.wait_for_status(|status| {
        status["local_error"].as_str().is_some_and(|error| error.contains("cannot access"))
    });
    // This fails unless the mount point is still empty.
    fs::rename(workspace.get_path("volume"), workspace.get_path("data")).unwrap();
    wait_until(|| (node.read_log().matches("node started").count() == 2).then_some(()));
    let status = node.get_status();
    assert_eq!((&status["slice_id"], &status["delivered_height"]), (&5.into(), &129.into()));
}

#[test]
fn node_that_stops_right_after_a_mount_copies_the_hidden_blocks() {
    let workspace = Workspace::new(20);
    workspace.write_file("chain.blocks", workspace.chain.encode_records(0..10));
    let import_arguments = "import --genesis genesis.toml --data-dir volume chain.blocks";
    run_expecting(&mut workspace.create_command(import_arguments), 0, "");
    let mut node = RunningNode::start(workspace.create_node_command("node --data-dir data"));
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..20)).0, 200);

    fs::rename(workspace.get_path("data"), workspace.get_path("hidden")).unwrap();
    fs::rename(workspace.get_path("volume"), workspace.get_path("data")).unwrap();
    assert_eq!(node.stop(Signal::TERM), Some(0));
    let output = workspace.create_command("verify --genesis genesis.toml --data-dir data").output().unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success() && report.contains("20 headers, 20 raw blocks"), "{report}");
}

/// Returns a node with 20 confirmed blocks in `data`, beside a `volume` with the first of them.
fn start_beside_volume(workspace: &Workspace, arguments: &str) -> RunningNode {
    workspace.write_file("chain.blocks", workspace.chain.encode_records(0..1));
    let import_arguments = "import --genesis genesis.toml --data-dir volume chain.blocks";
    run_expecting(&mut workspace.create_command(import_arguments), 0, "");
    let arguments = format!("node --data-dir data --api {}:7411 {arguments}", workspace.ip);
    let node = RunningNode::start(workspace.create_node_command(&arguments));
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..20)).0, 200);
    node
}

fn mount_volume(workspace: &Workspace) {
    fs::rename(workspace.get_path("data"), workspace.get_path("hidden")).unwrap();
    fs::rename(workspace.get_path("volume"), workspace.get_path("data")).unwrap();
}

fn wait_for_log(node: &RunningNode, text: &str, count: usize) {
    wait_until(|| (node.read_log().matches(text).count() >= count).then_some(()));
}

fn assert_volume_has_all_blocks(workspace: &Workspace) {
    let mut command = workspace.create_command("verify --genesis genesis.toml --data-dir data");
    let report = String::from_utf8(run_expecting(&mut command, 0, "")).unwrap();
    assert!(report.contains("20 headers, 20 raw blocks"), "{report}");
}

/// Returns a node that runs on a volume whose raw log cannot take the hidden bodies, and the previous limit on file size.
fn fail_first_copy(workspace: &Workspace) -> (RunningNode, Option<u64>) {
    let node = start_beside_volume(workspace, "");
    let limit =
        node.set_soft_limit(Resource::Fsize, Some(workspace.chain.encode_records(0..10).len() as u64));
    mount_volume(workspace);
    wait_for_log(&node, "node started", 2);
    (node, limit)
}

#[test]
fn running_node_repeats_a_failed_copy_of_hidden_blocks_once_the_volume_takes_them() {
    let workspace = Workspace::new(20);
    let (node, limit) = fail_first_copy(&workspace);
    node.set_soft_limit(Resource::Fsize, limit);
    wait_until(|| {
        let log = node.read_log();
        let last_retry = log.rsplit_once("stopping to repeat the copy")?.1;
        (last_retry.contains("node started") && !last_retry.contains("cannot copy")).then_some(())
    });
    workspace.chain.assert_stream(&node.get_bytes("/v1/blocks?from=0"), 0..20);
}

#[test]
fn stopping_node_repeats_a_failed_copy_of_hidden_blocks_and_exits_1_if_that_fails() {
    for exit_code in [0, 1] {
        let workspace = Workspace::new(20);
        let (mut node, limit) = fail_first_copy(&workspace);
        if exit_code == 0 {
            node.set_soft_limit(Resource::Fsize, limit);
        }
        assert_eq!(node.stop(Signal::TERM), Some(exit_code));
        if exit_code == 0 {
            assert_volume_has_all_blocks(&workspace);
        }
    }
}

#[test]
fn node_with_hidden_blocks_waits_for_a_volume_that_it_cannot_open() {
    for arguments in ["", "--output output.blocks"] {
        let workspace = Workspace::new(20);
        let mut node = start_beside_volume(&workspace, arguments);
        let directory = fs::File::open(workspace.get_path("volume")).unwrap();
        directory.lock().unwrap();
        mount_volume(&workspace);
        wait_for_log(&node, "only this process can copy", 1);
        directory.unlock().unwrap();
        if arguments.is_empty() {
            wait_for_log(&node, "node started", 2);
            assert_eq!(node.stop(Signal::TERM), Some(0));
        } else {
            assert_eq!(node.wait_for_exit(), Some(1));
        }
        assert_volume_has_all_blocks(&workspace);
    }
}
