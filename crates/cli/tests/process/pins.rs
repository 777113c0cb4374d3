//! Commands with a pinned genesis file, and what a client or a new directory gets beside a fork.

use rustix::process::Signal;

use crate::support::{RunningNode, Workspace, run_expecting};

fn start_node(workspace: &Workspace, arguments: &str) -> RunningNode {
    RunningNode::start(workspace.create_node_command(&format!("node {arguments}")))
}

/// Returns a node that `clear-fork` has pinned to a branch from `fork_height` to `end_height`.
fn start_abandoned_node(workspace: &Workspace, fork_height: u64, end_height: u64) -> RunningNode {
    let fork = workspace.chain.create_fork(fork_height);
    assert_eq!(
        start_node(workspace, "--data-dir old").post_blocks(fork.encode_records(0..end_height)).0,
        200
    );
    let pin = format!("{fork_height}:{}", fork.get_header(fork_height).id);
    let arguments = format!("clear-fork --genesis genesis.toml --data-dir old --pin {pin}");
    run_expecting(&mut workspace.create_command(&arguments), 0, "");
    start_node(workspace, "--data-dir old")
}

#[test]
fn new_directory_gets_common_history_and_its_certificates_from_the_abandoned_branch() {
    for (fork_height, pin_height) in [(290, 290), (270, 299), (200, 305)] {
        let workspace = Workspace::new(310);
        workspace.write_pinned_genesis(pin_height);
        let old_node = start_abandoned_node(&workspace, fork_height, 310);
        let node = start_node(
            &workspace,
            &format!("--genesis pinned.toml --data-dir new --peer {}", old_node.listen_address),
        );
        let records = workspace.chain.encode_records(fork_height..310);
        assert_eq!(node.post_blocks(records.clone()).0, 409);
        node.wait_for_status(|status| status["header_height"].as_u64() >= Some(fork_height - 1));
        assert_eq!(node.post_blocks(records).0, 200);
        let status = node.wait_for_status(|status| status["held_height"] == 309);
        assert_eq!(status["banned_peer_count"], 0);
        workspace.chain.assert_stream(&node.get_bytes("/v1/blocks?from=0"), 0..310);
    }
}

/// A packed interval ends every batch at its checkpoint, which is on the abandoned branch.
#[test]
fn new_directory_gets_the_history_below_the_packed_interval_of_the_fork() {
    for (fork_height, pin_height, post_length) in
        [(590, 600, 20), (590, 590, 20), (500, 800, 10), (100, 300, 400)]
    {
        let workspace = Workspace::new(1030);
        workspace.write_pinned_genesis(pin_height);
        let old_node = start_abandoned_node(&workspace, fork_height, 1030);
        old_node.send_signal(Signal::STOP);
        let node = start_node(
            &workspace,
            &format!("--genesis pinned.toml --data-dir new --peer {}", old_node.listen_address),
        );
        // The ledger then starts again at the fork.
        for height in (fork_height..=pin_height).step_by(post_length as usize).chain([fork_height]) {
            assert_eq!(node.post_blocks(workspace.chain.encode_records(height..height + post_length)).0, 409);
        }
        old_node.send_signal(Signal::CONT);
        node.wait_for_status(|status| status["header_height"].as_u64() >= Some(fork_height));
        assert_eq!(node.post_blocks(workspace.chain.encode_records(fork_height..1030)).0, 200);
        assert_eq!(node.wait_for_status(|status| status["held_height"] == 1029)["banned_peer_count"], 0);
        workspace.chain.assert_stream(&node.get_bytes("/v1/blocks?from=0"), 0..1030);
    }
}

#[test]
fn every_command_names_a_directory_of_an_abandoned_branch_below_the_pin() {
    let workspace = Workspace::new(600);
    workspace.write_pinned_genesis(590);
    workspace.write_file("archive", workspace.chain.encode_records(0..600));
    workspace.write_file("fork", workspace.chain.create_fork(50).encode_records(0..100));
    let run_command = |arguments: &str, genesis_name: &str, exit_code, cause| {
        let arguments = format!("{arguments} --genesis {genesis_name} --data-dir data");
        String::from_utf8(run_expecting(&mut workspace.create_command(&arguments), exit_code, cause)).unwrap()
    };
    run_command("import fork", "genesis.toml", 0, "");
    run_command("import archive", "pinned.toml", 1, "the directory is on an abandoned branch");
    assert!(run_command("verify", "pinned.toml", 0, "").contains("unlinked: "));

    let peer = start_node(&workspace, "--data-dir peer");
    assert_eq!(peer.post_blocks(workspace.read_file("archive")).0, 200);
    let cause = "on another branch than the pinned block 590:";
    let arguments = format!("node --genesis pinned.toml --data-dir data --peer {}", peer.listen_address);
    run_expecting(&mut workspace.create_node_command(&arguments), 1, cause);
    drop(peer);
    run_command("verify", "pinned.toml", 2, cause);
    run_command("import archive", "pinned.toml", 2, cause);
    run_command("verify", "genesis.toml", 0, "");
    assert_eq!(start_node(&workspace, "--data-dir data").get_status()["held_height"], 99);
}

#[test]
fn archive_below_the_pin_is_verified_and_served_with_the_headers_of_a_peer() {
    let workspace = Workspace::new(150);
    workspace.write_pinned_genesis(145);
    workspace.write_file("archive", workspace.chain.encode_records(0..140));
    workspace.write_file("fork", workspace.chain.create_fork(50).encode_records(0..140));
    let mut peer = start_node(&workspace, "--data-dir peer");
    assert_eq!(peer.post_blocks(workspace.chain.encode_records(0..150)).0, 200);
    let flags = format!("--genesis pinned.toml --peer {}", peer.listen_address);
    let verify_archive = |name: &str, exit_code, cause| {
        let mut command = workspace.create_command(&format!("verify {flags} --timeout-s 2 --archive {name}"));
        run_expecting(&mut command, exit_code, cause);
    };
    verify_archive("archive", 3, "distinct slices");
    verify_archive("fork", 1, "is invalid");
    let node = start_node(&workspace, &format!("{flags} --data-dir data --archive archive"));
    assert!(node.read_log().contains("serving 1 sealed epochs"));
    peer.stop(Signal::TERM);
    verify_archive("archive", 3, "not checked");
}

#[test]
fn get_keeps_its_temporary_directory_only_with_the_evidence_of_a_fork() {
    let workspace = Workspace::new(40);
    let nodes = [("first", 40, 20), ("second", 10, 40)].map(|(name, fork_height, end_height)| {
        let node = start_node(&workspace, &format!("--data-dir {name}"));
        assert_eq!(
            node.post_blocks(workspace.chain.create_fork(fork_height).encode_records(0..end_height)).0,
            200
        );
        node
    });
    let directory = workspace.get_path("temporary");
    std::fs::create_dir(&directory).unwrap();
    let run_get = |height: u64, nodes: &[RunningNode], exit_code, cause| {
        let peers = String::from_iter(nodes.iter().map(|node| format!(" --peer {}", node.listen_address)));
        let mut command = workspace.create_command(&format!("get {height} --genesis genesis.toml{peers}"));
        run_expecting(command.env("TMPDIR", &directory), exit_code, cause);
        Vec::from_iter(directory.read_dir().unwrap().map(|entry| entry.unwrap().path()))
    };
    assert!(run_get(9, &nodes[..1], 0, "").is_empty());
    let paths = run_get(1000, &nodes, 1, "conflicting certified headers");
    assert!(paths[0].join("fork-evidence").exists());
}

#[test]
fn header_that_a_client_has_read_survives_a_kill() {
    let workspace = Workspace::new(30);
    let source = start_node(&workspace, "--data-dir source");
    assert_eq!(source.post_blocks(workspace.chain.encode_records(0..10)).0, 200);
    let flags = format!("--data-dir data --peer {}", source.listen_address);
    let mut node = start_node(&workspace, &flags);
    node.wait_for_status(|status| status["held_height"] == 9);
    node.stop(Signal::TERM);
    let mut node = start_node(&workspace, &flags);
    assert_eq!(source.post_blocks(workspace.chain.encode_records(10..30)).0, 200);
    node.wait_for_status(|status| status["header_height"] == 29);
    assert_eq!(node.get_json("/v1/headers/25").0, 200);
    node.stop(Signal::KILL);
    drop(source);
    assert_eq!(start_node(&workspace, "--data-dir data").get_status()["header_height"], 29);
}
