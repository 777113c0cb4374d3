//! The halt on a certified fork.

use std::io::Write;
use std::net::TcpStream;

use cistern_ledger::{Parsed, ValidatorState};
use rustix::process::Resource;

use crate::support::{RunningNode, TestChain, Workspace, run_expecting};

const STORE_ARGUMENTS: &str = "--genesis genesis.toml --data-dir data";
const CONFLICT_MESSAGE: &str = "conflicting certified headers";

/// Imports 20 blocks, and returns a chain of the same genesis that differs from them in its timestamps.
fn import_chain() -> (Workspace, TestChain) {
    let workspace = Workspace::new(20);
    import_records(&workspace, workspace.chain.encode_records(0..20), 0, "");
    (workspace, TestChain::new(0, 130))
}

#[track_caller]
fn run_command(workspace: &Workspace, command: &str, exit_code: i32, cause: &str) -> String {
    let mut command = workspace.create_command(&format!("{command} {STORE_ARGUMENTS}"));
    String::from_utf8(run_expecting(&mut command, exit_code, cause)).unwrap()
}

#[track_caller]
fn import_records(workspace: &Workspace, records: Vec<u8>, exit_code: i32, cause: &str) {
    workspace.write_file("input", records);
    run_command(workspace, "import input", exit_code, cause);
}

fn start_node(workspace: &Workspace, arguments: &str) -> RunningNode {
    RunningNode::start(workspace.create_node_command(&format!("node {arguments}")))
}

/// Does not read the response, since the node may exit before it sends one.
fn send_records(node: &RunningNode, records: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(node.api_address).unwrap();
    let length = records.len();
    write!(stream, "POST /v1/blocks HTTP/1.1\r\nHost: localhost\r\nContent-Length: {length}\r\n\r\n")
        .unwrap();
    stream.write_all(records).unwrap();
    stream
}

#[track_caller]
fn assert_halted_until_cleared(workspace: &Workspace) {
    let mut rebuild = workspace.create_node_command("rebuild --data-dir data --timeout-s 60");
    run_expecting(&mut rebuild, 2, "cistern clear-fork");
    run_expecting(&mut workspace.create_node_command("node --data-dir data"), 2, "cistern clear-fork");
    import_records(workspace, workspace.chain.encode_records(0..20), 2, "cistern clear-fork");
    run_command(workspace, "verify --drop-damaged", 2, "cistern clear-fork");

    let evidence = workspace.read_file("data/fork-evidence");
    let report = run_command(workspace, "clear-fork", 0, "");
    assert_eq!(workspace.read_file(report.split_whitespace().last().unwrap()), evidence);
    assert_eq!(run_command(workspace, "clear-fork", 0, ""), "data is not halted\n");
    assert_eq!(start_node(workspace, "--data-dir data").get_status()["header_height"], 19);
}

#[test]
fn posted_fork_halts_the_node_until_it_is_cleared() {
    for heights in [9..10, 0..20, 10..30, 20..30] {
        let (workspace, fork) = import_chain();
        let mut node = start_node(&workspace, "--data-dir data");
        run_command(&workspace, "clear-fork", 1, "locked");
        let _stream = send_records(&node, &fork.encode_records(heights));
        assert_eq!(node.wait_for_exit(), Some(1));
        assert!(node.read_log().contains(CONFLICT_MESSAGE));
        assert_halted_until_cleared(&workspace);
    }
}

#[test]
fn fork_from_a_peer_halts_the_node_with_verifiable_evidence() {
    let (workspace, fork) = import_chain();
    let peer = start_node(&workspace, "--data-dir peer");
    assert_eq!(peer.post_blocks(fork.encode_records(0..40)).0, 200);
    let arguments = format!("node --data-dir data --peer {}", peer.listen_address);
    run_expecting(&mut workspace.create_node_command(&arguments), 1, CONFLICT_MESSAGE);
    drop(peer);

    let ledger = &workspace.chain.get_genesis().ledger;
    let evidence = String::from_utf8(workspace.read_file("data/fork-evidence")).unwrap();
    for label in ["held", "received"] {
        let line = evidence.lines().rfind(|line| line.starts_with(label)).unwrap();
        let bytes = hex::decode(line.rsplit(' ').next().unwrap()).unwrap();
        let Ok(Parsed::Complete(prefix)) = ledger.parse_record_prefix(&bytes) else { panic!("{line}") };
        let certificate = prefix.certificate.unwrap();
        ledger.verify_certificate(&ValidatorState::default(), &prefix.header, &certificate).unwrap();
    }
    assert_halted_until_cleared(&workspace);
}

#[test]
fn imported_fork_halts_the_directory_only_if_it_is_certified() {
    let (workspace, fork) = import_chain();
    let mut damaged_records = workspace.chain.encode_records(0..20);
    damaged_records[10] ^= 1;
    for records in [fork.encode_records(1..9), TestChain::new(1, 20).encode_records(0..20), damaged_records] {
        import_records(&workspace, records, 1, "is invalid");
        run_command(&workspace, "verify", 0, "");
    }
    for heights in [0..15, 20..30] {
        let (workspace, fork) = import_chain();
        import_records(&workspace, fork.encode_records(heights), 1, CONFLICT_MESSAGE);
        assert_halted_until_cleared(&workspace);
    }
}

#[test]
fn halt_persists_when_no_byte_can_be_written() {
    let (workspace, fork) = import_chain();
    let node_command = workspace.create_node_command("node --data-dir data");
    let mut command = std::process::Command::new("sh");
    command.args(["-c", "trap '' XFSZ; exec \"$@\"", "sh"]).current_dir(workspace.get_path(""));
    command.arg(node_command.get_program()).args(node_command.get_args()).env_remove("RUST_LOG");
    let mut node = RunningNode::start(command);
    node.set_soft_limit(Resource::Fsize, Some(0));
    workspace.write_file("input", fork.encode_records(0..40));
    run_expecting(
        &mut workspace.create_command("import input --genesis genesis.toml --data-dir peer"),
        0,
        "",
    );
    let _peer = start_node(&workspace, &format!("--data-dir peer --peer {}", node.listen_address));
    assert_eq!(node.wait_for_exit(), Some(2));
    assert_halted_until_cleared(&workspace);
}

/// Starts a node that holds the first `block_count` blocks of `chain`.
fn start_branch(workspace: &Workspace, chain: &TestChain, block_count: u64) -> RunningNode {
    let node = start_node(workspace, &format!("--data-dir branch-{block_count}"));
    assert_eq!(node.post_blocks(chain.encode_records(0..block_count)).0, 200);
    node
}

#[test]
fn both_branches_halt_whichever_is_longer() {
    for block_count in [10, 20, 130] {
        let (workspace, fork) = import_chain();
        let listener = start_branch(&workspace, &fork, block_count);
        let dialer = start_node(&workspace, &format!("--data-dir data --peer {}", listener.listen_address));
        for mut node in [listener, dialer] {
            assert_eq!(node.wait_for_exit(), Some(1));
            assert!(node.read_log().contains(CONFLICT_MESSAGE));
        }
    }
}

#[test]
fn newcomer_that_sees_both_branches_fails() {
    for arguments in ["", "--until-height 9"] {
        let (workspace, fork) = (Workspace::new(20), TestChain::new(0, 40));
        let seeds = [start_branch(&workspace, &fork, 40), start_branch(&workspace, &workspace.chain, 20)];
        let [first, second] = seeds.each_ref().map(|seed| seed.listen_address);
        let arguments = format!("rebuild --data-dir data --peer {first} --peer {second} {arguments}");
        run_expecting(&mut workspace.create_node_command(&arguments), 1, CONFLICT_MESSAGE);
    }
}

/// Posts the chain of `workspace` to a node, and adds its block at height 15 to the genesis file.
fn pin_block(workspace: &Workspace) -> RunningNode {
    let node = start_branch(workspace, &workspace.chain, 20);
    let record = workspace.chain.encode_records(15..16);
    let Ok(Parsed::Complete(prefix)) = workspace.chain.get_genesis().ledger.parse_record_prefix(&record)
    else {
        panic!("the record is incomplete");
    };
    let genesis = workspace.read_file("genesis.toml");
    workspace.write_file(
        "genesis.toml",
        [format!("pin = \"15:{}\"\n", prefix.header.id).as_bytes(), &genesis].concat(),
    );
    workspace.write_file("unpinned.toml", genesis);
    node
}

#[test]
fn newcomer_with_a_pin_outputs_only_its_branch() {
    let workspace = Workspace::new(20);
    let (fork_seed, seed) = (start_branch(&workspace, &TestChain::new(0, 40), 40), pin_block(&workspace));
    let (first, second) = (fork_seed.listen_address, seed.listen_address);
    let arguments = format!("rebuild --data-dir data --output blocks --peer {first}");
    run_expecting(&mut workspace.create_node_command(&format!("{arguments} --timeout-s 2")), 3, "");
    assert_eq!(workspace.read_file("blocks"), b"");
    // The seeds would halt if they learned of each other.
    drop(fork_seed);
    run_expecting(&mut workspace.create_node_command(&format!("{arguments} --peer {second}")), 0, "");
    assert!(workspace.read_file("blocks") == workspace.chain.encode_records(0..20));
}

#[test]
fn proof_verifies_under_a_pin_only_if_it_links_to_it() {
    let workspace = Workspace::new(20);
    let fork_node = start_branch(&workspace, &TestChain::new(0, 40), 40);
    drop(pin_block(&workspace));
    let node = start_branch(&workspace, &workspace.chain, 20);
    for height in [9, 19] {
        for (node, exit_code, cause) in [(&node, 0, ""), (&fork_node, 1, "to the pinned block 15:")] {
            let arguments = format!("get --proof --api {} {height}", node.api_address);
            workspace.write_file("proof", run_expecting(&mut workspace.create_command(&arguments), 0, ""));
            run_expecting(&mut workspace.create_command("verify-proof --genesis unpinned.toml proof"), 0, "");
            run_expecting(
                &mut workspace.create_command("verify-proof --genesis genesis.toml proof"),
                exit_code,
                cause,
            );
        }
    }
}
