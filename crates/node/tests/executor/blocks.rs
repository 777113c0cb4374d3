//! Headers and raw bodies: from peers, from the ledger, and to peers.

use std::sync::atomic::Ordering;

use cistern_code::DropletId;
use cistern_ledger::HeaderBatch;
use cistern_node::SubmitError;
use cistern_node::internal::load_stored_state;
use cistern_protocol::{BlockOrigin, Job, JobError, Outcome, Refusal, Request};
use cistern_store::Store;
use rangemap::RangeSet;

use crate::chain::{BLOCK_COUNT, Chain};
use crate::harness::Harness;

#[test]
fn overlapping_header_batches_extend_the_chain() {
    for chain in [Chain::new(), Chain::generate_rotating()] {
        let mut harness = Harness::new(&chain.genesis);
        for (heights, expected_next_height) in
            [(0..300, 300), (100..200, 300), (250..BLOCK_COUNT, BLOCK_COUNT)]
        {
            harness.append_headers(heights.start, chain.encode_headers(heights)).unwrap();
            assert_eq!(harness.next_height, expected_next_height);
        }
        assert_eq!(harness.epochs, chain.epochs);
        let expected: Vec<u64> =
            chain.get_records(250..260).iter().map(|record| record.header.body_length).collect();
        let outcome = harness.run_job(Job::LoadBodyLengths(250..260));
        assert!(
            matches!(outcome, Outcome::BodyLengthsLoaded { first_height: 250, result: Ok(lengths) } if lengths == expected)
        );
    }
}

#[test]
fn false_header_batches_are_lies_and_certified_forks_are_conflicts() {
    let chain = Chain::new();
    let mut harness = Harness::new(&chain.genesis);
    harness.append_headers(0, chain.encode_headers(0..100)).unwrap();
    let valid = chain.encode_headers(100..200);
    let mut altered = valid.clone();
    altered[500] ^= 1;
    let false_payloads = [
        Vec::new(),
        valid[..valid.len() - 1].to_vec(),
        [&valid[..], &[0]].concat(),
        altered,
        chain.encode_headers(90..200),
        chain.encode_headers(110..200),
        chain.encode_headers(100..195),
        Chain::generate(1, 0).encode_headers(100..200),
    ];
    for (index, payload) in false_payloads.into_iter().enumerate() {
        let result = harness.append_headers(100, payload);
        assert!(matches!(result, Err(JobError::Lie(_))), "payload {index}: {result:?}");
    }
    let fork = Chain::generate(0, 1);
    for heights in [0..50, 100..200] {
        assert!(matches!(
            harness.append_headers(heights.start, fork.encode_headers(heights)),
            Err(JobError::Conflict(_))
        ));
    }
    assert_eq!(harness.store.get_next_height(), 100);
}

#[test]
fn damaged_headers_move_the_tip_back_until_they_are_appended_again() {
    let chain = Chain::new();
    let mut harness = Harness::with_headers(&chain);
    harness.damage_file("headers");
    let request = Request::Headers { heights: 0..BLOCK_COUNT };
    assert_eq!(harness.serve_request(request.clone()), Err(Refusal::Unavailable));
    assert_eq!(harness.next_height, 257);

    harness.append_headers(257, chain.encode_headers(257..513)).unwrap();
    assert_eq!((harness.next_height, &harness.epochs), (BLOCK_COUNT, &chain.epochs));
    let batch: HeaderBatch = postcard::from_bytes(&harness.serve_request(request).unwrap()).unwrap();
    assert_eq!(batch.get_heights(), 0..BLOCK_COUNT);
}

#[test]
fn false_bodies_are_lies_and_a_full_disk_is_not() {
    let chain = Chain::new();
    let mut harness = Harness::with_headers(&chain);
    let valid = chain.concatenate_bodies(1..5);
    let mut altered = valid.clone();
    altered[0] ^= 1;
    for payload in [altered, valid[1..].to_vec(), [&valid[..], &[0]].concat()] {
        assert!(matches!(harness.store_bodies(1..5, payload), Err(JobError::Lie(_))));
    }
    harness.file_system.is_full.store(true, Ordering::SeqCst);
    assert!(matches!(harness.store_bodies(1..5, valid.clone()), Err(JobError::Local(_))));
    assert!(harness.inventory.raw_heights.is_empty());

    harness.file_system.is_full.store(false, Ordering::SeqCst);
    harness.store_bodies(1..5, valid.clone()).unwrap();
    assert_eq!(harness.inventory.raw_heights, RangeSet::from_iter(Some(1..5)));
    assert_eq!(harness.serve_request(Request::Bodies { heights: 1..5 }), Ok(valid));
}

#[test]
#[expect(clippy::reversed_empty_ranges, reason = "a peer can send such ranges")]
fn requests_beyond_a_limit_are_refused() {
    let mut harness = Harness::with_blocks(&Chain::new());
    harness.store_slice(0, 5, BlockOrigin::Raw).unwrap();
    let droplet = DropletId { slice: 5, slot: 0 };
    let mut requests = vec![
        Request::Bodies { heights: 0..100 },
        Request::Bodies { heights: BLOCK_COUNT - 1..BLOCK_COUNT + 1 },
        Request::Droplet { epoch: u64::MAX, droplet },
        Request::Droplet { epoch: 0, droplet: DropletId { slice: u32::MAX, slot: u32::MAX } },
    ];
    for range in [5..5, 9..2, 0..u64::MAX, u64::MAX - 1..u64::MAX, 1 << 20..(1 << 20) + 1] {
        requests.push(Request::Headers { heights: range.clone() });
        requests.push(Request::Bodies { heights: range.clone() });
        requests.push(Request::DropletRange { epoch: 0, droplet, range });
    }
    for request in requests {
        assert_eq!(harness.serve_request(request.clone()), Err(Refusal::Unavailable), "{request:?}");
    }
}

#[test]
fn submitted_blocks_are_on_disk_at_the_reply_and_repeats_change_nothing() {
    let chain = Chain::new();
    let mut harness = Harness::new(&chain.genesis);
    assert_eq!(harness.submit_blocks(chain.encode_stream(0..20)), Ok(20));
    assert_eq!(harness.submit_blocks(chain.encode_stream(5..40)), Ok(40));
    let stored_bytes = harness.store.get_stored_bytes();
    assert_eq!(harness.submit_blocks(chain.encode_stream(0..30)), Ok(40));
    assert_eq!(harness.store.get_stored_bytes(), stored_bytes);

    let state =
        load_stored_state(&Store::open_read_only(&harness.directory, &chain.genesis).unwrap()).unwrap();
    assert_eq!(state.tip.map(|tip| tip.id), Some(chain.records[39].header.id));
    assert_eq!(state.inventory, harness.inventory);
    assert_eq!(state.inventory.raw_heights, RangeSet::from_iter(Some(0..40)));
}

#[test]
fn each_refused_submission_has_its_own_error() {
    let chain = Chain::new();
    let mut harness = Harness::new(&chain.genesis);
    harness.submit_blocks(chain.encode_stream(0..10)).unwrap();
    assert_eq!(
        harness.submit_blocks(chain.encode_stream(11..20)),
        Err(SubmitError::Gap { first_height: 11, next_height: 10 })
    );
    assert_eq!(
        harness.submit_blocks(chain.encode_stream(10..25)),
        Err(SubmitError::Uncertified { height: 24 })
    );
    let valid = chain.encode_stream(10..20);
    let mut altered = valid.clone();
    *altered.last_mut().unwrap() ^= 1;
    for records in [Vec::new(), altered, valid[..valid.len() - 1].to_vec(), vec![0xff; 500]] {
        assert!(matches!(harness.submit_blocks(records), Err(SubmitError::Invalid(_))));
    }
    assert_eq!((harness.store.get_next_height(), harness.fatal_errors.len()), (10, 0));

    harness.file_system.is_full.store(true, Ordering::SeqCst);
    assert!(matches!(harness.submit_blocks(valid.clone()), Err(SubmitError::Local(_))));
    harness.file_system.is_full.store(false, Ordering::SeqCst);
    assert_eq!(harness.submit_blocks(valid), Ok(20));

    assert!(matches!(
        harness.submit_blocks(Chain::generate(0, 1).encode_stream(0..10)),
        Err(SubmitError::Conflict(_))
    ));
    assert_eq!(harness.fatal_errors.len(), 1);
}

#[test]
fn shutdown_stores_the_last_address_book() {
    let harness = Harness::new(&Chain::new().genesis);
    (0..5).for_each(|version| harness.executor.run_job(Job::SaveAddressBook(vec![version])));
    harness.executor.shutdown();
    assert_eq!(load_stored_state(&harness.store).unwrap().address_book, [4]);
}

#[test]
fn header_batch_with_excess_counts_is_a_lie_before_its_items_are_decoded() {
    let mut harness = Harness::with_headers(&Chain::new());
    for (header_count, certificate_count) in [(1u32, 2_000_000u64), (4097, 1)] {
        // The payload ends before the certificates, so decoding them would give another error.
        let fields = (0u64, cistern_ledger::BlockId([0; 32]), header_count, &[0u8; 0][..], certificate_count);
        let result = harness.append_headers(0, postcard::to_vec(&fields).unwrap());
        let expected = format!("{header_count} headers and {certificate_count} certificates");
        assert!(matches!(&result, Err(JobError::Lie(reason)) if reason.contains(&expected)), "{result:?}");
    }
}

#[test]
fn leaving_client_gets_no_body_whose_log_or_header_pack_is_deleted() {
    let (chain, request) = (Chain::new(), Request::Bodies { heights: 1..5 });
    for name in ["raw/0000000000.log", "headers/0000000000.pack"] {
        let mut harness = Harness::with_blocks(&chain);
        assert_eq!(harness.serve_client(request.clone(), true), Ok(chain.concatenate_bodies(1..5)));
        std::fs::remove_file(harness.directory.path().join(name)).unwrap();
        assert_eq!(harness.serve_client(request.clone(), true).err(), Some(Refusal::Unavailable), "{name}");
    }
}

#[test]
fn readback_of_a_leaving_client_repairs_the_frame_headers_of_its_bodies() {
    let chain = Chain::new();
    let mut harness = Harness::with_blocks(&chain);
    let (path, body) = (harness.directory.path().join("raw/0000000000.log"), chain.concatenate_bodies(2..3));
    let mut bytes = std::fs::read(&path).unwrap();
    let offset = bytes.windows(body.len()).position(|window| window == body).unwrap() - 1;
    let intact_byte = bytes[offset];
    bytes[offset] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    assert_eq!(
        harness.serve_client(Request::Bodies { heights: 1..5 }, true),
        Ok(chain.concatenate_bodies(1..5))
    );
    assert_eq!(std::fs::read(&path).unwrap()[offset], intact_byte);
}
