//! Verification of header batches and records, on both ledgers.

mod common;

use std::sync::LazyLock;

use bytes::Bytes;
use cistern_ledger::{
    BlockId, ChainCursor, ChainError, ChainVerifier, FormatError, HeaderBatch, ValidatorKey, VerifiedHeaders,
    reference, verify_batch, verify_records,
};
use common::{BLOCK_INTERVAL_MS, TestChain, build_chains, create_reference_builder, create_rotating_builder};
use proptest::prelude::*;

static CHAINS: LazyLock<[TestChain; 2]> = LazyLock::new(|| build_chains(301, None));

/// Verifies `batch` on a node that holds the headers of `chain` below `next_height`.
fn verify_at(
    chain: &TestChain,
    next_height: usize,
    batch: &HeaderBatch,
) -> Result<VerifiedHeaders, ChainError> {
    let get_held_id = |height| Some(chain.records[..next_height][height as usize].header.id);
    verify_batch(&*chain.ledger, &chain.build_cursor(next_height), batch, get_held_id)
}

#[test]
fn batch_reproduces_headers_after_serialization() {
    for chain in &*CHAINS {
        let batch: HeaderBatch =
            postcard::from_bytes(&postcard::to_vec(&chain.build_batch(0..=300)).unwrap()).unwrap();
        let verified = verify_at(chain, 0, &batch).unwrap();
        assert!(verified.get_headers().iter().eq(chain.records.iter().map(|record| &record.header)));
        assert_eq!(verified.get_headers(), batch.expand_headers(&*chain.ledger).unwrap());
        assert_eq!(verified.get_header(7), Some(&chain.records[7].header));
        assert_eq!(verified.get_end_cursor(), &chain.build_cursor(301));
    }
}

#[test]
fn only_handover_headers_allocate() {
    for chain in &*CHAINS {
        for header in chain.records.iter().map(|record| &record.header) {
            assert_eq!(header.compact.spilled(), chain.ledger.get_handover(header).is_some());
        }
    }
}

#[test]
fn checkpoint_and_handover_certificates_are_required() {
    for (chain, expected_heights) in CHAINS.iter().zip([&[0, 256][..], &[0, 99, 199, 256, 299]]) {
        let batch = chain.build_batch(0..=300);
        let verified = verify_at(chain, 0, &batch).unwrap();
        let required = verified.get_certificates().iter().filter(|entry| entry.is_required());
        assert_eq!(required.map(|entry| entry.height).collect::<Vec<_>>(), expected_heights);
        for &height in expected_heights {
            let mut batch = batch.clone();
            batch.certificates.retain(|entry| entry.0 != height);
            assert_eq!(verify_at(chain, 0, &batch), Err(ChainError::MissingCertificate { height }));
        }
    }
}

#[test]
fn overlap_yields_only_new_headers() {
    for chain in &*CHAINS {
        for (heights, expected) in
            [(0..=150, 121..151), (120..=130, 121..131), (5..=120, 121..121), (5..=20, 121..121)]
        {
            assert_eq!(verify_at(chain, 121, &chain.build_batch(heights)).unwrap().get_heights(), expected);
        }
    }
}

#[test]
fn gap_is_not_a_lie() {
    let error = verify_at(&CHAINS[0], 11, &CHAINS[0].build_batch(12..=20)).unwrap_err();
    assert_eq!(error, ChainError::Gap { first_height: 12, next_height: 11 });
    assert!(!error.is_proven_lie());
}

#[test]
fn fork_is_a_conflict_only_if_certified() {
    for (chain, fork) in CHAINS.iter().zip(build_chains(61, Some(15))) {
        for (heights, expected_height) in [(41..=60, 40), (11..=60, 40), (11..=40, 40), (11..=20, 20)] {
            let mut batch = fork.build_batch(heights);
            let error = verify_at(chain, 41, &batch).unwrap_err();
            let [held_id, received_id] = [chain, &fork].map(|chain| chain.records[expected_height].header.id);
            assert_eq!(error, ChainError::Conflict { height: expected_height as u64, held_id, received_id });
            assert!(!error.is_proven_lie());

            for (height, certificate) in &mut batch.certificates {
                *certificate = chain.records[*height as usize].certificate.clone().unwrap();
            }
            assert!(matches!(verify_at(chain, 41, &batch), Err(ChainError::InvalidCertificate { .. })));
        }
    }
}

#[test]
fn fork_by_retired_validators_cannot_halt_a_node() {
    let [_, fork] = build_chains(61, Some(15));
    assert!(verify_at(&CHAINS[1], 121, &fork.build_batch(11..=60)).unwrap_err().is_proven_lie());
}

#[test]
fn handover_transfers_the_right_to_certify() {
    let (chain, builder) = (&CHAINS[1], create_rotating_builder());
    for (height, signer_height) in [(99, 100), (100, 99)] {
        let mut record = chain.records[height].clone();
        let keys = builder.derive_keys(signer_height);
        record.certificate =
            Some(ValidatorKey::certify_block(&keys, chain.ledger.get_chain_id(), record.header.id));
        let result = verify_records(&*chain.ledger, &chain.build_cursor(height), &[record], |_| None);
        assert!(matches!(result, Err(ChainError::InvalidCertificate { .. })), "height {height}: {result:?}");
    }
}

#[test]
fn handover_to_duplicate_keys_is_malformed() {
    let (ledger, header) = (&CHAINS[1].ledger, &CHAINS[1].records[99].header);
    let mut compact = header.compact.clone();
    compact.copy_within(45..77, 77);
    let error = ledger.expand_header(99, header.parent_id, &compact).unwrap_err();
    assert_eq!(error.to_string(), "height 99: malformed header: validators[1] duplicates validators[0]");
}

#[test]
fn malformed_batches_name_the_cause() {
    let chain = &CHAINS[0];
    let get_error = |modify_batch: fn(&mut HeaderBatch)| {
        let mut batch = chain.build_batch(1..=20);
        modify_batch(&mut batch);
        verify_at(chain, 1, &batch).unwrap_err()
    };
    assert_eq!(get_error(|batch| batch.header_count = 0), ChainError::Empty);
    assert_eq!(get_error(|batch| batch.first_height = u64::MAX), ChainError::Empty);
    assert_eq!(get_error(|batch| batch.certificates.truncate(1)), ChainError::UncertifiedEnd { height: 20 });
    assert_eq!(
        get_error(|batch| batch.certificates.reverse()),
        ChainError::MisplacedCertificate { height: 10 }
    );
    assert_eq!(
        get_error(|batch| batch.compact_headers = [&batch.compact_headers[..], &[0]].concat().into()),
        ChainError::TrailingBytes { byte_count: 1 }
    );
    let inflate_count = |batch: &mut HeaderBatch| {
        batch.header_count = u32::MAX;
        batch.certificates[1].0 = u32::MAX.into();
    };
    assert_eq!(get_error(inflate_count), FormatError::TruncatedHeader { height: 21 }.into());
}

#[test]
fn certified_headers_must_follow_the_chain_rules() {
    let mut builder = create_reference_builder();
    let ledger = builder.get_genesis().ledger.clone();
    let first_header = reference::build_header(0, BlockId([1; 32]), 0, 0, &[0; 32]);
    let batch =
        HeaderBatch::from_headers([&first_header], vec![(0, builder.certify_header(&first_header))]).unwrap();
    let result = verify_batch(&*ledger, builder.get_cursor(), &batch, |_| None);
    assert!(matches!(result, Err(ChainError::UnexpectedParent { height: 0, .. })));

    for (parent_timestamp_ms, timestamp_ms) in
        [(10, 9 + BLOCK_INTERVAL_MS), (10, 0), (u64::MAX - 1, u64::MAX)]
    {
        builder.append_block(parent_timestamp_ms, Bytes::new(), false);
        let cursor = builder.get_cursor().clone();
        let record = builder.append_block(timestamp_ms, Bytes::new(), true);
        let result = verify_records(&*ledger, &cursor, &[record], |_| None);
        assert!(matches!(result, Err(ChainError::EarlyTimestamp { .. })), "{result:?}");
    }
}

#[test]
fn records_must_be_linked() {
    let (chain, [fork, _]) = (&CHAINS[0], build_chains(11, Some(9)));
    let result = HeaderBatch::from_records(&[chain.records[8].clone(), chain.records[10].clone()]);
    assert_eq!(result, Err(ChainError::UnexpectedHeight { height: 10, expected_height: 9 }));
    let result = HeaderBatch::from_records(&[chain.records[9].clone(), fork.records[10].clone()]);
    assert!(matches!(result, Err(ChainError::UnexpectedParent { height: 10, .. })));
}

#[test]
fn verifier_withholds_headers_until_a_certificate_covers_them() {
    for chain in &*CHAINS {
        let mut verifier = ChainVerifier::new(ChainCursor::new(&*chain.ledger));
        let mut push_records = |heights: std::ops::Range<usize>| {
            for record in chain.records[heights].iter().cloned() {
                // A refused header must leave the verifier usable.
                verifier.push_header(&*chain.ledger, chain.records[300].header.clone(), None).unwrap_err();
                verifier.push_header(&*chain.ledger, record.header, record.certificate).unwrap();
            }
            (verifier.take_verified().get_heights(), verifier.get_uncertified_heights())
        };
        assert_eq!(push_records(0..15), (0..11, 11..15));
        assert_eq!(push_records(15..20), (11..11, 11..20));
        assert_eq!(push_records(20..21), (11..21, 21..21));
    }
}

proptest! {
    /// A liar without keys can neither get a false header accepted nor halt the node.
    #[test]
    fn corrupt_batch_yields_no_false_header_and_no_conflict(
        chain_index in 0..2usize,
        next_height in 91..120usize,
        offset: prop::sample::Index,
        mask in 1..=u8::MAX,
    ) {
        let chain = &CHAINS[chain_index];
        let mut encoding = postcard::to_vec(&chain.build_batch(91..=110)).unwrap();
        *offset.get_mut(&mut encoding) ^= mask;
        let Ok(batch) = postcard::from_bytes::<HeaderBatch>(&encoding) else { return Ok(()) };
        match verify_at(chain, next_height, &batch) {
            Ok(verified) => {
                for header in verified.get_headers() {
                    prop_assert_eq!(header, &chain.records[header.height as usize].header);
                }
                for entry in verified.get_certificates() {
                    prop_assert_eq!(Some(&entry.certificate), chain.records[entry.height as usize].certificate.as_ref());
                }
            }
            Err(error) => prop_assert!(!matches!(error, ChainError::Conflict { .. }), "{}", error),
        }
    }
}
