//! A genesis file that pins a block, beside a long-range fork.

use std::fs;
use std::ops::Range;
use std::sync::atomic::Ordering;

use cistern_ledger::{BlockPin, ChainParameters, CodingParameters, Declarations, rotating};
use cistern_node::SubmitError;
use cistern_node::internal::{
    ImportConfig, ImportError, ImportInput, ImportSummary, StopFlag, check_not_halted, import_blocks,
    import_blocks_until, load_stored_state,
};
use cistern_protocol::{JobError, Refusal, Request};
use cistern_store::{Store, StoreError};
use tempfile::TempDir;

use crate::chain::{BLOCK_COUNT, Chain};
use crate::harness::Harness;

/// Its block has no certificate.
const PIN_HEIGHT: u64 = 805;

fn generate_chain(fork_height: u64, pin: Option<BlockPin>) -> Chain {
    generate_sized_chain(fork_height, pin, 1)
}

fn generate_sized_chain(fork_height: u64, pin: Option<BlockPin>, body_bytes: usize) -> Chain {
    let parameters = ChainParameters {
        max_block_bytes: 64_000,
        declarations: Declarations { pin, ..Default::default() },
        ..Default::default()
    };
    let mut builder = rotating::ChainBuilder::new(&parameters, 300.try_into().unwrap()).unwrap();
    let records = (0..BLOCK_COUNT).map(|height| {
        builder.append_block(
            height * 5000,
            vec![u8::from(height >= fork_height); body_bytes].into(),
            height % 10 == 9,
        )
    });
    Chain { records: records.collect(), genesis: builder.get_genesis().clone(), epochs: Vec::new() }
}

/// Returns the pinned chain, and a branch that leaves it at height 50. Both have the genesis with the pin.
fn generate_branches() -> [Chain; 2] {
    let id = generate_chain(u64::MAX, None).records[PIN_HEIGHT as usize].header.id;
    [u64::MAX, 50].map(|fork_height| generate_chain(fork_height, Some(BlockPin { height: PIN_HEIGHT, id })))
}

fn offer_headers(harness: &mut Harness, chain: &Chain, heights: Range<u64>) -> Result<(), JobError> {
    harness.append_headers(heights.start, chain.encode_headers(heights))
}

fn import_range(
    directory: &TempDir,
    chain: &Chain,
    heights: Range<u64>,
) -> Result<ImportSummary, ImportError> {
    let archive = tempfile::NamedTempFile::new().unwrap();
    fs::write(&archive, chain.encode_stream(heights)).unwrap();
    let config = ImportConfig {
        genesis: chain.genesis.clone(),
        data_directory: directory.path().into(),
        slice_id: None,
        inputs: vec![ImportInput::Path(archive.path().into())],
        memory_limit_bytes: 0,
    };
    import_blocks(config, |_| {})
}

#[test]
fn newcomer_stores_only_the_ancestors_of_the_pin() {
    let [chain, fork] = generate_branches();
    let mut harness = Harness::new(&chain.genesis);
    for branch in [&fork, &chain] {
        offer_headers(&mut harness, branch, 0..800).unwrap();
        assert_eq!(harness.store.get_next_height(), 0);
    }
    // An honest peer of an abandoned branch sends the same, so this ends its requests without a ban.
    let expected = JobError::ClearedConflict { probe_height: None, common_end_height: 0 };
    assert_eq!(offer_headers(&mut harness, &fork, 769..BLOCK_COUNT), Err(expected));
    offer_headers(&mut harness, &fork, 0..BLOCK_COUNT).unwrap_err();
    for heights in [769..BLOCK_COUNT, 257..769] {
        offer_headers(&mut harness, &chain, heights.clone()).unwrap();
        assert_eq!((harness.next_height, harness.inventory.anchor_height), (0, Some(heights.start - 1)));
    }
    offer_headers(&mut harness, &fork, 0..257).unwrap_err();
    for (heights, next_height) in [(0..280, 257), (257..800, 769), (769..BLOCK_COUNT, BLOCK_COUNT)] {
        offer_headers(&mut harness, &chain, heights).unwrap();
        assert_eq!(harness.next_height, next_height);
    }
    check_not_halted(&harness.store).unwrap();
}

#[test]
fn ledger_that_obeys_next_height_stores_only_the_pinned_chain() {
    let [chain, fork] = generate_branches();
    for record_count in [10, 300, BLOCK_COUNT] {
        let mut harness = Harness::new(&chain.genesis);
        for (branch, expected_height) in [(&fork, 0), (&chain, BLOCK_COUNT)] {
            let mut height = 0;
            for _ in 0..3 * BLOCK_COUNT.div_ceil(record_count) {
                let end_height = BLOCK_COUNT.min((height + record_count) / 10 * 10);
                match harness.submit_blocks(branch.encode_stream(height..end_height)) {
                    Ok(BLOCK_COUNT) | Err(SubmitError::Invalid(_)) => break,
                    Ok(next_height) | Err(SubmitError::Gap { next_height, .. }) => height = next_height,
                    Err(error) => panic!("record_count {record_count}, height {height}: {error}"),
                }
            }
            assert_eq!(harness.store.check_integrity().unwrap().body_count, expected_height);
            assert_eq!(harness.next_height, expected_height);
        }
        check_not_halted(&harness.store).unwrap();
    }
}

#[test]
fn blocks_below_a_linked_pin_are_served_after_a_restart_while_the_tip_is_unchanged() {
    let [chain, fork] = generate_branches();
    let reopen_directory =
        |harness: Harness, genesis| Harness::open(harness.into_directory(), genesis, u64::MAX);
    let mut harness = Harness::new(&chain.genesis);
    offer_headers(&mut harness, &chain, 257..BLOCK_COUNT).unwrap();
    assert_eq!(harness.submit_blocks(chain.encode_stream(0..257)), Ok(257));
    let mut harness = reopen_directory(harness, &chain.genesis);
    assert!(harness.serve_request(Request::Bodies { heights: 0..10 }).is_ok());

    // The record gives no header a link to the pin.
    let late_fork = generate_chain(260, None);
    harness.submit_blocks(late_fork.encode_stream(257..300)).unwrap_err();
    harness.submit_blocks(fork.encode_stream(257..300)).unwrap_err();
    assert_eq!(harness.store.get_next_height(), 257);
    let mut harness = reopen_directory(harness, &late_fork.genesis);
    assert_eq!(harness.submit_blocks(late_fork.encode_stream(257..300)), Ok(300));
    let mut harness = reopen_directory(harness, &chain.genesis);
    assert_eq!(harness.serve_request(Request::Bodies { heights: 0..10 }), Err(Refusal::Unavailable));
}

#[test]
fn conflict_with_one_of_two_pins_ends_once_that_is_corrected() {
    let ([chain, fork], directory) = (generate_branches(), TempDir::new().unwrap());
    import_range(&directory, &generate_chain(u64::MAX, None), 0..100).unwrap();
    let store = Store::open(&directory, &chain.genesis).unwrap();
    let get_pin = |branch: &Chain| BlockPin { height: 150, id: branch.records[150].header.id };
    store.set_pin(get_pin(&fork)).unwrap();
    let headers = Vec::from_iter(fork.get_records(60..160).iter().map(|record| record.header.clone()));
    store.link_headers(&headers).unwrap_err();
    store.set_pin(get_pin(&chain)).unwrap();
    store.check_pins().unwrap();
}

#[test]
fn import_names_a_wrong_pin_that_follows_a_handover() {
    let pin = BlockPin { height: PIN_HEIGHT, id: generate_chain(0, None).records[0].header.id };
    let result = import_range(&TempDir::new().unwrap(), &generate_chain(u64::MAX, Some(pin)), 0..BLOCK_COUNT);
    let message = result.unwrap_err().to_string();
    assert!(message.contains(&format!("block {pin}; either the pin is wrong")), "{message}");
}

#[test]
fn import_stores_nothing_until_its_inputs_reach_the_pin() {
    let ([chain, fork], directory) = (generate_branches(), TempDir::new().unwrap());
    let read_report =
        || Store::open_read_only(&directory, &chain.genesis).unwrap().check_integrity().unwrap();
    for (branch, end_height, cause) in [
        (&fork, 100, "height 805"),
        (&chain, 800, "height 805"),
        (&fork, BLOCK_COUNT, "certified chain has block"),
    ] {
        let error = import_range(&directory, branch, 0..end_height).unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
        assert_eq!(read_report().header_count, 0);
    }
    import_range(&directory, &chain, 0..BLOCK_COUNT).unwrap();
    assert_eq!(read_report().body_count, BLOCK_COUNT);
}

#[test]
fn directory_that_contradicts_the_pin_is_refused_and_keeps_its_blocks() {
    let ([chain, _], unpinned_fork, directory) =
        (generate_branches(), generate_chain(50, None), TempDir::new().unwrap());
    import_range(&directory, &unpinned_fork, 0..BLOCK_COUNT).unwrap();
    let result = import_range(&directory, &chain, 0..BLOCK_COUNT);
    assert!(matches!(result, Err(ImportError::Store(StoreError::PinConflict { .. }))), "{result:?}");
    let store = Store::open(&directory, &unpinned_fork.genesis).unwrap();
    check_not_halted(&store).unwrap();
    assert_eq!(store.check_integrity().unwrap().body_count, BLOCK_COUNT);
}

#[test]
fn directory_that_ends_below_a_new_pin_serves_only_once_it_links() {
    let [chain, _] = generate_branches();
    for (fork_height, is_linked) in [(u64::MAX, true), (50, false)] {
        let directory = TempDir::new().unwrap();
        import_range(&directory, &generate_chain(fork_height, None), 0..400).unwrap();
        let mut harness = Harness::open(directory, &chain.genesis, u64::MAX);
        let request = Request::Headers { heights: 0..400 };
        assert_eq!(load_stored_state(&harness.store).unwrap().tip, None);
        assert_eq!(harness.serve_request(request.clone()), Err(Refusal::Unavailable));
        offer_headers(&mut harness, &chain, 513..BLOCK_COUNT).unwrap();
        assert_eq!(offer_headers(&mut harness, &chain, 257..513).is_ok(), is_linked);
        assert_eq!(harness.serve_request(request).is_ok(), is_linked);
        assert_eq!(harness.next_height, if is_linked { 513 } else { 0 });
        assert_eq!(harness.fatal_errors.iter().any(|cause| cause.contains("pinned block 805:")), !is_linked);
    }
}

#[test]
fn import_that_has_read_ahead_to_the_pin_stops_at_a_signal() {
    let coding = CodingParameters { epoch_bytes: 1 << 20, ..Default::default() };
    let mut parameters = ChainParameters { coding, max_block_bytes: 256, ..Default::default() };
    let create_builder =
        |parameters: &_| rotating::ChainBuilder::new(parameters, 300.try_into().unwrap()).unwrap();
    let mut builder = create_builder(&parameters);
    let records = Vec::from_iter(
        (0..12_289).map(|height| builder.append_block(height * 5000, vec![0; 256].into(), false)),
    );
    parameters.declarations.pin = Some(BlockPin { height: 12_288, id: records[12_288].header.id });
    let chain =
        Chain { records, genesis: create_builder(&parameters).get_genesis().clone(), epochs: Vec::new() };
    let (directory, archive, stop_flag) =
        (TempDir::new().unwrap(), tempfile::NamedTempFile::new().unwrap(), StopFlag::default());
    fs::write(&archive, chain.encode_stream(0..12_289)).unwrap();
    let config = ImportConfig {
        genesis: chain.genesis.clone(),
        data_directory: directory.path().into(),
        slice_id: None,
        inputs: vec![ImportInput::Path(archive.path().into())],
        memory_limit_bytes: 0,
    };
    let result =
        import_blocks_until(config, stop_flag.clone(), |_| stop_flag.0.store(true, Ordering::SeqCst));
    assert!(matches!(result, Err(ImportError::Interrupted)), "{result:?}");
    assert_eq!(Store::open_read_only(&directory, &chain.genesis).unwrap().get_next_height(), 4097);
}

#[test]
fn headers_of_an_abandoned_branch_lower_the_anchor_below_the_fork() {
    let pin = BlockPin { height: PIN_HEIGHT, id: generate_chain(u64::MAX, None).records[805].header.id };
    let [chain, fork] = [u64::MAX, 800].map(|fork_height| generate_chain(fork_height, Some(pin)));
    let mut harness = Harness::new(&chain.genesis);
    offer_headers(&mut harness, &chain, 800..810).unwrap();
    let expected = JobError::ClearedConflict { probe_height: None, common_end_height: 800 };
    assert_eq!(offer_headers(&mut harness, &fork, 513..810), Err(expected));
    assert_eq!(harness.inventory.anchor_height, Some(512));
}

#[test]
fn no_block_extends_a_chain_whose_header_at_a_new_pin_is_damaged() {
    let pin = BlockPin { height: 600, id: generate_chain(u64::MAX, None).records[600].header.id };
    for fork_height in [u64::MAX, 50] {
        let (branch, directory) = (generate_chain(fork_height, Some(pin)), TempDir::new().unwrap());
        import_range(&directory, &generate_chain(fork_height, None), 0..800).unwrap();
        let path = directory.path().join("headers/0000000000.pack");
        let mut bytes = fs::read(&path).unwrap();
        *bytes.iter_mut().nth_back(1000).unwrap() ^= 1;
        fs::write(path, bytes).unwrap();
        let error = import_range(&directory, &branch, 800..810).unwrap_err();
        assert!(error.to_string().contains("header of the pinned block 600:"), "{error}");
        let mut harness = Harness::open(directory, &branch.genesis, u64::MAX);
        let result = harness.submit_blocks(branch.encode_stream(800..810));
        assert_eq!(result, Err(SubmitError::Gap { first_height: 800, next_height: 513 }));
        let result = harness.submit_blocks(branch.encode_stream(513..810));
        assert_eq!(result.ok(), (fork_height == u64::MAX).then_some(810));
        assert_eq!(harness.store.get_next_height(), if fork_height == u64::MAX { 810 } else { 800 });
    }
}

#[test]
fn repeated_and_overlapping_batches_keep_the_blocks_above_a_gap() {
    let [chain, fork] = generate_branches();
    for repeated_heights in [400..600, 200..400, 300..310, 500..700] {
        let mut harness = Harness::new(&chain.genesis);
        harness.submit_blocks(fork.encode_stream(200..600)).unwrap_err();
        for heights in [200..400, 400..600, repeated_heights.clone(), 600..810] {
            harness.submit_blocks(chain.encode_stream(heights)).unwrap_err();
        }
        assert_eq!(harness.store.find_anchor_height(), Some(199), "{repeated_heights:?}");
        let blocks = harness.store.read_known_blocks(0..810).unwrap();
        assert!(blocks.iter().all(|block| chain.records[block.height as usize].header.id == block.id));
    }
}

#[test]
fn blocks_that_are_posted_above_a_gap_become_anchors_once_they_reach_the_pin() {
    let [chain, fork] = generate_branches();
    let mut harness = Harness::new(&chain.genesis);
    let mut post_blocks = |branch: &Chain, heights: Range<u64>| {
        let result = harness.submit_blocks(branch.encode_stream(heights));
        assert!(matches!(result, Err(SubmitError::Gap { next_height: 0, .. })), "{result:?}");
        harness.store.find_anchor_height()
    };
    for (branch, heights) in [(&fork, 100..200), (&chain, 200..400), (&chain, 400..600)] {
        assert_eq!(post_blocks(branch, heights), Some(PIN_HEIGHT));
    }
    assert_eq!(post_blocks(&chain, 600..810), Some(199));
    let blocks = harness.store.read_known_blocks(0..600).unwrap();
    assert_eq!(Vec::from_iter(blocks.iter().map(|block| block.height)), [199, 256, 512, 599]);
    assert!(blocks.iter().all(|block| chain.records[block.height as usize].header.id == block.id));
}

/// A submission is read in groups of 2 MiB. The first, heights 600 to 709, is valid.
#[test]
fn failed_submission_keeps_the_blocks_above_a_gap() {
    let id = generate_sized_chain(u64::MAX, None, 20_000).records[PIN_HEIGHT as usize].header.id;
    let pin = Some(BlockPin { height: PIN_HEIGHT, id });
    let [chain, fork] = [u64::MAX, 50].map(|fork_height| generate_sized_chain(fork_height, pin, 20_000));
    for second_group in [fork.encode_stream(710..810), chain.encode_stream(710..720)[..1000].to_vec()] {
        let invalid_stream = [chain.encode_stream(600..710), second_group].concat();
        let mut harness = Harness::new(&chain.genesis);
        for stream in [chain.encode_stream(200..600), invalid_stream, chain.encode_stream(600..810)] {
            harness.submit_blocks(stream).unwrap_err();
        }
        assert_eq!(harness.store.find_anchor_height(), Some(199));
    }
}
