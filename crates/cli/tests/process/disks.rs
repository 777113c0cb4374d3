//! A node whose data directory disappears, returns or is replaced, as by an unmount or a mount.

use std::fs;

use rustix::process::Signal;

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
