//! `cistern verify --network`, and the ranges and resumption of `cistern verify --archive`.

use cistern_ledger::CodingParameters;

use crate::coverage::run_command;
use crate::support::{RunningNode, TestChain, Workspace, create_command, wait_until};

/// Three epochs of 256 blocks, and a tail.
const BLOCK_COUNT: u64 = 780;
const HOLDER_COUNT: u32 = 3;

/// Imports the archive into each holder, and starts them. The first is the seed.
fn start_network() -> (Workspace, Vec<RunningNode>) {
    let coding = CodingParameters {
        epoch_bytes: 16 << 20,
        slice_count: 200,
        min_saved_slices: 201,
        ..Default::default()
    };
    let workspace = Workspace::from_chain(TestChain::with_coding(0, BLOCK_COUNT, coding));
    workspace.write_file("archive", workspace.chain.encode_records(0..BLOCK_COUNT));
    workspace.write_file(
        "config.toml",
        "genesis = 'genesis.toml'\nmin_saved_slices = 3\nmax_holders_per_subnet = 9",
    );
    let mut nodes: Vec<RunningNode> = Vec::new();
    for slice in 0..HOLDER_COUNT {
        let import =
            format!("import --genesis genesis.toml --data-dir data{slice} --slice-id {slice} archive");
        run_command(&workspace, &import, 0, "");
        let seed = nodes.first().map(|seed| format!("--peer {}", seed.listen_address)).unwrap_or_default();
        nodes.push(RunningNode::start(
            workspace.create_node_command(&format!("node --data-dir data{slice} {seed}")),
        ));
    }
    nodes[0].wait_for_status(|status| status["known_address_count"] == HOLDER_COUNT - 1);
    (workspace, nodes)
}

#[test]
fn network_is_safe_on_samples_that_match_the_manifests_and_at_risk_without_a_holder() {
    let (workspace, mut nodes) = start_network();
    let mut sign = format!("sign-manifests --genesis genesis.toml --api {} archive", nodes[0].api_address);
    for (index, text) in workspace.chain.list_key_files().iter().enumerate() {
        workspace.write_file(&format!("{index}.key"), text);
        sign += &format!(" --key {index}.key");
    }
    run_command(&workspace, &sign, 0, "signed 3 epochs");
    let verify = format!("verify --network --config config.toml --peer {}", nodes[0].listen_address);
    assert_eq!(
        run_command(&workspace, &format!("{verify} --from-epoch 1 --work-dir check"), 0, ""),
        "safe: epochs 1 to 2 (heights 256 to 767) have at least 3 distinct slices\n\
         basis: 2 of them rest on their manifests, and 0 were checked against the headers\n"
    );
    run_command(&workspace, &format!("{verify} --from-epoch 3"), 3, "not checked yet: epoch 3 is not sealed");
    run_command(
        &workspace,
        &format!("{verify} --until-epoch 9"),
        3,
        "not checked yet: epoch 3 is not sealed",
    );
    run_command(&workspace, &format!("{verify} --from-epoch 3 --until-epoch 2"), 2, "is below --from-epoch");

    // A finished check leaves nothing to resume from.
    nodes.pop();
    let cause = "at risk: epoch 1 (heights 256 to 511) needs 3 distinct slices, and peers claim 2";
    run_command(&workspace, &format!("{verify} --from-epoch 1 --work-dir check --timeout-s 3"), 3, cause);
}

#[test]
fn archive_check_takes_a_range_continues_after_a_stall_and_resumes() {
    let (workspace, mut nodes) = start_network();
    let verify = format!("verify --config config.toml --peer {}", nodes[0].listen_address);
    workspace.write_file("end", workspace.chain.encode_records(500..BLOCK_COUNT));
    assert_eq!(
        run_command(&workspace, &format!("{verify} --from-epoch 2 --archive end"), 0, ""),
        "saved: heights 512 to 767 (1 sealed epochs) have at least 3 distinct slices\n\
         keep: heights 768 to 779 are in no sealed epoch of the archive, and were not checked\n"
    );
    run_command(&workspace, &format!("{verify} --from-epoch 1 --archive end"), 1, "lacks blocks of epoch 1");

    let restart_last_holder = |nodes: &mut Vec<RunningNode>, change_directory: &dyn Fn()| {
        nodes.pop();
        change_directory();
        let arguments = format!("node --data-dir data2 --peer {}", nodes[0].listen_address);
        nodes.push(RunningNode::start(workspace.create_node_command(&arguments)));
        let key = nodes[2].get_status()["node_key"].take();
        wait_until(|| {
            nodes[0].get_json("/v1/peers").1["peers"]
                .as_array()?
                .iter()
                .any(|peer| peer["key"] == key)
                .then_some(())
        });
    };
    let move_slice =
        |from: &str, to: &str| std::fs::rename(workspace.get_path(from), workspace.get_path(to)).unwrap();
    restart_last_holder(&mut nodes, &|| move_slice("data2/slices/0000000001.slice", "1.slice"));
    let resumable = format!("{verify} --work-dir check --timeout-s 3 --archive archive");
    run_command(
        &workspace,
        &resumable,
        3,
        "epoch 1 (heights 256 to 511) needs 3 distinct slices, and peers claim 2; proven are the epochs 0-0, 2-2",
    );

    // The failed check has left an empty record. This one is killed while it waits for epoch 1.
    let read_record = || std::fs::read(workspace.get_path("check/unfinished-check")).unwrap();
    // The record ends with the two proven ranges and no audited one, in postcard.
    let expected_suffix = [2, 0, 1, 2, 3, 0];
    let mut command = create_command(&format!("{verify} --work-dir check --timeout-s 600 --archive archive"));
    let mut process = command.current_dir(workspace.get_path("")).spawn().unwrap();
    wait_until(|| read_record().ends_with(&expected_suffix).then_some(()));
    process.kill().unwrap();
    process.wait().unwrap();
    let record = read_record();

    restart_last_holder(&mut nodes, &|| move_slice("1.slice", "data2/slices/0000000001.slice"));
    let text =
        run_command(&workspace, &resumable, 0, "resuming a check that has proven the epochs {0..1, 2..3}");
    assert!(text.starts_with("saved: heights 0 to 767 (3 sealed epochs)"), "{text}");

    // Release 0.3.0, which counted forged copies, wrote the same record without the version.
    std::fs::write(workspace.get_path("check/unfinished-check"), &record[usize::from(record[0] > 1)..])
        .unwrap();
    let output = create_command(&resumable).current_dir(workspace.get_path("")).output().unwrap();
    assert!(
        output.status.success() && !String::from_utf8_lossy(&output.stderr).contains("resuming"),
        "{output:?}"
    );

    // The proofs from before a pin may count nodes of the branch that it abandons.
    std::fs::write(workspace.get_path("check/unfinished-check"), &record).unwrap();
    let genesis = String::from_utf8(workspace.read_file("genesis.toml")).unwrap();
    workspace
        .write_file("genesis.toml", format!("pin = '769:{}'\n{genesis}", workspace.chain.get_header(769).id));
    let output = create_command(&resumable).current_dir(workspace.get_path("")).output().unwrap();
    assert!(
        output.status.success() && !String::from_utf8_lossy(&output.stderr).contains("resuming"),
        "{output:?}"
    );
}

#[test]
fn proofs_of_a_failed_check_do_not_pass_a_later_one_without_holders() {
    let (workspace, mut nodes) = start_network();
    nodes.pop();
    std::fs::remove_file(workspace.get_path("data2/slices/0000000002.slice")).unwrap();
    let peer = format!("--peer {}", nodes[0].listen_address);
    nodes.push(RunningNode::start(workspace.create_node_command(&format!("node --data-dir data2 {peer}"))));
    let key = nodes[2].get_status()["node_key"].take();
    wait_until(|| {
        nodes[0].get_json("/v1/peers").1["peers"]
            .as_array()?
            .iter()
            .any(|peer| peer["key"] == key)
            .then_some(())
    });
    let verify =
        format!("verify --config config.toml {peer} --work-dir check --timeout-s 3 --archive archive");
    run_command(&workspace, &verify, 3, "proven are the epochs 0-1");
    nodes.truncate(1);
    run_command(&workspace, &format!("{verify} --until-epoch 1"), 3, "not saved: epoch 0");
}

#[test]
fn holders_on_another_branch_do_not_save_the_common_epochs() {
    let (workspace, nodes) = start_network();
    // The timestamps of a tail are those of its creation, so only the tails differ.
    let kept_chain = TestChain::with_coding(0, BLOCK_COUNT, workspace.chain.get_genesis().coding);
    assert_eq!(kept_chain.get_header(767), workspace.chain.get_header(767));
    workspace.write_file("kept", kept_chain.encode_records(0..BLOCK_COUNT));
    let verify =
        format!("verify --config config.toml --peer {} --timeout-s 3 --archive", nodes[0].listen_address);
    run_command(&workspace, &format!("{verify} archive"), 0, "");
    run_command(&workspace, &format!("{verify} kept"), 3, "needs 3 distinct slices, and peers claim 0");
}

#[test]
fn holders_on_a_longer_branch_count_only_if_it_has_the_pin() {
    const PIN_HEIGHT: u64 = 769;
    let (workspace, nodes) = start_network();
    let shorter_chain = TestChain::with_coding(0, PIN_HEIGHT + 1, workspace.chain.get_genesis().coding);
    let genesis = String::from_utf8(workspace.read_file("genesis.toml")).unwrap();
    for (chain, exit_code, cause) in [(&shorter_chain, 3, "and peers claim 0"), (&workspace.chain, 0, "")] {
        let pin = format!("pin = '{PIN_HEIGHT}:{}'", chain.get_header(PIN_HEIGHT).id);
        workspace.write_file("genesis.toml", format!("{pin}\n{genesis}"));
        workspace.write_file("kept", chain.encode_records(0..PIN_HEIGHT + 1));
        let verify = format!("verify --config config.toml --peer {} --timeout-s 3", nodes[0].listen_address);
        run_command(&workspace, &format!("{verify} --archive kept"), exit_code, cause);
    }
}
