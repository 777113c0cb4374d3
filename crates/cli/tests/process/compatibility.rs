//! The data directories that releases wrote. Every later release must open each of them whole.
//!
//! A fixture is never rewritten. `ADD_FIXTURE=NAME cargo test -p cistern-cli compatibility` adds that of this build.
//! Those named after a commit were written by the released binary of that commit.

use std::path::Path;
use std::process::Command;

use cistern_code::{BufferPool, DropletId, VerifiedManifest};
use cistern_ledger::{CodingParameters, Genesis};
use cistern_store::Store;
use cistern_store::format::{FORMAT_VERSION, Preamble};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{RunningNode, TestChain, Workspace, run_expecting, wait_until};

const FIXTURES_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const SLICE: u32 = 7;
/// One epoch that is large enough for a manifest, and one raw block.
const BLOCK_COUNT: u64 = 260;

fn create_workspace() -> Workspace {
    let epoch_bytes = (BLOCK_COUNT - 1) << 16;
    let coding =
        CodingParameters { epoch_bytes, slice_count: 200, min_saved_slices: 201, symbol_count: 1024 };
    Workspace::from_chain(TestChain::with_coding(0, BLOCK_COUNT, coding))
}

fn run_command(workspace: &Workspace, arguments: &str) -> Vec<u8> {
    run_expecting(&mut workspace.create_command(&format!("{arguments} --genesis genesis.toml")), 0, "")
}

fn import_chain(workspace: &Workspace, directory: &str) {
    workspace.write_file("chain.blocks", workspace.chain.encode_records(0..BLOCK_COUNT));
    run_command(workspace, &format!("import --data-dir {directory} --slice-id {SLICE} chain.blocks"));
}

fn copy_entries(source: &Path, names: &[&str], target: &Path) {
    let mut command = Command::new("cp");
    run_expecting(command.current_dir(source).arg("-r").args(names).arg(target), 0, "");
}

/// Writes a directory with a signed manifest and one peer in its address book.
fn add_fixture(fixture_path: &Path) {
    let workspace = create_workspace();
    import_chain(&workspace, "data");
    let mut node = RunningNode::start(workspace.create_node_command("node --data-dir data"));
    for (index, text) in workspace.chain.list_key_files().iter().enumerate() {
        workspace.write_file("key", text);
        run_command(&workspace, &format!("sign-manifests --api {} --key key chain.blocks", node.api_address));
        assert_eq!(node.get_status()["manifest_epoch_count"], u64::from(index >= 2));
    }
    let peer_arguments = format!("node --data-dir peer --peer {}", node.listen_address);
    let _peer = RunningNode::start(workspace.create_node_command(&peer_arguments));
    let status = node.wait_for_status(|status| status["known_address_count"] == 1);
    wait_until(|| workspace.get_path("data/blobs/address-book").exists().then_some(()));
    assert_eq!(node.stop(Signal::TERM), Some(0));
    workspace.write_file("node-key.txt", format!("{}\n", status["node_key"].as_str().unwrap()));
    std::fs::create_dir(fixture_path).unwrap();
    copy_entries(&workspace.get_path(""), &["data", "genesis.toml", "node-key.txt"], fixture_path);
}

/// Compares the stored droplets with those that this build encodes, and with the signed manifest.
fn check_slice(workspace: &Workspace) {
    import_chain(workspace, "new");
    let genesis = Genesis::parse(str::from_utf8(&workspace.read_file("genesis.toml")).unwrap()).unwrap();
    let [old, new] =
        ["data", "new"].map(|name| Store::open_read_only(workspace.get_path(name), &genesis).unwrap());
    let (epoch, validators) = (old.get_epoch(0).unwrap(), genesis.ledger.get_initial_validators());
    let manifest =
        VerifiedManifest::verify(&genesis, epoch, &validators, old.read_manifest(0).unwrap().unwrap());
    let hashes = manifest.unwrap().verify_slice(SLICE, &old.read_attachment(0).unwrap().unwrap()).unwrap();
    for droplet in DropletId::list_slice(SLICE) {
        let [stored, expected] =
            [&old, &new].map(|store| store.read_droplet(0, droplet, &BufferPool::new()).unwrap().unwrap());
        assert!(stored[..] == expected[..], "droplet {droplet} differs");
        hashes.verify_droplet(droplet.slot, stored).unwrap();
    }
}

fn check_fixture(fixture_path: &Path) {
    let workspace = create_workspace();
    copy_entries(fixture_path, &["."], &workspace.get_path(""));
    let report = run_command(&workspace, "verify --data-dir data");
    assert_eq!(report, b"intact: 260 headers, 1 raw blocks, slices of 1 of 1 sealed epochs\n");
    check_slice(&workspace);
    assert_eq!(workspace.read_file("data/format"), std::fs::read(fixture_path.join("data/format")).unwrap());

    // With this address and no seed, the node may dial nothing that is in its address book.
    let node = RunningNode::start(workspace.create_node_command("node --data-dir data --listen 0.0.0.0:0"));
    let node_key = String::from_utf8(workspace.read_file("node-key.txt")).unwrap();
    let expected = json!({
        "node_key": node_key.trim(),
        "slice_id": SLICE,
        "delivered_height": BLOCK_COUNT - 1,
        "history_verified": true,
        "manifest_epoch_count": 1,
        "known_address_count": 1,
        "local_error": Value::Null,
    });
    let status = node.get_status();
    for (name, value) in expected.as_object().unwrap() {
        assert_eq!(&status[name], value, "{name} of {}", fixture_path.display());
    }
    drop(node);

    for name in ["data/format", "data/identity.key", "data/superblock", "data/headers/tip"] {
        assert_eq!(Preamble::parse(&workspace.read_file(name)).unwrap().version, FORMAT_VERSION, "{name}");
    }
    assert_eq!(run_command(&workspace, "verify --data-dir data"), report);
    if fixture_path.join("data/headers/0000000000.certificates").exists() {
        let store = Store::open_read_only(workspace.get_path("data"), workspace.chain.get_genesis()).unwrap();
        assert_eq!(store.read_certificates(0..256).unwrap().len(), 26);
    }
}

#[test]
fn data_directory_of_every_release_opens_whole() {
    if let Some(name) = std::env::var_os("ADD_FIXTURE") {
        add_fixture(&Path::new(FIXTURES_PATH).join(name));
    }
    let paths =
        Vec::from_iter(Path::new(FIXTURES_PATH).read_dir().unwrap().map(|entry| entry.unwrap().path()));
    assert!(!paths.is_empty());
    paths.iter().for_each(|path| check_fixture(path));
}

#[test]
fn directory_without_certificates_regains_them_from_an_import_or_from_a_peer() {
    let workspace = create_workspace();
    for name in ["imported", "follower"] {
        copy_entries(&Path::new(FIXTURES_PATH).join("0.1.0"), &["data"], &workspace.get_path(name));
        // It has an address that belongs to no node of this test.
        std::fs::remove_file(workspace.get_path(name).join("blobs/address-book")).unwrap();
    }
    // The last block of the fixture has the time of its creation.
    workspace.write_file("chain.blocks", workspace.chain.encode_records(0..BLOCK_COUNT - 1));
    let read_certificates = |name| {
        let store = Store::open_read_only(workspace.get_path(name), workspace.chain.get_genesis()).unwrap();
        store.read_certificates(0..256).unwrap()
    };
    assert_eq!(read_certificates("imported").len(), 1);
    run_command(&workspace, "import --data-dir imported chain.blocks");
    assert_eq!(read_certificates("imported").len(), 26);

    let seed = RunningNode::start(workspace.create_node_command("node --data-dir imported"));
    std::fs::remove_file(workspace.get_path("follower/identity.key")).unwrap();
    let arguments = format!("node --data-dir follower --peer {}", seed.listen_address);
    let follower = RunningNode::start(workspace.create_node_command(&arguments));
    follower.wait_for_status(|status| status["raw_certificate_count"] == 26);
    assert_eq!(read_certificates("follower"), read_certificates("imported"));
}
