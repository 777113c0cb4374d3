//! `cistern rebuild` against one node that holds the chain raw.

use rustix::process::Signal;

use crate::support::{RunningNode, Workspace, run_expecting};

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
