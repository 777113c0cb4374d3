//! Directories that the store of release 0.1.0 wrote, with the file kinds that the command's fixture lacks: epoch
//! pages, raw markers, drafts and repair droplets. They are never rewritten.

use std::fs;

use cistern_code::{DropletId, Manifest};
use cistern_store::Store;
use cistern_store::format::{Preamble, encode_record, parse_record};
use tempfile::TempDir;

use crate::chain::{Chain, SLICE_ID, assert_droplets_match, build_parameters};
use crate::directories::read_tree;
use crate::workload::{BLOCK_COUNT, Promises, Workload};

/// The files from which a release infers that a directory is its own.
pub const IDENTIFYING_NAMES: [&str; 3] = ["format", "identity.key", "headers/tip"];
const REPAIR_DROPLET: DropletId = DropletId { slice: SLICE_ID, slot: 12 };

/// Returns one epoch that is large enough for a repair droplet.
fn create_repair_chain() -> Chain {
    let mut parameters = build_parameters(8 << 20, 4096);
    parameters.coding.slice_count = 200;
    Chain::with_parameters(&parameters, 128, 64 << 10, 1)
}

fn create_draft() -> Manifest {
    Manifest { validator_height: 3, slice_hashes: vec![7; 32], signatures: Vec::new() }
}

fn open_fixture(name: &str, chain: &Chain) -> (TempDir, Store) {
    let directory = tempfile::tempdir().unwrap();
    let source = format!("{}/tests/fixtures/0.1.0/{name}", env!("CARGO_MANIFEST_DIR"));
    for (path, contents) in read_tree(source.as_ref()) {
        let target = directory.path().join(path.strip_prefix(&source).unwrap());
        contents.map_or_else(|| fs::create_dir_all(&target), |bytes| fs::write(&target, bytes)).unwrap();
    }
    // Git keeps no empty directory, and a missing `raw/` counts as a loss.
    fs::create_dir_all(directory.path().join("raw")).unwrap();
    let store = Store::open(&directory, &chain.genesis).unwrap();
    assert_eq!(store.check_integrity().unwrap().damage, []);
    (directory, store)
}

#[test]
fn epoch_pages_raw_markers_and_drafts_of_the_first_release_open_whole() {
    let workload = Workload::new();
    let (_directory, store) = open_fixture("workload", &workload.chain);
    workload.assert_promises_kept(&store, &Promises::default());
    assert_eq!(store.get_next_height(), BLOCK_COUNT);
    assert_eq!(Vec::from_iter(store.get_raw_heights()), [514..516, 517..519]);
    assert_eq!(Vec::from_iter(store.get_slice_epochs()), [3..4, 254..257]);
    assert_eq!(Vec::from_iter(store.get_saved_epochs().into_iter().flatten()), [254, 255, 256]);
    assert_eq!(store.read_manifest_drafts(3).unwrap(), [create_draft()]);
}

#[test]
fn repair_droplets_of_the_first_release_open_whole() {
    let chain = create_repair_chain();
    let (_directory, store) = open_fixture("repair", &chain);
    let ids = DropletId::list_slice(SLICE_ID).chain([REPAIR_DROPLET]);
    assert_droplets_match(&store, 0, &chain.encode_droplets(0, ids));
}

/// Encodes the record `data` with `version`, and returns its previous version.
pub fn replace_version(data: &mut Vec<u8>, version: u32) -> u32 {
    let preamble = Preamble::parse(data).unwrap();
    *data = encode_record(&Preamble { version, ..preamble }, parse_record(data, &preamble).unwrap());
    preamble.version
}
