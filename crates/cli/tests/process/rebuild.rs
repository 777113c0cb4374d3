//! `cistern rebuild` against one node that holds the chain raw.

use rustix::process::Signal;

use crate::support::{RunningNode, TestChain, Workspace, run_expecting};

const BLOCK_COUNT: u64 = 150;

fn start_seed(workspace: &Workspace) -> RunningNode {
    let seed = RunningNode::start(workspace.create_node_command("node --data-dir seed"));
    assert_eq!(seed.post_blocks(workspace.chain.encode_records(0..BLOCK_COUNT)).0, 200);
    seed
}

fn run_rebuild(
    workspace: &Workspace,
    seed: &RunningNode,
    arguments: &str,
    exit_code: i32,
    cause: &str,
) -> Vec<u8> {
    let arguments = format!("rebuild --data-dir data --peer {} {arguments}", seed.listen_address);
    run_expecting(&mut workspace.create_node_command(&arguments), exit_code, cause)
}

#[test]
fn rebuild_outputs_the_chain_and_keeps_its_slice() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let seed = start_seed(&workspace);
    let output = run_rebuild(&workspace, &seed, "--output - --timeout-s 60", 0, "rebuilt through height 149");
    workspace.chain.assert_stream(&output, 0..BLOCK_COUNT);
    assert!(
        output.ends_with(&workspace.chain.encode_records(149..150)),
        "the last record has its certificate"
    );

    let status = RunningNode::start(workspace.create_node_command("node --data-dir data")).get_status();
    assert_eq!((&status["slice_epoch_count"], &status["history_verified"]), (&1.into(), &true.into()));
}

#[test]
fn output_ends_at_until_height_and_resumes() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let seed = start_seed(&workspace);
    for until_height in [33, 140] {
        run_rebuild(
            &workspace,
            &seed,
            &format!("--output out --until-height {until_height} --timeout-s 60"),
            0,
            "",
        );
        workspace.chain.assert_stream(&workspace.read_file("out"), 0..until_height + 1);
    }
    let output = run_rebuild(&workspace, &seed, "--output - --from-height 141 --timeout-s 60", 0, "");
    workspace.chain.assert_stream(&output, 141..BLOCK_COUNT);
}

#[test]
fn timeout_names_the_first_missing_height() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let seed = start_seed(&workspace);
    run_rebuild(&workspace, &seed, "--output out --timeout-s 60", 0, "");
    run_rebuild(&workspace, &seed, "--output out --until-height 200 --timeout-s 1", 3, "height is 150");
    workspace.chain.assert_stream(&workspace.read_file("out"), 0..BLOCK_COUNT);
}

#[test]
fn closed_output_pipe_is_named_and_the_rebuild_resumes() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let seed = start_seed(&workspace);
    let arguments =
        format!("rebuild --data-dir data --peer {} --output - --timeout-s 60", seed.listen_address);
    let (_, writer) = std::io::pipe().unwrap();
    run_expecting(workspace.create_node_command(&arguments).stdout(writer), 1, "closed");

    let output = run_rebuild(&workspace, &seed, "--output - --timeout-s 60", 0, "");
    workspace.chain.assert_stream(&output, 0..BLOCK_COUNT);
}

#[test]
fn signal_stops_a_rebuild_whose_consumer_does_not_read() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let seed = start_seed(&workspace);
    let mut command = workspace.create_node_command(&format!(
        "rebuild --data-dir data --peer {} --output - --timeout-s 60",
        seed.listen_address
    ));
    let (mut reader, writer) = std::io::pipe().unwrap();
    command.stdout(writer);
    let mut rebuild = RunningNode::start(command);
    std::io::Read::read_exact(&mut reader, &mut [0]).unwrap();
    assert_eq!(rebuild.stop(Signal::TERM), Some(1));
    assert!(rebuild.read_log().contains("the same command resumes it"));
}

#[test]
fn records_past_the_certified_tip_keep_the_output_incomplete() {
    let workspace = Workspace::new(BLOCK_COUNT + 5);
    let (seed, content) = (start_seed(&workspace), workspace.chain.encode_records(0..BLOCK_COUNT + 5));
    workspace.write_file("out", &content);
    let arguments = format!("node --data-dir data --output out --peer {}", seed.listen_address);
    let node = RunningNode::start(workspace.create_node_command(&arguments));
    let status =
        node.wait_for_status(|status| status["delivered_height"] == 149 && status["held_height"] == 149);
    assert!(
        status["not_ready_reason"].to_string().contains("from height 150 on, are not verified"),
        "{status}"
    );
    drop(node);
    for flags in ["", "--until-height 20"] {
        run_rebuild(&workspace, &seed, &format!("--output out --timeout-s 1 {flags}"), 3, "are not verified");
    }
    assert!(workspace.read_file("out") == content);
}

#[test]
fn false_body_is_kept_without_peers_and_repaired_with_them() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let stream = workspace.chain.encode_records(0..BLOCK_COUNT);
    workspace.write_file("out", &stream);
    run_expecting(&mut workspace.create_command("import --genesis genesis.toml --data-dir data out"), 0, "");
    let mut content = stream.clone();
    [100_000, 300_000, stream.len() - 1].iter().for_each(|&offset| content[offset] ^= 1);
    workspace.write_file("out", &content);
    let arguments = "rebuild --data-dir data --output out --until-height 149 --timeout-s 1";
    run_expecting(&mut workspace.create_node_command(arguments), 3, "");
    assert!(workspace.read_file("out") == content);
    run_rebuild(&workspace, &start_seed(&workspace), "--output out --timeout-s 60", 0, "");
    assert!(workspace.read_file("out") == stream);
}

#[test]
fn file_of_another_chain_or_without_the_requested_heights_is_refused() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let seed = start_seed(&workspace);
    for content in [TestChain::new(0, 100).encode_records(0..100), workspace.chain.encode_records(50..100)] {
        workspace.write_file("out", &content);
        run_rebuild(&workspace, &seed, "--output out --until-height 20 --timeout-s 60", 1, "left unchanged");
        assert!(workspace.read_file("out") == content);
    }
}

#[test]
fn standard_output_that_appends_to_a_file_continues_it() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let seed = start_seed(&workspace);
    workspace.write_file("out", &workspace.chain.encode_records(0..20)[..500_000]);
    let file = std::fs::File::options().append(true).open(workspace.get_path("out")).unwrap();
    let arguments =
        format!("rebuild --data-dir data --peer {} --output - --timeout-s 60", seed.listen_address);
    run_expecting(workspace.create_node_command(&arguments).stdout(file), 0, "");
    workspace.chain.assert_stream(&workspace.read_file("out"), 0..BLOCK_COUNT);
}

#[test]
fn unrepairable_damage_near_the_end_is_refused_before_the_timeout() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let seed = start_seed(&workspace);
    let mut content = workspace.chain.encode_records(0..BLOCK_COUNT);
    let offset = workspace.chain.encode_records(0..BLOCK_COUNT - 5).len() + 1000;
    content.splice(offset..offset, [1; 100]);
    workspace.write_file("out", &content);
    run_rebuild(&workspace, &seed, "--output out --timeout-s 60", 1, "no repair fits");
    assert!(workspace.read_file("out") == content);
}

#[test]
fn unrepairable_damage_is_an_error_also_on_a_halted_chain() {
    // All blocks are sealed, and so have old timestamps.
    const HALTED_BLOCK_COUNT: u64 = 128;
    let workspace = Workspace::new(HALTED_BLOCK_COUNT);
    let seed = RunningNode::start(workspace.create_node_command("node --data-dir seed"));
    let mut content = workspace.chain.encode_records(0..120);
    assert_eq!(seed.post_blocks(&content).0, 200);
    let offset = workspace.chain.encode_records(0..115).len() + 1000;
    content.splice(offset..offset, [1; 100]);
    workspace.write_file("out", &content);
    run_rebuild(&workspace, &seed, "--until-height 119 --timeout-s 60", 0, "");
    run_rebuild(&workspace, &seed, "--output out --timeout-s 15", 1, "no repair fits");
    assert!(workspace.read_file("out") == content);
}

#[test]
fn default_from_height_fetches_no_epoch_before_the_file() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let seed = start_seed(&workspace);
    for range in ["--from-height 140 --until-height 143", "--until-height 146"] {
        run_rebuild(&workspace, &seed, &format!("--output range.blocks --timeout-s 60 {range}"), 0, "");
    }
    workspace.chain.assert_stream(&workspace.read_file("range.blocks"), 140..147);
    assert_eq!(std::fs::read_dir(workspace.get_path("data/slices")).unwrap().count(), 0);
}

#[test]
fn short_rebuild_saves_the_address_of_its_peer() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let seed = start_seed(&workspace);
    run_rebuild(&workspace, &seed, "--until-height 0 --timeout-s 60", 0, "");
    drop(seed);
    let node = RunningNode::start(workspace.create_node_command("node --data-dir data"));
    assert_eq!(node.get_status()["known_address_count"], 1);
}
