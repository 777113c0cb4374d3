//! Certificates pass from node to node, and prove blocks offline.

use std::fs::File;

use cistern_ledger::{ChainParameters, CodingParameters};

use crate::network::import_slices;
use crate::support::{RunningNode, TestChain, Workspace, run_expecting, wait_until};

const BLOCK_COUNT: u64 = 530;

fn start_node(workspace: &Workspace, name: &str, seed: Option<&RunningNode>) -> RunningNode {
    let mut command = workspace.create_node_command(&format!("node --data-dir {name}"));
    command.args(seed.map(|seed| format!("--peer={}", seed.listen_address)));
    RunningNode::start(command)
}

/// Replaces the `[certificates]` table, which ends the genesis file.
pub fn set_schedule(workspace: &Workspace, table: &str) {
    let text = String::from_utf8(workspace.read_file("genesis.toml")).unwrap();
    let lines = text.split_inclusive('\n').take_while(|line| !line.contains("[certificates"));
    workspace.write_file("genesis.toml", lines.chain([table]).collect::<String>());
}

/// Schedules `height` beside the certificates of the test chain.
fn add_scheduled_height(workspace: &Workspace, height: u64) {
    let rule = "interval = 10, offset = 9";
    let ranges = format!(
        "{{ from_height = 0, {rule} }}, {{ from_height = {height}, interval = 1 }}, {{ from_height = {}, {rule} }}",
        height + 1
    );
    set_schedule(workspace, &format!("[certificates]\nschedule = [{ranges}]\n"));
}

#[test]
fn posted_certificates_outlive_their_first_node_and_are_rebuilt_exactly() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let (first, stream) =
        (start_node(&workspace, "first", None), workspace.chain.encode_records(0..BLOCK_COUNT));
    assert_eq!(first.post_blocks(&stream).0, 200);
    let second = start_node(&workspace, "second", Some(&first));
    second.wait_for_status(|status| {
        status["held_height"] == BLOCK_COUNT - 1 && status["raw_certificate_count"] == 53
    });
    drop(first);
    assert!(second.get_bytes("/v1/blocks/9") == workspace.chain.encode_records(9..10));
    let arguments = format!("rebuild --data-dir third --output out --peer {}", second.listen_address);
    run_expecting(&mut workspace.create_node_command(&arguments), 0, "");
    assert!(workspace.read_file("out") == stream);
}

#[test]
fn certificate_that_is_posted_after_its_block_reaches_the_peers() {
    let workspace = Workspace::new(BLOCK_COUNT);
    set_schedule(&workspace, "");
    let first = start_node(&workspace, "first", None);
    assert_eq!(first.post_blocks(workspace.chain.encode_records(0..BLOCK_COUNT)).0, 200);
    let second = start_node(&workspace, "second", Some(&first));
    second.wait_for_status(|status| status["held_height"] == BLOCK_COUNT - 1);
    // Each node gets a certificate that the other lacks, in a complete interval and in the last one.
    let posts = [(&first, 5), (&second, 6), (&first, 520), (&second, 521)];
    for (node, height) in posts {
        assert_eq!(node.post_blocks(workspace.chain.encode_certified_record(height)).0, 200);
    }
    for node in [&first, &second] {
        for (_, height) in posts {
            let expected = workspace.chain.encode_certified_record(height);
            wait_until(|| (node.get_bytes(&format!("/v1/blocks/{height}")) == expected).then_some(()));
        }
    }
}

#[test]
fn new_node_repairs_an_output_file_whose_damage_covers_certificates() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let (seed, stream) =
        (start_node(&workspace, "seed", None), workspace.chain.encode_records(0..BLOCK_COUNT));
    assert_eq!(seed.post_blocks(&stream).0, 200);
    let offset = workspace.chain.encode_records(0..9).len();
    for (index, range) in [offset + 100..offset + 101, offset..offset + (1 << 20)].into_iter().enumerate() {
        let mut content = stream.clone();
        content[range].iter_mut().for_each(|byte| *byte ^= 1);
        workspace.write_file("out", content);
        let arguments =
            format!("rebuild --data-dir {index} --output out --timeout-s 60 --peer {}", seed.listen_address);
        run_expecting(&mut workspace.create_node_command(&arguments), 0, "");
        assert!(workspace.read_file("out") == stream);
    }
}

#[test]
fn resumed_rebuild_refuses_a_file_that_lacks_a_certificate_of_the_network() {
    const BLOCK_COUNT: u64 = 1100;
    let workspace = Workspace::new(BLOCK_COUNT);
    let (seed, stream) =
        (start_node(&workspace, "seed", None), workspace.chain.encode_records(0..BLOCK_COUNT));
    assert_eq!(seed.post_blocks(&stream).0, 200);
    let run_rebuild = |seed: &RunningNode, options: &str, exit_code, cause: &str| {
        let arguments =
            format!("rebuild --output out --timeout-s 60 --peer {} {options}", seed.listen_address);
        run_expecting(&mut workspace.create_node_command(&arguments), exit_code, cause);
    };
    (0..2).for_each(|_| run_rebuild(&seed, "--data-dir own", 0, ""));

    drop(seed);
    add_scheduled_height(&workspace, 300);
    let (seed, record) = (start_node(&workspace, "seed", None), workspace.chain.encode_certified_record(300));
    assert_eq!(seed.post_blocks(&record).0, 200);
    let offset = workspace.chain.encode_records(0..300).len();
    let cause = format!("height 300 at offset {offset} is the first without a certificate");
    run_rebuild(&seed, "--data-dir own", 1, &cause);
    run_rebuild(&seed, "--data-dir other", 1, &cause);
    run_rebuild(&seed, "--data-dir own --allow-missing-certificates", 0, "");
    run_rebuild(&seed, "--data-dir own", 1, &cause);
    assert!(workspace.read_file("out") == stream);

    // The file ends within a header, which makes the scan wait for certificates too.
    workspace.write_file("out", &stream[..offset + 50]);
    run_rebuild(&seed, "--data-dir own", 0, "");
    assert!(
        workspace.read_file("out")
            == [&stream[..offset], &record, &workspace.chain.encode_records(301..BLOCK_COUNT)].concat()
    );
}

#[test]
fn file_that_a_node_continues_has_every_certificate_of_the_network() {
    let workspace = Workspace::new(40);
    add_scheduled_height(&workspace, 5);
    let (seed, record) = (start_node(&workspace, "seed", None), workspace.chain.encode_certified_record(5));
    let stream =
        [workspace.chain.encode_records(0..5), record, workspace.chain.encode_records(6..40)].concat();
    assert_eq!(seed.post_blocks(&stream).0, 200);
    workspace.write_file("out", workspace.chain.encode_records(0..30));
    let arguments = format!("node --data-dir data --output out --peer {}", seed.listen_address);
    let prefix = workspace.chain.encode_records(0..5);
    run_expecting(
        &mut workspace.create_node_command(&arguments),
        1,
        &format!("truncate --size {}", prefix.len()),
    );
    workspace.chain.assert_stream(&workspace.read_file("out"), 0..30);
    workspace.write_file("out", prefix);
    RunningNode::start(workspace.create_node_command(&arguments))
        .wait_for_status(|status| status["delivered_height"] == 39);
    assert!(workspace.read_file("out") == stream);
}

#[test]
fn sparse_ledger_without_a_schedule_returns_only_first_hand_blocks() {
    let workspace = Workspace::new(BLOCK_COUNT);
    set_schedule(&workspace, "");
    let stream = workspace.chain.encode_records(0..BLOCK_COUNT);
    workspace.write_file("archive", workspace.chain.encode_records(0..100));
    run_expecting(
        &mut workspace.create_command("import --genesis genesis.toml --data-dir seed archive"),
        0,
        "",
    );
    let posted_records = workspace.chain.encode_records(100..BLOCK_COUNT);
    assert_eq!(start_node(&workspace, "seed", None).post_blocks(posted_records).0, 200);
    let seed = start_node(&workspace, "seed", None);
    assert!(seed.get_bytes("/v1/blocks?from=0") == stream);

    let arguments = format!("node --data-dir follower --output out --peer {}", seed.listen_address);
    let follower = RunningNode::start(workspace.create_node_command(&arguments));
    follower.wait_for_status(|status| {
        status["held_height"] == BLOCK_COUNT - 1
            && status["raw_certificate_count"] == 53
            && status["unavailable_height"] == 1
    });
    let reason = follower.get_status()["not_ready_reason"].to_string();
    assert!(reason.contains("cistern certificate-schedule"), "{reason}");
    workspace.chain.assert_stream(&follower.get_bytes("/v1/blocks/9"), 9..10);
    drop(follower);

    let command = "certificate-schedule --genesis genesis.toml --data-dir follower";
    let table = workspace.create_command(command).output().unwrap().stdout;
    set_schedule(&workspace, str::from_utf8(&table).unwrap());
    run_expecting(&mut workspace.create_node_command(&arguments.replace("node ", "rebuild ")), 0, "");
    assert!(workspace.read_file("out") == stream);
}

#[test]
fn second_import_refuses_a_false_certificate() {
    let workspace = Workspace::new(20);
    let mut record = workspace.chain.encode_certified_record(5);
    record[100] ^= 1;
    for (stream, exit_code, cause) in
        [(workspace.chain.encode_records(0..20), 0, ""), (record, 1, "height 5: invalid certificate")]
    {
        workspace.write_file("chain.blocks", stream);
        let mut command =
            workspace.create_command("import --genesis genesis.toml --data-dir data chain.blocks");
        run_expecting(&mut command, exit_code, cause);
    }
}

#[test]
fn proof_verifies_offline_with_its_own_genesis_only() {
    let workspace = Workspace::new(20);
    let node = start_node(&workspace, "data", None);
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..20)).0, 200);
    let mut proof = node.get_bytes("/v1/blocks/13/proof");
    let arguments = format!("get 13 --proof --api {}", node.api_address);
    assert!(run_expecting(&mut workspace.create_command(&arguments), 0, "") == proof);
    assert_eq!((node.get_json("/v1/blocks/20/proof").0, node.get_json("/v1/blocks/x/proof").0), (404, 400));
    drop(node);

    workspace.write_file("proof", &proof);
    *proof.last_mut().unwrap() ^= 1;
    workspace.write_file("changed", &proof);
    workspace.write_genesis("other.toml", &TestChain::new(1, 1));
    let verify_proof = |arguments: &str, exit_code, cause| {
        let mut command = workspace.create_command(&format!("verify-proof --genesis {arguments}"));
        run_expecting(command.stdin(File::open(workspace.get_path("proof")).unwrap()), exit_code, cause)
    };
    assert!(verify_proof("genesis.toml --height 13 proof", 0, "").starts_with(b"valid: height 13, block "));
    assert!(verify_proof("genesis.toml --body -", 0, "") == 14u64.to_le_bytes().repeat(8 << 10));
    verify_proof("genesis.toml --height 14 proof", 1, "proves height 13; expected height 14");
    verify_proof("genesis.toml changed", 1, "the body does not match");
    verify_proof("genesis.toml genesis.toml", 1, "does not start with");
    verify_proof("other.toml proof", 1, "invalid certificate");
}

#[test]
#[ignore = "starts 220 processes"]
fn certificates_over_the_cap_are_coded_and_survive_a_40_percent_loss() {
    const BLOCK_COUNT: u64 = 1030;
    const HOLDER_COUNT: u32 = 220;
    let coding = CodingParameters { epoch_bytes: 8 << 20, ..Default::default() };
    let parameters = ChainParameters { validator_count: 100, coding, ..Default::default() };
    let workspace = Workspace::from_chain(TestChain::with_parameters(BLOCK_COUNT, parameters));
    import_slices(&workspace, BLOCK_COUNT, HOLDER_COUNT);
    let mut options = format!("--max-holders-per-subnet {HOLDER_COUNT}");
    let mut holders = Vec::new();
    for slice in 0..HOLDER_COUNT {
        let command = workspace.create_node_command(&format!("node --data-dir holder-{slice} {options}"));
        holders.push(RunningNode::start(command));
        if slice == 0 {
            options += &format!(" --peer {}", holders[0].listen_address);
        }
    }
    for holder in &holders {
        holder.wait_for_status(|status| status["coded_certificate_count"] == 102);
    }

    let stream = workspace.chain.encode_records(0..BLOCK_COUNT);
    workspace.write_file("extra.blocks", workspace.chain.encode_certified_record(300));
    let arguments = format!("verify --genesis genesis.toml {options} --archive chain.blocks extra.blocks");
    let verdict = String::from_utf8(workspace.create_command(&arguments).output().unwrap().stdout).unwrap();
    assert!(verdict.contains("keep: 1 certificates are outside"), "{verdict}");
    let genesis_text = workspace.read_file("genesis.toml");
    for (inputs, exit_code, cause) in [("--timeout-s 60", 0, ""), ("", 3, "certificates from height 300 on")]
    {
        if exit_code != 0 {
            add_scheduled_height(&workspace, 300);
            let chain = &workspace.chain;
            let parts = [
                chain.encode_records(0..300),
                chain.encode_certified_record(300),
                chain.encode_records(301..BLOCK_COUNT),
            ];
            workspace.write_file("chain.blocks", parts.concat());
        }
        let arguments = format!("verify --genesis genesis.toml {options} --archive chain.blocks {inputs}");
        run_expecting(&mut workspace.create_command(&arguments), exit_code, cause);
    }

    workspace.write_file("genesis.toml", genesis_text);
    holders.truncate(HOLDER_COUNT as usize * 3 / 5);
    let arguments = format!("rebuild --data-dir new --output out --timeout-s 120 {options}");
    run_expecting(&mut workspace.create_node_command(&arguments), 0, "");
    assert!(workspace.read_file("out") == stream);
    workspace.chain.assert_stream(&holders[1].get_bytes("/v1/blocks/309"), 309..310);
    // The remaining holders are too few to save a bundle, so the newcomer has stored its certificates raw.
    let status = start_node(&workspace, "new", None).get_status();
    assert_eq!(status["coded_certificate_count"], 0);
    assert_eq!(status["raw_certificate_count"], 103);
}
