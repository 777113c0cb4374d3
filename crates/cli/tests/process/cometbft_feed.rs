//! `cistern cometbft feed` beside pins, limits and an unreliable source.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, Mutex};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::cometbft::{MockChain, create_feed_command, start_chain, start_node, start_server};
use crate::support::{Process, Workspace, run_expecting, wait_until};

type Targets = Arc<Mutex<Vec<String>>>;

/// Serves `chain`, and records the targets. `edit` gets those so far, and may replace the result by another response.
fn start_proxy(
    chain: &Arc<Mutex<MockChain>>,
    edit: impl Fn(&[String]) -> Option<Value> + Send + 'static,
) -> (Targets, SocketAddr) {
    let (chain, targets) = (chain.clone(), Targets::default());
    let recorded_targets = targets.clone();
    let address = start_server(move |target| {
        let mut targets = recorded_targets.lock().unwrap();
        targets.push(target.to_owned());
        edit(&targets).or_else(|| Some(json!({ "result": chain.lock().unwrap().get_result(target).ok()? })))
    });
    (targets, address)
}

fn list_fetched_heights(targets: &Targets) -> Vec<u64> {
    let targets = targets.lock().unwrap();
    Vec::from_iter(targets.iter().filter_map(|target| target.strip_prefix("/block?height=")?.parse().ok()))
}

fn write_genesis(workspace: &Workspace, source: SocketAddr, flags: &str) {
    let mut command = workspace.create_command(&format!("cometbft genesis --rpc {source} {flags}"));
    workspace.write_file("comet.toml", run_expecting(&mut command, 0, ""));
}

#[test]
fn feed_exits_only_once_its_height_is_stored_below_at_and_above_a_pin() {
    let workspace = Workspace::new(0);
    let (_chain, source) = start_chain(&workspace, 5012);
    write_genesis(&workspace, source, "--pin-height 5008");
    for height in [5004, 5008, 5010] {
        let node = start_node(&workspace, &format!("--data-dir data{height}"));
        run_expecting(&mut create_feed_command(&workspace, source, &node, height), 0, "");
        assert!(node.get_status()["held_height"].as_u64() >= Some(height));
        workspace.write_file("proof", node.get_bytes(&format!("/v1/blocks/{height}/proof")));
        run_expecting(&mut workspace.create_command("verify-proof --genesis comet.toml proof"), 0, "");
    }
}

#[test]
fn feed_continues_at_the_tip_of_a_node_behind_its_pin() {
    let workspace = Workspace::new(0);
    let (chain, source) = start_chain(&workspace, 5016);
    let mut node = start_node(&workspace, "--data-dir data");
    run_expecting(&mut create_feed_command(&workspace, source, &node, 5010), 0, "");
    node.stop(Signal::TERM);
    write_genesis(&workspace, source, "--pin-height 5014");
    let (node, (targets, proxy)) = (start_node(&workspace, "--data-dir data"), start_proxy(&chain, |_| None));
    run_expecting(&mut create_feed_command(&workspace, proxy, &node, 5016), 0, "");
    assert_eq!(list_fetched_heights(&targets).into_iter().min(), Some(5011));
    node.wait_for_status(|status| status["held_height"] == 5016);
}

#[test]
fn export_and_feed_repeat_only_the_requests_that_failed() {
    let workspace = Workspace::new(0);
    let (chain, _) = start_chain(&workspace, 5020);
    let (targets, proxy) = start_proxy(&chain, |targets| {
        (targets.len() % 10 == 0).then(|| json!({ "error": { "data": "busy" } }))
    });
    let node = start_node(&workspace, "--data-dir data");
    run_expecting(&mut create_feed_command(&workspace, proxy, &node, 5020), 0, "busy");
    assert!(list_fetched_heights(&targets).len() <= 21 + targets.lock().unwrap().len() / 10);
    targets.lock().unwrap().clear();
    run_expecting(&mut workspace.create_command(&format!("cometbft export --rpc {proxy}")), 0, "busy");
    assert!(list_fetched_heights(&targets).len() <= 21 + targets.lock().unwrap().len() / 10);
}

#[test]
fn genesis_repeats_the_requests_that_failed() {
    let workspace = Workspace::new(0);
    let (chain, _) = start_chain(&workspace, 5020);
    let expected = workspace.read_file("comet.toml");
    let (_, proxy) = start_proxy(&chain, |targets| {
        (targets.len() % 10 == 0).then(|| json!({ "error": { "data": "busy" } }))
    });
    write_genesis(&workspace, proxy, "");
    assert_eq!(workspace.read_file("comet.toml"), expected);
}

#[test]
fn feed_splits_a_batch_that_exceeds_the_request_limit() {
    let workspace = Workspace::new(0);
    let (_chain, source) = start_chain(&workspace, 5030);
    write_genesis(&workspace, source, "--max-block-bytes 100KB");
    let node = start_node(&workspace, "--data-dir data --api-request-limit 300KB");
    run_expecting(&mut create_feed_command(&workspace, source, &node, 5030), 0, "");
    node.wait_for_status(|status| status["held_height"] == 5030);
}

#[test]
fn feed_requests_no_old_block_after_a_stale_status() {
    let workspace = Workspace::new(0);
    let (chain, source) = start_chain(&workspace, 5010);
    let node = start_node(&workspace, "--data-dir data");
    run_expecting(&mut create_feed_command(&workspace, source, &node, 5010), 0, "");
    chain.lock().unwrap().builder.prune_blocks(5008);
    let (targets, proxy) = start_proxy(&chain, |targets| {
        (targets.len() == 1).then(|| json!({ "result": { "sync_info": { "latest_block_height": "5002" } } }))
    });
    let mut feed = Process::spawn(create_feed_command(&workspace, proxy, &node, 5011), None);
    wait_until(|| (targets.lock().unwrap().len() > 1).then_some(()));
    chain.lock().unwrap().extend_chain(5011);
    assert_eq!(feed.wait_for_exit(), Some(0));
    assert!(list_fetched_heights(&targets).into_iter().min() >= Some(5010));
}

/// A mock of the node's API, since a node prunes only within a network. It has lost height 5002, and pruned the rest.
#[test]
fn feed_returns_to_the_tip_after_a_repair() {
    let workspace = Workspace::new(0);
    let (chain, source) = start_chain(&workspace, 5020);
    let node = start_node(&workspace, "--data-dir data");
    run_expecting(&mut create_feed_command(&workspace, source, &node, 5020), 0, "");
    let (status, listener) = (node.get_status(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = listener.local_addr().unwrap();
    // The 413, which is not JSON like that of a proxy, ends the batch of the repair after 9 blocks.
    let mut replies = [(200, 5002), (413, 0), (200, 5011), (200, 5021)].into_iter();
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let mut reader = BufReader::new(&socket);
            let lines = Vec::from_iter(
                reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()),
            );
            let length = lines.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            reader.take(length.unwrap_or(0)).read_to_end(&mut Vec::new()).unwrap();
            let (code, body) = match lines[0].split(' ').nth(1).unwrap() {
                "/v1/status" => (200, status.clone()),
                "/v1/blocks" => match replies.next().unwrap_or((400, 0)) {
                    (413, _) => (413, json!("too large")),
                    (code, height) => (code, json!({ "next_height": height })),
                },
                _ => (404, json!({})),
            };
            write!(&socket, "HTTP/1.1 {code} OK\r\nConnection: close\r\n\r\n{body}").unwrap();
        }
    });
    let (targets, proxy) = start_proxy(&chain, |_| None);
    let arguments = format!("cometbft feed --rpc {proxy} --api {address} --until-height 5020");
    run_expecting(&mut workspace.create_command(&arguments), 0, "");
    let heights = list_fetched_heights(&targets);
    assert_eq!((heights.len(), heights.last()), (1 + 19 + 9 + 1, Some(&5020)));
}

#[test]
fn feed_does_not_confirm_a_height_that_the_source_prunes_meanwhile() {
    let workspace = Workspace::new(0);
    let (chain, source) = start_chain(&workspace, 5020);
    let mut node = start_node(&workspace, "--data-dir data");
    run_expecting(&mut create_feed_command(&workspace, source, &node, 5020), 0, "");
    node.stop(Signal::TERM);
    std::fs::remove_dir_all(workspace.get_path("data/raw")).unwrap();
    let node = start_node(&workspace, "--data-dir data");
    let (_, proxy) = start_proxy(&chain, |targets| match targets.last().unwrap().as_str() {
        "/status" if targets.len() == 1 => {
            Some(json!({ "result": { "sync_info": { "latest_block_height": "5004" } } }))
        }
        "/block?height=5005" | "/block?height=5010" => {
            Some(json!({ "error": { "data": "height 5005 is not available, lowest height is 5015" } }))
        }
        _ => None,
    });
    run_expecting(&mut create_feed_command(&workspace, proxy, &node, 5010), 1, "the source has pruned");
}

#[test]
#[should_panic(expected = "known issue: pinned_feed_needs_pruned_checkpoint")]
fn feed_continues_behind_a_pin_if_the_source_has_pruned_the_last_checkpoint() {
    let workspace = Workspace::new(0);
    let (chain, source) = start_chain(&workspace, 5016);
    let mut node = start_node(&workspace, "--data-dir data");
    run_expecting(&mut create_feed_command(&workspace, source, &node, 5010), 0, "");
    node.stop(Signal::TERM);
    write_genesis(&workspace, source, "--pin-height 5014");
    chain.lock().unwrap().builder.prune_blocks(5008);
    let node = start_node(&workspace, "--data-dir data");
    let mut feed = Process::spawn(create_feed_command(&workspace, source, &node, 5016), None);
    let exit_code = feed.wait_for_exit();
    assert!(
        !feed.read_log().contains("has pruned height 5001"),
        "known issue: pinned_feed_needs_pruned_checkpoint"
    );
    assert_eq!(exit_code, Some(0));
}
