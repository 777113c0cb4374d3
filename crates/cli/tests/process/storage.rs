//! `cistern import` and `cistern verify`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use cistern_ledger::{ChainParameters, CodingParameters, reference::ChainBuilder, write_record};

use crate::support::{RunningNode, Workspace, run_expecting};

fn run_on_store(workspace: &Workspace, arguments: &str, exit_code: i32, cause: &str) -> String {
    let mut command =
        workspace.create_command(&format!("{arguments} --genesis genesis.toml --data-dir data"));
    String::from_utf8(run_expecting(&mut command, exit_code, cause)).unwrap()
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    match path.read_dir() {
        Ok(entries) => entries.flat_map(|entry| list_files(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

#[test]
fn import_reads_files_and_standard_input_in_order() {
    let workspace = Workspace::new(140);
    workspace.write_file("first.blocks", workspace.chain.encode_records(0..55));
    workspace.write_file("second.blocks", workspace.chain.encode_records(55..140));
    let mut command =
        workspace.create_command("import --genesis genesis.toml --data-dir data --slice-id 7 first.blocks -");
    run_expecting(command.stdin(File::open(workspace.get_path("second.blocks")).unwrap()), 0, "height 139");
    let report = run_on_store(&workspace, "verify", 0, "");
    assert_eq!(report, "intact: 140 headers, 12 raw blocks, slices of 1 of 1 sealed epochs\n");

    run_on_store(&workspace, "import --slice-id 8 first.blocks", 1, "slice id 7");
    let status = RunningNode::start(workspace.create_node_command("node --data-dir data")).get_status();
    assert_eq!((&status["slice_id"], &status["delivered_height"]), (&7.into(), &139.into()));
}

#[test]
fn truncated_import_keeps_the_certified_prefix_and_resumes() {
    let workspace = Workspace::new(140);
    let stream = workspace.chain.encode_records(0..140);
    let truncated_stream = &stream[..workspace.chain.encode_records(0..35).len() + 1000];
    workspace.write_file("chain.blocks", truncated_stream);
    run_on_store(&workspace, "import chain.blocks", 1, "chain.blocks");
    assert_eq!(workspace.read_file("chain.blocks"), truncated_stream);
    assert!(run_on_store(&workspace, "verify", 0, "").starts_with("intact: 30 headers"));

    workspace.write_file("chain.blocks", &stream);
    run_on_store(&workspace, "import chain.blocks", 0, "height 139");
    assert!(run_on_store(&workspace, "verify", 0, "").starts_with("intact: 140 headers"));
}

#[test]
fn import_reports_uncertified_blocks_and_missing_files() {
    let workspace = Workspace::new(15);
    run_on_store(&workspace, "import chain.blocks", 1, "chain.blocks");
    workspace.write_file("chain.blocks", workspace.chain.encode_records(0..15));
    run_on_store(&workspace, "import chain.blocks", 0, "left out 5 uncertified blocks");
}

#[test]
fn verify_names_a_damaged_file_and_changes_it_only_on_request() {
    let workspace = Workspace::new(130);
    run_on_store(&workspace, "verify", 1, "not a Cistern data directory");
    assert!(!workspace.get_path("data").exists());
    workspace.write_file("chain.blocks", workspace.chain.encode_records(0..130));
    run_on_store(&workspace, "import chain.blocks", 0, "");

    let files = list_files(&workspace.get_path("data"));
    let slice_path = files.iter().find(|path| path.to_str().unwrap().contains("slice")).unwrap();
    let mut bytes = fs::read(slice_path).unwrap();
    bytes[50_000] ^= 1;
    fs::write(slice_path, &bytes).unwrap();
    let report = run_on_store(&workspace, "verify", 1, "has damaged data");
    assert!(report.contains(slice_path.file_name().unwrap().to_str().unwrap()), "{report}");
    assert_eq!(fs::read(slice_path).unwrap(), bytes);

    run_on_store(&workspace, "verify --drop-damaged", 1, "was dropped");
    assert!(run_on_store(&workspace, "verify", 1, "lacks").contains("missing: slices of epochs 0 to 0"));
    run_on_store(&workspace, "import chain.blocks", 0, "");
    run_on_store(&workspace, "verify", 0, "");
}

#[test]
fn import_and_status_name_a_chain_that_exceeds_the_cap() {
    let coding = CodingParameters { epoch_bytes: 12 << 20, ..Default::default() };
    let parameters =
        ChainParameters { validator_count: 150, max_block_bytes: 50_000, coding, ..Default::default() };
    for (handover_interval, is_over_cap) in [(2, true), (200, false)] {
        let mut builder =
            ChainBuilder::with_handovers(&parameters, handover_interval.try_into().ok()).unwrap();
        let (workspace, mut stream) = (Workspace::new(0), Vec::new());
        for height in 0..=512 {
            let record = builder.append_block(height * 5000, vec![0; 50_000].into(), false);
            write_record(&*builder.get_genesis().ledger, &record, &mut stream);
        }
        workspace.write_file("genesis.toml", builder.get_genesis_text());
        workspace.write_file("blocks", stream);
        let output = workspace
            .create_command("import --genesis genesis.toml --data-dir data blocks")
            .output()
            .unwrap();
        let log = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success() && log.contains("slices and headers take") == is_over_cap, "{log}");
        let node =
            RunningNode::start(workspace.create_node_command("node --genesis genesis.toml --data-dir data"));
        let status = node.get_status();
        assert_eq!(status["storage_alarm"].is_string(), is_over_cap);
        assert_eq!(
            status["validators"][0]["public_key"],
            hex::encode(builder.derive_keys(513)[0].get_public_key())
        );
    }
}
