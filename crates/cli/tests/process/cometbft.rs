//! `cistern cometbft` and `--cometbft-rpc`, with a mock of a CometBFT node.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::UNIX_EPOCH;

use base64::prelude::*;
use cistern_cometbft::{ChainBuilder, Converter, Source, SourceError, encode_block};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Process, RunningNode, Workspace, run_expecting, wait_until};

const FIRST_HEIGHT: u64 = 5000;

/// Answers each request with what `respond` returns for its target, or closes the connection for `None`.
pub(crate) fn start_server(respond: impl Fn(&str) -> Option<Value> + Send + 'static) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let lines = Vec::from_iter(
                BufReader::new(&socket).lines().map_while(Result::ok).take_while(|line| !line.is_empty()),
            );
            if let Some(body) = lines.first().and_then(|line| respond(line.split(' ').nth(1)?)) {
                _ = socket
                    .write_all(format!("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{body}").as_bytes());
            }
        }
    });
    address
}

pub(crate) struct MockChain {
    pub(crate) builder: ChainBuilder,
    is_running: bool,
}

impl MockChain {
    /// Appends blocks up to `last_height`. Every second one changes the power of one of 120 validators.
    pub(crate) fn extend_chain(&mut self, last_height: u64) {
        for height in self.builder.get_next_height()..=last_height {
            let mut powers = [1000; 120];
            powers[height as usize / 2 % 120] += height / 2;
            self.builder.append_block(
                height * 1000,
                vec![vec![height as u8; height as usize % 3 * 40_000]],
                Some(&powers),
            );
        }
    }

    pub(crate) fn get_result(&self, target: &str) -> Result<Value, SourceError> {
        let get_number = |name: &str| {
            target.split(['?', '&']).find_map(|entry| entry.strip_prefix(name)?.parse::<u64>().ok())
        };
        let height = get_number("height=").unwrap_or(0);
        Ok(match target.split('?').next().unwrap() {
            "/genesis" => {
                json!({ "genesis": { "initial_height": "5000", "consensus_params": { "block": { "max_bytes": "2000000" } } } })
            }
            "/consensus_params" => {
                json!({ "consensus_params": { "block": { "max_bytes": if height == 5015 { "30000000" } else { "2000000" } } } })
            }
            "/status" => {
                json!({ "sync_info": { "latest_block_height": (self.builder.get_next_height() - 1).to_string() } })
            }
            "/block" => {
                let (block_id, block) = self.builder.fetch_block(height)?;
                json!({ "block_id": block_id, "block": encode_block(block).unwrap() })
            }
            "/commit" => {
                let (header, commit) = self.builder.fetch_commit(height)?;
                json!({ "signed_header": { "header": header, "commit": commit } })
            }
            _ => {
                let set = self.builder.fetch_validators(height)?;
                let page = set
                    .get_validators()
                    .chunks(100)
                    .nth(get_number("page=").unwrap_or(1) as usize - 1)
                    .unwrap();
                let validators = Vec::from_iter(page.iter().map(|validator| {
                    let key = json!({ "type": "tendermint/PubKeyEd25519", "value": BASE64_STANDARD.encode(validator.public_key) });
                    json!({ "pub_key": key, "voting_power": validator.power.to_string(), "proposer_priority": "0" })
                }));
                json!({ "validators": validators, "total": set.get_validators().len().to_string() })
            }
        })
    }
}

/// Serves a chain up to `last_height`, and writes its genesis file as `comet.toml`.
pub(crate) fn start_chain(workspace: &Workspace, last_height: u64) -> (Arc<Mutex<MockChain>>, SocketAddr) {
    let chain = Arc::new(Mutex::new(MockChain {
        builder: ChainBuilder::new(FIRST_HEIGHT, &[1000; 120]),
        is_running: true,
    }));
    chain.lock().unwrap().extend_chain(last_height);
    let served_chain = chain.clone();
    let address = start_server(move |target| {
        let chain = served_chain.lock().unwrap();
        chain.is_running.then(|| match chain.get_result(target) {
            Ok(result) => json!({ "result": result }),
            Err(SourceError::Pruned { height, lowest_height }) => {
                json!({ "error": { "data": format!("height {height} is not available, lowest height is {lowest_height}") } })
            }
            Err(error) => json!({ "error": { "data": error.to_string() } }),
        })
    });
    write_genesis(workspace, address);
    (chain, address)
}

fn write_genesis(workspace: &Workspace, source: SocketAddr) {
    let text = run_expecting(
        &mut workspace.create_command(&format!("cometbft genesis --rpc http://{source}")),
        0,
        "",
    );
    workspace.write_file("comet.toml", text);
}

pub(crate) fn start_node(workspace: &Workspace, flags: &str) -> RunningNode {
    RunningNode::start(
        workspace
            .create_node_command(&format!("node --genesis comet.toml --cometbft-rpc 127.0.0.1:0 {flags}")),
    )
}

pub(crate) fn create_feed_command(
    workspace: &Workspace,
    source: SocketAddr,
    node: &RunningNode,
    last_height: u64,
) -> Command {
    workspace.create_command(&format!(
        "cometbft feed --rpc {source} --api {} --until-height {last_height}",
        node.api_address
    ))
}

pub(crate) fn find_rpc_address(node: &RunningNode) -> String {
    wait_until(|| Some(node.read_log().split_once("cometbft_rpc=")?.1.split_once('\n')?.0.to_owned()))
}

/// Sends `target` to the RPC of `node`, with `body` as a POST.
pub(crate) fn call_rpc(node: &RunningNode, target: &str, body: Option<Value>) -> Value {
    let address = find_rpc_address(node);
    let agent =
        ureq::Agent::from(ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build());
    let url = format!("http://{address}{target}");
    let response = body.map_or_else(|| agent.get(&url).call(), |body| agent.post(&url).send_json(body));
    response.unwrap().body_mut().with_config().limit(u64::MAX).read_json().unwrap()
}

/// Feeds one node, and returns a second one that has its blocks.
fn replicate_chain(workspace: &Workspace, source: SocketAddr, last_height: u64) -> [RunningNode; 2] {
    let first = start_node(workspace, "--data-dir first");
    run_expecting(&mut create_feed_command(workspace, source, &first, last_height), 0, "");
    let second = start_node(workspace, &format!("--data-dir second --peer {}", first.listen_address));
    second.wait_for_status(|status| status["held_height"] == last_height);
    [first, second]
}

#[test]
fn second_node_returns_the_fed_chain_under_its_own_heights() {
    let workspace = Workspace::new(0);
    let (chain, source) = start_chain(&workspace, 5020);
    let [first, second] = replicate_chain(&workspace, source, 5020);
    let get_expected = |target: &str| chain.lock().unwrap().get_result(target).unwrap();
    for height in [5000, 5001, 5019, 5020] {
        let target = format!("/block?height={height}");
        let (block, commit) =
            (get_expected(&target), &call_rpc(&second, &format!("/commit?height={height}"), None)["result"]);
        assert!(call_rpc(&second, &target, None)["result"] == block);
        assert_eq!(commit["canonical"], height < 5020);
        assert_eq!(commit["signed_header"]["header"], block["block"]["header"]);
        let expected = chain.lock().unwrap().builder.fetch_commit(height).unwrap().1;
        assert_eq!(
            serde_json::from_value::<cistern_cometbft::proto::Commit>(
                commit["signed_header"]["commit"].clone()
            )
            .unwrap(),
            expected
        );
        let target = format!("/validators?height={height}&page=2&per_page=500");
        let get_last_key =
            |result: &Value| (result["total"].clone(), result["validators"][19]["pub_key"].clone());
        assert_eq!(
            get_last_key(&call_rpc(&second, &target, None)["result"]),
            get_last_key(&get_expected(&target))
        );
    }
    let calls = json!([
        { "id": 1, "method": "header", "params": { "height": "5003" } },
        { "id": "b", "method": "status", "params": null },
        { "id": 3, "method": "block", "params": ["4999"] },
        { "id": 4, "method": "commit", "params": { "height": 5021 } },
        { "id": 5, "method": "broadcast_tx_sync" },
    ]);
    let responses = call_rpc(&second, "/", Some(calls));
    assert_eq!(responses[0]["result"]["header"]["height"], "5003");
    assert_eq!(
        (&responses[1]["id"], &responses[1]["result"]["sync_info"]["latest_block_height"]),
        (&json!("b"), &json!("5020"))
    );
    assert_eq!(responses[2]["error"]["data"], "height 4999 is not available, lowest height is 5000");
    assert_eq!(
        responses[3]["error"]["data"],
        "height 5021 must be less than or equal to the current blockchain height 5020"
    );
    assert_eq!(responses[4]["error"]["code"], -32601);

    assert!(!second.read_log().contains("more than the cap"));
    let status = second.get_status();
    assert_eq!(
        (&status["first_height"], status["validators"].as_array().unwrap().len()),
        (&json!(5000), 120)
    );
    assert!(status["not_ready_reason"].as_str().unwrap().contains("delivered block 5020 is"), "{status}");
    assert!(String::from_utf8(second.get_bytes("/metrics")).unwrap().contains("cistern_header_height 5020"));
    assert_eq!(second.get_json("/v1/headers/5007").1["height"], 5007);
    assert_eq!(second.get_json("/v1/blocks/4999").0, 404);
    assert_eq!(second.get_json("/v1/blocks/5021").1["next_height"], 5021);
    workspace.write_file("proof", second.get_bytes("/v1/blocks/5007/proof"));
    let report = run_expecting(
        &mut workspace.create_command("verify-proof --genesis comet.toml --height 5007 proof"),
        0,
        "",
    );
    assert!(report.starts_with(b"valid: height 5007,"));
    // This header changes a set that earlier ones have changed.
    workspace.write_file("proof", second.get_bytes("/v1/blocks/5008/proof"));
    run_expecting(
        &mut workspace.create_command("verify-proof --genesis comet.toml --height 5008 proof"),
        0,
        "",
    );

    let stream = run_expecting(
        &mut workspace.create_command(&format!("cometbft export --rpc {source} --from-height 5005")),
        0,
        "",
    );
    assert!(second.get_bytes("/v1/blocks?from=5005") == stream);
    let flags = format!("--from-height 5005 --until-height 5020 --output - --peer {}", first.listen_address);
    let mut rebuild =
        workspace.create_node_command(&format!("rebuild --genesis comet.toml --data-dir third {flags}"));
    assert!(run_expecting(&mut rebuild, 0, "rebuilt through height 5020") == stream);
}

#[test]
fn feed_survives_restarts_of_both_sides_and_names_a_pruned_source() {
    let workspace = Workspace::new(0);
    let (chain, source) = start_chain(&workspace, 5010);
    // No other test uses this address, so its port stays free during the restart.
    let mut node =
        RunningNode::start(workspace.create_command(
            "node --genesis comet.toml --data-dir data --listen 127.0.0.1:0 --api 127.39.0.1:0",
        ));
    let mut feed = Process::spawn(create_feed_command(&workspace, source, &node, 5030), None);
    node.wait_for_status(|status| status["held_height"] == 5010);

    chain.lock().unwrap().is_running = false;
    wait_until(|| feed.read_log().contains("/status: ").then_some(()));
    node.stop(Signal::KILL);
    let mut mock = chain.lock().unwrap();
    mock.extend_chain(5020);
    mock.builder.prune_blocks(5010);
    mock.is_running = true;
    drop(mock);
    wait_until(|| feed.read_log().contains("no response from a node's API").then_some(()));
    let flags = format!("--data-dir data --listen 127.0.0.1:0 --api {}", node.api_address);
    let node = RunningNode::start(workspace.create_command(&format!("node --genesis comet.toml {flags}")));
    node.wait_for_status(|status| status["held_height"] == 5020);
    chain.lock().unwrap().extend_chain(5035);
    assert_eq!(feed.wait_for_exit(), Some(0));
    assert_eq!(node.get_status()["held_height"], 5030);

    let empty_node = start_node(&workspace, "--data-dir empty");
    let cause = "the source has pruned height 5000; its lowest height is 5010";
    run_expecting(&mut create_feed_command(&workspace, source, &empty_node, 5030), 1, cause);
}

#[test]
fn another_block_format_and_another_ledger_are_refused() {
    let workspace = Workspace::new(0);
    let (chain, _) = start_chain(&workspace, 5003);
    let source = start_server(move |target| {
        let mut result = chain.lock().unwrap().get_result(target).unwrap();
        result.pointer_mut("/block/data/txs").into_iter().for_each(|txs| *txs = json!([]));
        Some(json!({ "result": result }))
    });
    let mut export = workspace.create_command(&format!("cometbft export --rpc {source}"));
    assert!(
        run_expecting(&mut export, 1, "block 5000 does not encode to its own hash and part-set root")
            .is_empty()
    );
    let mut node = workspace
        .create_node_command("node --genesis genesis.toml --data-dir data --cometbft-rpc 127.0.0.1:0");
    run_expecting(&mut node, 2, "--cometbft-rpc needs a genesis file with ledger = \"cometbft\"");
}

/// Returns the records from `start_height` on.
fn encode_records(builder: &ChainBuilder, start_height: u64) -> Vec<u8> {
    let (mut converter, mut records) =
        (Converter::start(builder, FIRST_HEIGHT, start_height).unwrap(), Vec::new());
    converter.write_records(builder, builder.get_next_height(), (usize::MAX, false), &mut records).unwrap();
    records
}

fn import_chain(workspace: &Workspace, builder: &ChainBuilder, exit_code: i32) {
    workspace.write_file("blocks", encode_records(builder, FIRST_HEIGHT));
    run_expecting(
        &mut workspace.create_command("import --genesis comet.toml --data-dir data blocks"),
        exit_code,
        "",
    );
}

#[test]
fn output_is_repaired_after_a_flipped_bit_in_a_transition() {
    const NEW_POWER: u64 = 1_234_567;
    let (workspace, mut builder) = (Workspace::new(0), ChainBuilder::new(FIRST_HEIGHT, &[1_200_000; 4]));
    workspace.write_file("comet.toml", builder.get_genesis_file().to_toml());
    for index in 0..6 {
        let powers = [NEW_POWER, 1_200_000, 1_200_000, 1_200_000];
        builder.append_block(index * 5000, vec![vec![7; 10]], (index == 3).then_some(&powers));
    }
    import_chain(&workspace, &builder, 0);
    let arguments = format!(
        "rebuild --genesis comet.toml --data-dir data --output out --until-height {}",
        FIRST_HEIGHT + 5
    );
    run_expecting(&mut workspace.create_node_command(&arguments), 0, "");
    let expected = workspace.read_file("out");
    let mut content = expected.clone();
    content[expected.windows(8).position(|window| window == NEW_POWER.to_le_bytes()).unwrap()] ^= 1;
    workspace.write_file("out", content);
    run_expecting(&mut workspace.create_node_command(&arguments), 0, "");
    assert!(workspace.read_file("out") == expected);
}

/// `cometbft genesis` selects `symbol_count` from the estimate.
#[test]
fn stored_headers_of_150_changing_validators_are_within_their_estimate() {
    let mut powers = Vec::from_iter((1..=150).map(|rank| 1_000_000_000 / rank));
    let (workspace, mut builder) = (Workspace::new(0), ChainBuilder::new(FIRST_HEIGHT, &powers));
    let mut pack_lengths = Vec::new();
    workspace.write_file("comet.toml", builder.get_genesis_file().to_toml());
    for index in 0..=256 {
        powers[index / 2] += 1000;
        builder.append_block(
            index as u64 * 5123,
            vec![vec![0; 30_000 + index]],
            (index % 2 == 0).then_some(&powers),
        );
        if index % 256 == 0 {
            import_chain(&workspace, &builder, 0);
            pack_lengths.push(
                workspace
                    .get_path("data/headers")
                    .read_dir()
                    .unwrap()
                    .flatten()
                    .filter(|entry| entry.path().extension().is_some_and(|extension| extension == "pack"))
                    .map(|entry| entry.metadata().unwrap().len())
                    .sum::<u64>(),
            );
        }
    }
    let genesis = builder.get_genesis_file().build_genesis().unwrap();
    let (header_bytes, estimate) =
        ((pack_lengths[1] - pack_lengths[0]) / 256, genesis.ledger.estimate_stored_header_bytes());
    assert!((estimate * 9 / 10..=estimate).contains(&header_bytes), "{header_bytes} bytes a block");
}

#[test]
fn genesis_has_the_fewest_symbols_that_fit_the_cap() {
    let workspace = Workspace::new(0);
    let (_chain, source) = start_chain(&workspace, 5020);
    assert!(String::from_utf8(workspace.read_file("comet.toml")).unwrap().contains("symbol_count = 1792"));
    for (size, symbol_count, warning) in
        [("2MB", 1024, ""), ("50KB", 1792, ""), ("10KB", 1024, "over the 1.5% storage cap")]
    {
        let mut command =
            workspace.create_command(&format!("cometbft genesis --rpc {source} --mean-block-bytes {size}"));
        let text = String::from_utf8(run_expecting(&mut command, 0, warning)).unwrap();
        assert!(
            text.contains(&format!("symbol_count = {symbol_count}\nslice_count = {symbol_count}\n")),
            "{size}: {text}"
        );
    }
}

#[test]
fn genesis_covers_the_limits_and_the_validators_of_all_history() {
    let workspace = Workspace::new(0);
    let (chain, source) = start_chain(&workspace, 5020);
    let mut builder = ChainBuilder::new(FIRST_HEIGHT, &[10; 4]);
    for index in 0..20 {
        builder.append_block(index * 1000, Vec::new(), (index == 1).then_some(&[10; 160]));
    }
    chain.lock().unwrap().builder = builder;
    let arguments = format!("cometbft genesis --rpc {source} --first-height 5000 --mean-block-bytes 50KB");
    let text = String::from_utf8(run_expecting(&mut workspace.create_command(&arguments), 0, "")).unwrap();
    for line in ["max_block_bytes = 30000000", "max_validator_count = 320", "symbol_count = 1792"] {
        assert!(text.contains(line), "{text}");
    }
}

#[test]
fn genesis_ignores_a_halt_of_the_chain() {
    let workspace = Workspace::new(0);
    let (chain, source) = start_chain(&workspace, 5010);
    chain.lock().unwrap().builder.append_block(6_000_000, Vec::new(), None);
    write_genesis(&workspace, source);
    assert!(
        String::from_utf8(workspace.read_file("comet.toml")).unwrap().contains("block_interval_ms = 1000\n")
    );
}

#[test]
fn rpc_does_not_take_lost_headers_for_the_end_of_the_chain() {
    let workspace = Workspace::new(0);
    let (_chain, source) = start_chain(&workspace, 5010);
    let mut node = start_node(&workspace, "--data-dir data");
    run_expecting(&mut create_feed_command(&workspace, source, &node, 5010), 0, "");
    node.stop(Signal::TERM);
    std::fs::remove_file(workspace.get_path("data/headers/tip")).unwrap();
    let node = start_node(&workspace, "--data-dir data");
    for target in ["/block?height=5008", "/header", "/commit", "/validators"] {
        let response = call_rpc(&node, target, None);
        assert!(response["error"]["data"].to_string().contains("are unavailable"), "{target}: {response}");
    }
}

#[test]
fn fork_evidence_has_the_heights_of_the_chain_and_outlives_the_superblock() {
    let (workspace, mut held) = (Workspace::new(0), ChainBuilder::new(FIRST_HEIGHT, &[60, 30, 10]));
    held.append_block(1000, Vec::new(), None);
    let mut branch = held.clone();
    branch.append_block(2000, vec![vec![1]], None);
    held.append_block(2000, Vec::new(), None);
    workspace.write_file("comet.toml", held.get_genesis_file().to_toml());
    import_chain(&workspace, &held, 0);
    held.append_block(3000, Vec::new(), None);
    import_chain(&workspace, &held, 0);
    import_chain(&workspace, &branch, 1);
    let evidence = String::from_utf8(workspace.read_file("data/fork-evidence")).unwrap();
    for text in ["at chain height #5001: held", "\nheld 5001 ", "\nreceived 5001 "] {
        assert!(evidence.contains(text), "{evidence}");
    }
    for name in ["superblock", "superblock.1", "superblock.2"] {
        std::fs::remove_file(workspace.get_path("data").join(name)).unwrap();
    }
    let mut command = workspace.create_command("clear-fork --genesis comet.toml --data-dir data");
    assert!(run_expecting(&mut command, 0, "").starts_with(b"pinned block 5001:"));
}

/// The fork is from 1970, and a later handover has reordered the validators.
#[test]
fn old_fork_halts_a_node_only_if_its_signers_still_have_a_quorum() {
    for (later_powers, is_halted) in [([10, 30, 60, 20], true), ([10, 30, 60, 50], false)] {
        let mut held = ChainBuilder::new(FIRST_HEIGHT, &[60, 30, 10]);
        held.append_block(1000, Vec::new(), None);
        let mut branch = held.clone();
        branch.append_block(2000, vec![vec![1]], None);
        held.append_block(2000, Vec::new(), None);
        held.append_block(3000, Vec::new(), Some(&later_powers));
        held.append_block(4000, Vec::new(), None);
        let workspace = Workspace::new(0);
        workspace.write_file("comet.toml", held.get_genesis_file().to_toml());
        import_chain(&workspace, &held, 0);
        import_chain(&workspace, &branch, 1);
        assert_eq!(workspace.get_path("data/fork-evidence").exists(), is_halted);
    }
}

/// The chain is a function of the time, so it continues after the feed has stopped.
#[test]
fn readiness_stays_true_when_the_pace_doubles() {
    const EXPECTED_INTERVAL_MS: u64 = 400;
    let read_time_ms = || UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let (workspace, mut builder) = (Workspace::new(0), ChainBuilder::new(FIRST_HEIGHT, &[1; 4]));
    let mut file = builder.get_genesis_file().clone();
    file.block_interval_ms = EXPECTED_INTERVAL_MS;
    workspace.write_file("comet.toml", file.to_toml());
    let fed_node = start_node(&workspace, "--data-dir first --trust-clock");
    let follower = start_node(
        &workspace,
        &format!("--data-dir second --trust-clock --peer {}", fed_node.listen_address),
    );
    let mut timestamp_ms = read_time_ms();
    for (interval_ms, end_height) in [(EXPECTED_INTERVAL_MS, 5003), (EXPECTED_INTERVAL_MS / 2, 5013)] {
        wait_until(|| {
            let start_height = builder.get_next_height();
            while timestamp_ms + interval_ms <= read_time_ms() {
                timestamp_ms += interval_ms;
                builder.append_block(timestamp_ms, Vec::new(), None);
            }
            if builder.get_next_height() > start_height {
                assert_eq!(fed_node.post_blocks(encode_records(&builder, start_height)).0, 200);
            }
            let status = follower.get_status();
            (status["ready"] == true && status["held_height"].as_u64() >= Some(end_height)).then_some(())
        });
    }
    wait_until(|| {
        let true_height =
            builder.get_next_height() - 1 + (read_time_ms() - timestamp_ms) / (EXPECTED_INTERVAL_MS / 2);
        let status = follower.get_status();
        let lag = true_height - status["held_height"].as_u64().unwrap();
        assert!(status["ready"] == false || lag <= 20, "ready at a lag of {lag} blocks");
        (lag > 21).then_some(())
    });
}

#[test]
#[ignore = "needs xz, and a recording of a CometBFT node as $CISTERN_COMETBFT_DATA/sample-1.jsonl.xz"]
fn second_node_returns_the_responses_of_a_recorded_chain() {
    let path = std::env::var("CISTERN_COMETBFT_DATA").unwrap() + "/sample-1.jsonl.xz";
    let lines = run_expecting(Command::new("xz").args(["--decompress", "--stdout", &path]), 0, "");
    let entries = serde_json::Deserializer::from_slice(&lines).into_iter::<Value>().map(Result::unwrap);
    let mut recording: HashMap<_, _> = entries
        .map(|entry| (entry["path"].as_str().unwrap().to_owned(), entry["response"].clone()))
        .collect();
    let mut responses = recording.clone();
    responses
        .insert("/status".into(), json!({ "result": { "sync_info": { "latest_block_height": "5099" } } }));
    let source = start_server(move |target| responses.get(target.split('&').next()?).cloned());
    let workspace = Workspace::new(0);
    write_genesis(&workspace, source);
    let [_first, second] = replicate_chain(&workspace, source, 5099);
    // The recording node had later blocks.
    recording.get_mut("/commit?height=5099").unwrap()["result"]["canonical"] = false.into();
    recording.remove("/genesis");
    assert_eq!(recording.len(), 300);
    for (target, response) in recording {
        assert!(call_rpc(&second, &target, None) == response, "{target}");
    }
}
