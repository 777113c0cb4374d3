//! An operator's mistakes: each names its cause and loses nothing.

use std::net::{SocketAddr, TcpListener};

use rustix::process::Signal;
use tokio::net::TcpSocket;

use crate::support::{RunningNode, TestChain, Workspace, create_command, run_expecting, wait_until};

/// Binds a loopback port without listening, so that it refuses connections and no other process takes it.
fn reserve_closed_port() -> (TcpSocket, SocketAddr) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

fn start_node_with_blocks(workspace: &Workspace) -> RunningNode {
    let node = RunningNode::start(workspace.create_node_command("node --data-dir data"));
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..10)).0, 200);
    node
}

#[test]
fn missing_or_invalid_genesis_file_is_named() {
    let workspace = Workspace::new(0);
    let mut command = workspace.create_node_command("node --data-dir data --genesis other.toml");
    run_expecting(&mut command, 1, "cannot read the genesis file other.toml");
    workspace.write_file("other.toml", "network = \"other\"\n");
    run_expecting(&mut command, 1, "block_interval_ms");
    assert!(!workspace.get_path("data").exists());
}

#[test]
fn data_directory_of_another_genesis_is_refused() {
    let workspace = Workspace::new(10);
    workspace.write_genesis("other.toml", &TestChain::new(1, 0));
    start_node_with_blocks(&workspace).stop(Signal::TERM);
    run_expecting(
        &mut workspace.create_node_command("node --data-dir data --genesis other.toml"),
        1,
        "test-1",
    );

    let node = RunningNode::start(workspace.create_node_command("node --data-dir data"));
    workspace.chain.assert_stream(&node.get_bytes("/v1/blocks?from=0"), 0..10);
}

#[test]
fn seed_with_another_genesis_is_named() {
    let workspace = Workspace::new(10);
    workspace.write_genesis("other.toml", &TestChain::new(1, 0));
    let seed = start_node_with_blocks(&workspace);
    let arguments = format!("rebuild --data-dir new --genesis other.toml --peer {}", seed.listen_address);
    let rebuild = RunningNode::start(workspace.create_node_command(&arguments));
    let summary = wait_until(|| {
        let summary =
            run_expecting(&mut create_command(&format!("status --api {}", rebuild.api_address)), 0, "");
        String::from_utf8(summary).ok().filter(|summary| summary.contains("genesis"))
    });
    assert!(summary.contains("network") && summary.contains("test-0"), "{summary}");
    assert_eq!(seed.get_status()["banned_peer_count"], 0);
}

#[test]
fn busy_port_is_named() {
    let workspace = Workspace::new(0);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    for (flag, cause) in [("--listen", "cannot listen on"), ("--api", "cannot serve the API on")] {
        let mut command = workspace.create_node_command(&format!("node --data-dir data {flag} {address}"));
        run_expecting(&mut command, 1, &format!("{cause} {address}"));
    }
}

#[test]
fn two_nodes_run_with_the_default_api_address() {
    let workspace = Workspace::new(0);
    let [first, second] = ["first", "second"].map(|directory| {
        let arguments = format!("node --genesis genesis.toml --data-dir {directory} --listen 127.0.0.1:0");
        RunningNode::start(workspace.create_command(&arguments))
    });
    assert_ne!(first.api_address, second.api_address);
    // Another process may release the default address between the two starts.
    for node in [&first, &second] {
        let has_warned = node.read_log().contains("the default API address 127.0.0.1:7411 is in use");
        assert_eq!(has_warned, node.api_address.to_string() != "127.0.0.1:7411");
    }
    assert_eq!(second.get_status()["listen_address"], second.listen_address.to_string());
}

#[test]
fn locked_data_directory_is_refused() {
    let workspace = Workspace::new(10);
    let node = start_node_with_blocks(&workspace);
    run_expecting(&mut workspace.create_node_command("node --data-dir data"), 1, "locked");
    for arguments in ["verify", "import -"] {
        let arguments = format!("{arguments} --genesis genesis.toml --data-dir data");
        run_expecting(&mut workspace.create_command(&arguments), 1, "locked");
    }
    workspace.chain.assert_stream(&node.get_bytes("/v1/blocks?from=0"), 0..10);
}

#[test]
fn foreign_data_directory_is_refused_and_unchanged() {
    let workspace = Workspace::new(0);
    workspace.write_file("photos/cat.jpg", "pixels");
    run_expecting(
        &mut workspace.create_node_command("node --data-dir photos"),
        1,
        "not a Cistern data directory",
    );
    assert_eq!(workspace.get_path("photos").read_dir().unwrap().count(), 1);
    assert_eq!(workspace.read_file("photos/cat.jpg"), b"pixels");
}

#[test]
fn foreign_output_file_is_refused_and_unchanged() {
    let workspace = Workspace::new(0);
    let text = "These are notes, and not a block stream.\n".repeat(10);
    workspace.write_file("notes.txt", &text);
    let mut command =
        workspace.create_node_command("rebuild --data-dir data --output notes.txt --timeout-s 1");
    run_expecting(&mut command, 1, "notes.txt");
    assert_eq!(workspace.read_file("notes.txt"), text.as_bytes());
}

#[test]
fn unreachable_seed_is_named() {
    let workspace = Workspace::new(0);
    let (_socket, address) = reserve_closed_port();
    for timeout_s in [0, 2] {
        let arguments =
            format!("rebuild --data-dir data --peer {address} --output - --timeout-s {timeout_s}");
        let output = run_expecting(&mut workspace.create_node_command(&arguments), 3, &address.to_string());
        assert!(output.is_empty());
    }
    let node =
        RunningNode::start(workspace.create_node_command(&format!("node --data-dir data --peer {address}")));
    let status = node.wait_for_status(|status| status["last_seed_error"].is_string());
    let error = status["last_seed_error"].as_str().unwrap();
    assert!(error.contains(&address.to_string()) && error.contains("refused"), "{error}");
}

#[test]
fn unresolved_seed_is_in_the_status_also_while_another_seed_is_connected() {
    let workspace = Workspace::new(10);
    let seed = start_node_with_blocks(&workspace);
    // The resolver rejects an empty label without a query.
    let arguments = format!("node --data-dir new --peer seed..invalid:1 --peer {}", seed.listen_address);
    let node = RunningNode::start(workspace.create_node_command(&arguments));
    let status = node.wait_for_status(|status| status["connected_peer_count"] == 1);
    assert_eq!(status["unresolved_seeds"][0]["seed"], "seed..invalid:1");
    assert!(status["last_seed_error"].as_str().unwrap().contains("cannot resolve the seed seed..invalid:1"));
}

#[test]
fn repeated_warning_is_rate_limited() {
    let workspace = Workspace::new(10);
    let node = start_node_with_blocks(&workspace);
    for index in 1..=14 {
        workspace.write_genesis("other.toml", &TestChain::new(index, 0));
        let arguments =
            format!("node --data-dir {index} --genesis other.toml --peer {}", node.listen_address);
        let _peer = RunningNode::start(workspace.create_node_command(&arguments));
        node.wait_for_status(|status| {
            status["dropped_peers"].to_string().contains(&format!("test-{index} "))
        });
    }
    let line_count =
        wait_until(|| Some(node.read_log().matches("refused a peer").count()).filter(|count| *count >= 10));
    assert!(line_count < 14, "{line_count}");
}

#[test]
fn unreachable_api_is_named() {
    let (_socket, address) = reserve_closed_port();
    run_expecting(&mut create_command(&format!("status --api {address}")), 1, &address.to_string());
}
