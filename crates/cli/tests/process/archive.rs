//! `cistern node --archive`.

use std::fs::{self, File};
use std::net::TcpListener;

use cistern_ledger::CodingParameters;
use rustix::process::Signal;

use crate::support::*;

const BLOCK_COUNT: u64 = 520;
const FILES: &str = "first.blocks second.blocks";

/// Four epochs and a tail, in two files that overlap within the third epoch.
fn create_workspace() -> Workspace {
    let workspace = Workspace::new(BLOCK_COUNT);
    workspace.write_file("first.blocks", workspace.chain.encode_records(0..300));
    workspace.write_file("second.blocks", workspace.chain.encode_records(290..BLOCK_COUNT));
    workspace
}

fn start_archive(workspace: &Workspace, files: &str) -> RunningNode {
    RunningNode::start(workspace.create_node_command(&format!("node --data-dir archive --archive {files}")))
}

#[track_caller]
fn assert_rebuild(workspace: &Workspace, seed: &RunningNode) {
    let rebuild = format!("rebuild --data-dir new --output out --peer {}", seed.listen_address);
    run_expecting(&mut workspace.create_node_command(&rebuild), 0, "");
    workspace.chain.assert_stream(&workspace.read_file("out"), 0..BLOCK_COUNT);
}

fn count_read_bytes(node: &RunningNode) -> u64 {
    let counters = fs::read_to_string(format!("/proc/{}/io", node.get_process_id())).unwrap();
    counters.split_whitespace().nth(1).unwrap().parse().unwrap()
}

#[test]
fn archive_serves_history_and_restarts_without_reading_it_again() {
    let workspace = create_workspace();
    let mut archive = start_archive(&workspace, FILES);
    assert!(count_read_bytes(&archive) > 32 << 20);
    assert_eq!(archive.stop(Signal::KILL), None);

    workspace.write_file("node.toml", r#"archive = ["first.blocks", "second.blocks"]"#);
    let archive =
        RunningNode::start(workspace.create_node_command("node --data-dir archive --config node.toml"));
    assert!(count_read_bytes(&archive) < 4 << 20);
    workspace.chain.assert_stream(&archive.get_bytes("/v1/blocks/309"), 309..310);
    assert_rebuild(&workspace, &archive);
    let status = archive.get_status();
    assert!(status["stored_bytes"].as_u64().unwrap() < 4 << 20 && status["tail_alarm"].is_null(), "{status}");
    workspace.chain.assert_stream(&workspace.read_file("first.blocks"), 0..300);
}

#[test]
fn archive_continues_after_a_torn_file_and_takes_further_files() {
    let workspace = create_workspace();
    let records = workspace.read_file("second.blocks");
    workspace.write_file("torn.blocks", &records[..100_000]);
    run_expecting(
        &mut workspace.create_node_command("node --data-dir archive --archive first.blocks torn.blocks"),
        1,
        "(height 291) is invalid: the input is truncated",
    );
    // A read of the first epoch, which was verified before, would now fail.
    let (path, records) = (workspace.get_path("first.blocks"), workspace.read_file("first.blocks"));
    let modified_at = fs::metadata(&path).unwrap().modified().unwrap();
    workspace.write_file("first.blocks", [&[0; 1000], &records[1000..]].concat());
    File::open(&path).unwrap().set_modified(modified_at).unwrap();
    let archive = start_archive(&workspace, FILES);
    workspace.write_file("first.blocks", records);
    assert_rebuild(&workspace, &archive);
}

#[test]
fn changed_or_missing_file_is_reported_and_withheld_until_it_is_restored() {
    let workspace = create_workspace();
    let (mut archive, records) = (start_archive(&workspace, FILES), workspace.read_file("first.blocks"));
    let mut changed_records = records.clone();
    changed_records[1000] ^= 1;
    workspace.write_file("first.blocks", &changed_records);
    fs::rename(workspace.get_path("second.blocks"), workspace.get_path("moved")).unwrap();
    let joiner = format!("node --data-dir joiner --output out --peer {}", archive.listen_address);
    let joiner = RunningNode::start(workspace.create_node_command(&joiner));
    let wait_for_error = |cause: &str| {
        archive
            .wait_for_status(|status| status["local_error"].as_str().is_some_and(|text| text.contains(cause)))
    };
    wait_for_error("first.blocks no longer supplies height 0");
    workspace.write_file("first.blocks", records);
    wait_for_error("second.blocks no longer supplies height");
    fs::rename(workspace.get_path("moved"), workspace.get_path("second.blocks")).unwrap();
    let status = joiner.wait_for_status(|status| status["delivered_height"] == BLOCK_COUNT - 1);
    assert_eq!(status["banned_peer_count"], 0);
    workspace.chain.assert_stream(&workspace.read_file("out"), 0..BLOCK_COUNT);

    assert_eq!(archive.stop(Signal::TERM), Some(0));
    workspace.write_file("first.blocks", changed_records);
    let mut command = workspace.create_node_command(&format!("node --data-dir archive --archive {FILES}"));
    run_expecting(&mut command, 1, "first.blocks: the record at offset 0 (height 0) is invalid");
}

#[test]
fn invalid_archives_name_their_cause() {
    let workspace = create_workspace();
    workspace.write_file("foreign.blocks", TestChain::new(1, 20).encode_records(0..20));
    for (arguments, exit_code, cause) in [
        ("node --archive missing.blocks", 1, "cannot read missing.blocks"),
        ("node --archive .", 1, "must be a regular file"),
        ("node --archive second.blocks first.blocks", 1, "second.blocks: the record at offset 0"),
        ("node --archive foreign.blocks", 1, "foreign.blocks: the record at offset 0"),
        ("node --archive genesis.toml", 1, "genesis.toml: the record at offset 0"),
        ("node --archive first.blocks --memory-limit 64MiB", 2, "too low for --archive"),
        ("rebuild --archive first.blocks", 2, "applies only to `cistern node`"),
    ] {
        run_expecting(
            &mut workspace.create_node_command(&format!("{arguments} --data-dir data")),
            exit_code,
            cause,
        );
    }
}

#[test]
fn api_names_the_cause_while_an_archive_waits_for_the_headers_of_its_pin() {
    let workspace = Workspace::new(150);
    workspace.write_pinned_genesis(145);
    workspace.write_file("archive", workspace.chain.encode_records(0..140));
    let peer = RunningNode::start(workspace.create_node_command("node --data-dir peer"));
    let api_address = TcpListener::bind("127.77.0.1:0").unwrap().local_addr().unwrap();
    let arguments = format!(
        "node --genesis pinned.toml --data-dir data --listen 127.0.0.1:0 --api {api_address} --peer {} --archive archive",
        peer.listen_address
    );
    let process = Process::spawn(workspace.create_command(&arguments), None);
    wait_until(|| process.read_log().contains("waiting for the peers' headers").then_some(()));
    let status = format!("status --api {api_address} --timeout-s 40");
    run_expecting(&mut workspace.create_command(&status), 3, "waits for a seed that has the headers");
    for (name, value) in [("host", "other.example"), ("origin", "http://other.example")] {
        let request = ureq::get(format!("http://{api_address}/v1/status")).header(name, value);
        let result = request.config().proxy(None).build().call();
        assert!(matches!(result, Err(ureq::Error::StatusCode(403))), "{name}: {result:?}");
    }
    assert_eq!(peer.post_blocks(workspace.chain.encode_records(0..150)).0, 200);
    wait_until(|| process.read_log().contains("node started").then_some(()));
    run_expecting(&mut workspace.create_command(&format!("{status} --json")), 0, "");
}

/// A body spans seven symbols, and copied slices are hashed symbol by symbol.
#[test]
fn proof_of_copied_slices_reads_no_whole_body_for_a_symbol() {
    let coding = CodingParameters {
        epoch_bytes: 10 << 20,
        slice_count: 200,
        min_saved_slices: 3,
        ..Default::default()
    };
    let workspace = Workspace::from_chain(TestChain::with_coding(0, 170, coding));
    workspace.write_file("blocks", workspace.chain.encode_records(0..170));
    let key =
        String::from_utf8(run_expecting(&mut workspace.create_command("generate-key key"), 0, "")).unwrap();
    let keys = format!("\n[manifests]\nkeys = [{:?}]\n", key.trim());
    workspace.write_file("genesis.toml", [workspace.read_file("genesis.toml"), keys.into()].concat());
    let start_node =
        |flags: String| RunningNode::start(workspace.create_node_command(&format!("node {flags}")));
    let signer = start_archive(&workspace, "blocks --manifest-key key");
    let holders = [0, 1, 2].map(|slice| {
        let holder =
            start_node(format!("--data-dir {slice} --slice-id {slice} --peer {}", signer.listen_address));
        holder.wait_for_status(|status| status["copied_epoch_count"] == 1);
        holder
    });
    drop(signer);
    let peers = String::from_iter(holders.iter().map(|holder| format!(" --peer {}", holder.listen_address)));
    let archive = start_node(format!("--data-dir second --archive blocks --max-holders-per-subnet 9{peers}"));
    archive.wait_for_status(|status| status["saved_height"] == 159);
    let pass_count = count_read_bytes(&archive) / coding.epoch_bytes;
    assert!(pass_count < 6, "the node has read the epoch {pass_count} times");
}
