//! A branch of the current validators that ends within damaged or lost headers.

use std::fs;

use cistern_ledger::{BlockPin, ChainParameters, CodingParameters, reference, verify_records};
use cistern_node::SubmitError;
use cistern_node::internal::{ImportConfig, ImportInput, check_not_halted, clear_halt, import_blocks};
use cistern_store::Store;

use crate::chain::Chain;
use crate::harness::Harness;

const LONG_BLOCK_COUNT: u64 = 1600;

/// The branches differ in their timestamps from height 500 on, and in the body of that height if `has_other_body`.
fn generate_branches(block_count: u64, has_other_body: bool) -> [Chain; 2] {
    [false, true].map(|is_fork| {
        let mut builder = reference::ChainBuilder::new(&ChainParameters::default()).unwrap();
        let genesis = builder.get_genesis().clone();
        let append_block = |height| {
            let body = vec![u8::from(is_fork && has_other_body && height == 500)];
            let timestamp_ms = (height + 1) * 5000 + u64::from(is_fork && height >= 500);
            builder.append_block(timestamp_ms, body.into(), [505, 509, block_count - 1].contains(&height))
        };
        Chain { genesis, records: (0..block_count).map(append_block).collect(), epochs: Vec::new() }
    })
}

/// Returns a node with the headers of `chain`, from which it first removes the certificates of `uncertified_heights`.
fn start_node(chain: &mut Chain, uncertified_heights: &[usize]) -> Harness {
    uncertified_heights.iter().for_each(|&height| chain.records[height].certificate = None);
    let mut harness = Harness::new(&chain.genesis);
    harness.append_headers(0, chain.encode_headers(0..chain.records.len() as u64)).unwrap();
    harness
}

/// Leaves the headers of heights 257 to 512 damaged, and possibly later ones.
fn damage_headers(harness: &mut Harness, chain: &Chain) {
    harness.store.sync().unwrap();
    fs::write(harness.directory.path().join("headers/0000000000.pack"), "").unwrap();
    harness.store.check_integrity().unwrap();
    harness.store.add_anchors([BlockPin { height: 256, id: chain.records[256].header.id }]);
    harness.append_headers(0, chain.encode_headers(0..257)).unwrap();
    assert_eq!(harness.next_height, 257);
}

fn assert_only_held_chain_restores(mut harness: Harness, chain: &Chain, fork: &Chain) {
    damage_headers(&mut harness, chain);
    let result = harness.submit_blocks(fork.encode_stream(257..506));
    assert!(matches!(result, Err(SubmitError::Gap { .. })), "{result:?}");
    for heights in [257..506, 506..510] {
        harness.append_headers(heights.start, fork.encode_headers(heights)).unwrap();
        harness.store.read_headers(500..501).unwrap_err();
    }
    let block_count = chain.records.len() as u64;
    assert_eq!(harness.submit_blocks(chain.encode_stream(0..block_count)), Ok(block_count));
    check_not_halted(&harness.store).unwrap();
}

#[test]
fn fork_does_not_replace_damaged_headers_whatever_else_is_stored() {
    let cases: [(u64, &[usize], bool); 4] = [
        (600, &[505, 509], false),
        (LONG_BLOCK_COUNT, &[509], false),
        (LONG_BLOCK_COUNT, &[505, 509], true),
        (LONG_BLOCK_COUNT, &[505, 509], false),
    ];
    for (block_count, uncertified_heights, has_bodies) in cases {
        let [mut chain, fork] = generate_branches(block_count, has_bodies);
        let mut harness = start_node(&mut chain, uncertified_heights);
        if has_bodies {
            harness.store_bodies(490..510, chain.concatenate_bodies(490..510)).unwrap();
        }
        assert_only_held_chain_restores(harness, &chain, &fork);
    }
}

#[test]
fn pending_headers_of_a_peer_do_not_affect_submissions() {
    let [mut chain, fork] = generate_branches(600, true);
    let mut harness = start_node(&mut chain, &[]);
    harness.submit_blocks(chain.encode_stream(0..600)).unwrap();
    damage_headers(&mut harness, &chain);
    harness.append_headers(257, fork.encode_headers(257..506)).unwrap();
    let expected = SubmitError::Gap { first_height: 506, next_height: 257 };
    assert_eq!(harness.submit_blocks(chain.encode_stream(506..510)), Err(expected));
    assert_eq!(harness.submit_blocks(chain.encode_stream(257..600)), Ok(600));
    assert_eq!(harness.next_height, 600);
}

#[test]
fn fork_does_not_replace_damaged_headers_of_which_nothing_else_is_stored() {
    let [mut chain, fork] = generate_branches(LONG_BLOCK_COUNT, true);
    let mut harness = start_node(&mut chain, &[505, 509]);
    damage_headers(&mut harness, &chain);
    _ = harness.append_headers(257, fork.encode_headers(257..506));
    assert!(harness.store.read_headers(500..501).is_err());
}

#[test]
fn cleared_branch_does_not_replace_damaged_headers() {
    let [mut chain, fork] = generate_branches(LONG_BLOCK_COUNT, true);
    let mut harness = start_node(&mut chain, &[505, 509]);
    harness.append_headers(505, fork.encode_headers(505..506)).unwrap_err();
    clear_halt(&harness.store, None).unwrap().pin.unwrap();
    damage_headers(&mut harness, &chain);
    harness.append_headers(257, fork.encode_headers(257..506)).unwrap();
    harness.store.read_headers(257..258).unwrap_err();
}

#[test]
fn import_of_a_fork_does_not_replace_damaged_headers() {
    let ([chain, fork], directory) = (generate_branches(600, true), tempfile::tempdir().unwrap());
    let [data_directory, archive_path] = ["data", "archive"].map(|name| directory.path().join(name));
    let import_stream = |stream| {
        fs::write(&archive_path, stream).unwrap();
        let config = ImportConfig {
            genesis: chain.genesis.clone(),
            data_directory: data_directory.clone(),
            slice_id: None,
            inputs: vec![ImportInput::Path(archive_path.clone())],
            memory_limit_bytes: 0,
        };
        import_blocks(config, |_| {})
    };
    let read_block_id = || Store::open_read_only(&data_directory, &chain.genesis).unwrap().read_block_id(505);
    import_stream(chain.encode_stream(0..600)).unwrap();
    fs::write(data_directory.join("headers/0000000000.pack"), "").unwrap();
    import_stream(fork.encode_stream(0..506)).unwrap_err();
    read_block_id().unwrap_err();
    import_stream(chain.encode_stream(0..513)).unwrap();
    assert_eq!(read_block_id().unwrap(), Some(chain.records[505].header.id));
}

#[test]
fn fork_does_not_replace_a_lost_tip_and_halts_the_node_at_its_height() {
    let ([chain, fork], directory) = (generate_branches(510, true), tempfile::tempdir().unwrap());
    let (ledger, store) = (&*chain.genesis.ledger, Store::open(&directory, &chain.genesis).unwrap());
    store
        .append_headers(&verify_records(ledger, &store.get_cursor(), &chain.records, |_| None).unwrap())
        .unwrap();
    drop(store);
    fs::remove_file(directory.path().join("headers/tip")).unwrap();
    let mut harness = Harness::open(directory, &chain.genesis, u64::MAX);
    harness.append_headers(257, fork.encode_headers(257..506)).unwrap();
    harness.submit_blocks(fork.encode_stream(257..506)).unwrap_err();
    check_not_halted(&harness.store).unwrap();
    harness.append_headers(257, fork.encode_headers(257..510)).unwrap_err();
    check_not_halted(&harness.store).unwrap_err();
    assert_eq!(harness.store.get_next_height(), 257);
    clear_halt(&harness.store, None).unwrap();
    harness.append_headers(257, chain.encode_headers(257..510)).unwrap();
    assert_eq!(harness.next_height, 510);
}

#[test]
fn responses_through_the_reported_anchor_restore_headers_although_epochs_end_between_certificates() {
    let coding = CodingParameters { epoch_bytes: 8 << 20, ..Default::default() };
    let mut builder =
        reference::ChainBuilder::new(&ChainParameters { coding, ..Default::default() }).unwrap();
    let genesis = builder.get_genesis().clone();
    let append_block =
        |height: u64| builder.append_block((height + 1) * 5000, vec![0; 20_000].into(), height == 1599);
    let mut chain = Chain { genesis, records: (0..1600).map(append_block).collect(), epochs: Vec::new() };
    let mut harness = start_node(&mut chain, &[]);
    assert!((257..512).contains(&harness.store.get_epoch(0).unwrap().last_height));
    damage_headers(&mut harness, &chain);
    while let Some(anchor_height) = harness.inventory.anchor_height {
        let heights = harness.next_height..(anchor_height.next_multiple_of(256) + 1).min(1600);
        harness.append_headers(heights.start, chain.encode_headers(heights.clone())).unwrap();
        assert!(harness.next_height > heights.start, "the headers of {heights:?} restore nothing");
    }
    assert_eq!(harness.next_height, 1600);
}
