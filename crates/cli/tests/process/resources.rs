//! A running node whose host runs out of disk space or descriptors, or loses a file.

use std::fs;
use std::io::Write;
use std::net::Shutdown;
use std::net::TcpStream;
use std::process::Command;

use rustix::process::{Resource, Signal};

use crate::support::{RunningNode, Workspace, run_expecting, wait_until};

/// Runs the shell command `setup` in the process that then becomes `command`.
pub(crate) fn prepend_shell_command(setup: &str, command: &Command) -> Command {
    let mut shell = Command::new("sh");
    shell.arg("-c").arg(format!("{setup} && exec \"$@\"")).arg("sh");
    shell.arg(command.get_program()).args(command.get_args());
    shell.current_dir(command.get_current_dir().unwrap()).env_remove("RUST_LOG");
    shell
}

fn start_follower(workspace: &Workspace, seed: &RunningNode) -> RunningNode {
    let arguments = format!("node --data-dir data --peer {}", seed.listen_address);
    // With SIGXFSZ ignored, a write past the limit on file size fails as it does on a full disk.
    RunningNode::start(prepend_shell_command("trap '' XFSZ", &workspace.create_node_command(&arguments)))
}

#[test]
fn full_disk_blames_no_peer_and_the_node_resumes_when_space_is_freed() {
    let workspace = Workspace::new(150);
    let seed = RunningNode::start(workspace.create_node_command("node --data-dir seed"));
    let node = start_follower(&workspace, &seed);
    let original_limit = node.set_soft_limit(Resource::Fsize, Some(1 << 20));
    assert_eq!(seed.post_blocks(workspace.chain.encode_records(0..150)).0, 200);
    let status = node.wait_for_status(|status| status["local_error"].is_string());
    assert_eq!(status["ready"], false);
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..150)).0, 503);

    node.set_soft_limit(Resource::Fsize, original_limit);
    let status = node.wait_for_status(|status| status["ready"] == true && status["delivered_height"] == 149);
    assert_eq!(status["banned_peer_count"], 0);
    workspace.chain.assert_stream(&node.get_bytes("/v1/blocks?from=0"), 0..150);
}

#[test]
fn node_survives_a_failed_accept() {
    let workspace = Workspace::new(150);
    let seed = RunningNode::start(workspace.create_node_command("node --data-dir seed"));
    assert_eq!(seed.post_blocks(workspace.chain.encode_records(0..150)).0, 200);
    let original_limit = seed.set_soft_limit(Resource::Nofile, Some(0));
    let _api_client = TcpStream::connect(seed.api_address).unwrap();
    let node = start_follower(&workspace, &seed);
    wait_until(|| seed.read_log().contains("cannot accept a connection").then_some(()));

    seed.set_soft_limit(Resource::Nofile, original_limit);
    node.wait_for_status(|status| status["delivered_height"] == 149);
    workspace.chain.assert_stream(&seed.get_bytes("/v1/blocks?from=0"), 0..150);
}

#[test]
fn half_open_connections_leave_descriptors_for_the_store() {
    const DESCRIPTOR_LIMIT: usize = 128;
    let workspace = Workspace::new(150);
    let command = workspace.create_node_command("node --data-dir seed");
    let seed = RunningNode::start(prepend_shell_command(&format!("ulimit -n {DESCRIPTOR_LIMIT}"), &command));
    let connections: Vec<_> =
        (0..DESCRIPTOR_LIMIT).map(|_| TcpStream::connect(seed.listen_address).unwrap()).collect();
    assert_eq!(seed.post_blocks(workspace.chain.encode_records(0..150)).0, 200);
    seed.wait_for_status(|status| status["slice_epoch_count"] == 1);
    assert!(!seed.read_log().contains("Too many open files"));

    drop(connections);
    start_follower(&workspace, &seed).wait_for_status(|status| status["delivered_height"] == 149);
}

#[test]
fn deleted_middle_slice_is_encoded_again() {
    let workspace = Workspace::new(390);
    workspace.write_file("chain.blocks", workspace.chain.encode_records(0..390));
    let run_on_store = |arguments: &str| {
        let arguments = format!("{arguments} --genesis genesis.toml --data-dir data");
        run_expecting(&mut workspace.create_command(&arguments), 0, "")
    };
    run_on_store("import chain.blocks");
    let slice_path = workspace.get_path("data/slices/0000000001.slice");
    let original_slice = fs::read(&slice_path).unwrap();
    fs::remove_file(&slice_path).unwrap();

    let seed = RunningNode::start(workspace.create_node_command("node --data-dir seed"));
    let mut node = start_follower(&workspace, &seed);
    let status = node.wait_for_status(|status| status["unavailable_height"] == 128);
    assert_eq!((&status["ready"], &status["slice_epoch_count"]), (&false.into(), &2.into()));

    assert_eq!(seed.post_blocks(workspace.chain.encode_records(0..390)).0, 200);
    node.wait_for_status(|status| status["slice_epoch_count"] == 3 && status["ready"] == true);
    assert_eq!(node.stop(Signal::TERM), Some(0));
    assert!(fs::read(&slice_path).unwrap() == original_slice);
    run_on_store("verify");
}

#[test]
fn post_that_the_disk_refuses_is_reported_as_a_local_error() {
    let workspace = Workspace::new(20);
    let node = RunningNode::start(workspace.create_node_command("node --data-dir data"));
    node.set_soft_limit(Resource::Fsize, Some(1 << 15));
    // The fault is reported for 5 s after each request.
    let cause = wait_until(|| {
        assert_eq!(node.post_blocks(workspace.chain.encode_records(0..20)).0, 503);
        node.get_status()["local_error"].as_str().map(str::to_owned)
    });
    assert!(cause.starts_with("cannot buffer the request body"), "{cause}");
}

#[test]
fn disk_error_of_an_incomplete_post_is_reported() {
    let workspace = Workspace::new(20);
    // The first limit fails a write that the upload awaits, and the second a write that overlaps the next read.
    for (file_bytes, sent_bytes) in [(1 << 15, 1 << 18), (1 << 19, 3 << 19)] {
        let node =
            RunningNode::start(workspace.create_node_command(&format!("node --data-dir {file_bytes}")));
        node.set_soft_limit(Resource::Fsize, Some(file_bytes));
        // The fault is reported for 5 s after each request.
        let cause = wait_until(|| {
            let mut stream = TcpStream::connect(node.api_address).unwrap();
            let head = "POST /v1/blocks HTTP/1.1\r\nHost: localhost\r\nContent-Length: 10000000\r\n\r\n";
            stream.write_all(&[head.as_bytes(), &vec![0; sent_bytes]].concat()).unwrap();
            stream.shutdown(Shutdown::Write).unwrap();
            _ = std::io::copy(&mut stream, &mut std::io::sink());
            node.get_status()["local_error"].as_str().map(str::to_owned)
        });
        assert!(cause.starts_with("cannot buffer the request body"), "{cause}");
    }
}

#[test]
fn commands_that_can_start_no_thread_exit_with_the_cause() {
    let workspace = Workspace::new(10);
    workspace.write_file("blocks", workspace.chain.encode_records(0..10));
    let seed = RunningNode::start(workspace.create_node_command("node --data-dir seed"));
    let network = format!("--genesis genesis.toml --peer {}", seed.listen_address);
    for mut command in [
        workspace.create_node_command("node --data-dir data"),
        workspace.create_node_command(&format!("rebuild --data-dir data --peer {}", seed.listen_address)),
        workspace.create_command(&format!("get 0 {network}")),
        workspace.create_command(&format!("verify --network {network}")),
    ] {
        // No stack of this size can be mapped.
        command.env("RUST_MIN_STACK", (1_u64 << 60).to_string());
        run_expecting(&mut command, 1, "error: cannot start a thread");
    }
}
