//! `cistern coverage` and `cistern verify --archive`, against nodes that have imported one epoch.

use crate::support::{RunningNode, Workspace, run_expecting, wait_until};

/// Starts nodes with the slices `0..node_count`, and waits until the first, their seed, knows all others.
pub(crate) fn start_holders(workspace: &Workspace, node_count: u32, flags: &str) -> Vec<RunningNode> {
    workspace.write_file("archive", workspace.chain.encode_records(0..140));
    let mut nodes: Vec<RunningNode> = Vec::new();
    for slice in 0..node_count {
        let import =
            format!("import --genesis genesis.toml --data-dir data{slice} --slice-id {slice} archive");
        run_expecting(&mut workspace.create_command(&import), 0, "the history is not saved");
        let seed = nodes.first().map(|seed| format!("--peer {}", seed.listen_address)).unwrap_or_default();
        nodes.push(RunningNode::start(
            workspace.create_node_command(&format!("node --data-dir data{slice} {seed} {flags}")),
        ));
    }
    // Nodes close surplus connections, so the count of those may never be complete.
    nodes[0].wait_for_status(|status| status["known_address_count"] == node_count - 1);
    nodes
}

pub(crate) fn run_command(workspace: &Workspace, arguments: &str, exit_code: i32, cause: &str) -> String {
    String::from_utf8(run_expecting(&mut workspace.create_command(arguments), exit_code, cause)).unwrap()
}

#[test]
fn archive_is_saved_only_with_enough_correct_holders_in_enough_subnets() {
    let workspace = Workspace::new(140);
    let nodes = start_holders(&workspace, 10, "");
    let verify =
        format!("verify --genesis genesis.toml --peer {} --archive archive", nodes[0].listen_address);
    let cause = "epoch 0 (heights 0 to 127) needs 200 distinct slices";
    run_command(&workspace, &format!("{verify} --max-holders-per-subnet 10 --timeout-s 2"), 3, cause);

    workspace.write_file("config.toml", "min_saved_slices = 10\nlisten = '127.0.0.1:0'");
    let verify = format!("{verify} --config config.toml");
    run_command(
        &workspace,
        &format!("{verify} --max-holders-per-subnet 1 --timeout-s 2"),
        3,
        "--max-holders-per-subnet only if you trust the nodes that share a subnet, and they do not fail together). Keep the archive",
    );
    assert_eq!(
        run_command(&workspace, &format!("{verify} --max-holders-per-subnet 10 --timeout-s 60"), 0, ""),
        "saved: heights 0 to 127 (1 sealed epochs) have at least 10 distinct slices\n\
         keep: heights 128 to 139 are in no sealed epoch of the archive, and were not checked\n"
    );

    let mut damaged = workspace.read_file("archive");
    damaged[1_000_000] ^= 1;
    workspace.write_file("archive", damaged);
    run_command(&workspace, &format!("{verify} --max-holders-per-subnet 10"), 1, "(height 15) is invalid");
    run_command(&workspace, "verify --genesis genesis.toml --archive archive", 2, "needs --peer");
}

#[test]
fn audit_finds_imported_history_saved_and_reports_its_coverage() {
    let workspace = Workspace::new(140);
    let nodes = start_holders(&workspace, 40, "--min-saved-slices 2 --max-holders-per-subnet 40");
    // Only the last node finds all others running at its first audit.
    let (node, coverage) = (&nodes[39], format!("coverage --api {}", nodes[39].api_address));
    wait_until(|| (node.get_status()["saved_height"] == 127).then_some(()));

    let table = run_command(&workspace, &format!("{coverage} --audit 0"), 0, "");
    let (_, report) = node.get_json("/v1/coverage");
    // The audit stops at 3 slices, but also counts the samples that are verified in the same batch of events.
    let live_slice_count = report["rows"][0]["live_slice_count"].as_u64().unwrap();
    assert!((3..=40).contains(&live_slice_count), "{report}");
    let margin = live_slice_count - 2;
    assert_eq!(report["coverage_margin"], margin);
    assert!(table.contains("alarm     none") && table.contains("which was enough to stop"), "{table}");
    assert!(table.ends_with(&format!("+{margin}  sampled\n")), "{table}");
    let metrics = String::from_utf8(node.get_bytes("/metrics")).unwrap();
    assert!(metrics.contains(&format!("cistern_live_slices {live_slice_count}\n")), "{metrics}");

    run_command(&workspace, &format!("{coverage} --audit 1"), 1, "epoch 1 is not sealed");
    assert_eq!(node.get_json("/v1/coverage?from=2&until=1").0, 400);
}

#[test]
fn audit_of_a_small_network_raises_the_alarm() {
    let workspace = Workspace::new(140);
    let nodes = start_holders(&workspace, 2, "");
    let coverage = format!("coverage --api {}", nodes[0].api_address);
    assert!(run_command(&workspace, &coverage, 0, "").starts_with("no audit has a result yet"));
    let table = run_command(&workspace, &format!("{coverage} --audit"), 0, "");
    assert!(table.contains("fewer than the 200 that the 60% guarantee needs"), "{table}");
    let status = nodes[0].get_status();
    assert!(status["coverage_alarm"].is_string() && status["saved_height"].is_null(), "{status}");
    assert!(nodes[0].read_log().contains("coverage alarm: epoch 0"));
}
