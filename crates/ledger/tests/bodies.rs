//! Body checks and range proofs.

mod common;

use std::ops::Range;

use bytes::Bytes;
use cistern_ledger::{BodyError, VerifiedBody};
use common::{create_reference_builder, create_rotating_builder};
use proptest::prelude::*;

fn generate_body(body_length: u64) -> Bytes {
    let mut body = vec![0; body_length as usize];
    blake3::Hasher::new().finalize_xof().fill(&mut body);
    body.into()
}

fn get_data<'a>(body: &'a [u8], range: &Range<u64>) -> &'a [u8] {
    &body[range.start as usize..range.end as usize]
}

#[test]
fn every_aligned_range_of_small_bodies_verifies() {
    let mut builder = create_reference_builder();
    let ledger = builder.get_genesis().ledger.clone();
    for body_length in (0..=18).flat_map(|chunk_count| [0, 1, 1023].map(|excess| chunk_count * 1024 + excess))
    {
        let record = builder.append_block(0, generate_body(body_length), false);
        let offsets: Vec<u64> = (0..body_length).step_by(1024).chain([body_length]).collect();
        let mut ranges: Vec<_> =
            offsets.iter().flat_map(|&start| offsets.iter().map(move |&end| start..end)).collect();
        ranges.retain(|range| !range.is_empty() || body_length == 0);
        let proofs = ledger.prove_ranges(&record.header, &record.body, &ranges).unwrap();
        assert_eq!(proofs.len(), ranges.len());
        for (range, proof) in ranges.into_iter().zip(proofs) {
            assert_eq!(proof.len() as u64, ledger.get_proof_length(body_length, range.clone()));
            assert_eq!(
                ledger.verify_range(&record.header, range.clone(), get_data(&record.body, &range), &proof),
                Ok(())
            );
        }
    }
}

#[test]
fn unprovable_ranges_are_refused() {
    let mut builder = create_reference_builder();
    let record = builder.append_block(0, generate_body(3000), false);
    let ledger = &builder.get_genesis().ledger;
    for (start, end) in [(1, 1024), (0, 1000), (0, 3072), (1024, 1024), (2048, 1024), (3000, 3000)] {
        let expected = BodyError::InvalidRange { height: 0, range: start..end, body_length: 3000 };
        assert_eq!(ledger.verify_range(&record.header, start..end, &[], &[]), Err(expected.clone()));
        assert_eq!(ledger.prove_ranges(&record.header, &record.body, &[0..1024, start..end]), Err(expected));
    }
}

#[test]
fn equal_bytes_do_not_verify_with_the_proof_of_another_range() {
    let mut builder = create_reference_builder();
    let record = builder.append_block(0, vec![0; 4096].into(), false);
    let ledger = &builder.get_genesis().ledger;
    let proofs = ledger.prove_ranges(&record.header, &record.body, &[0..1024, 1024..2048]).unwrap();
    let result = ledger.verify_range(&record.header, 1024..2048, &[0; 1024], &proofs[0]);
    assert_eq!(result, Err(BodyError::HashMismatch { height: 0 }));
}

#[test]
fn flat_hash_proves_only_the_whole_body() {
    let mut builder = create_rotating_builder();
    let record = builder.append_block(0, generate_body(3000), false);
    let (ledger, header, body, whole) =
        (&builder.get_genesis().ledger, &record.header, &record.body, 0..3000);
    assert_eq!((ledger.get_split_alignment(), ledger.get_proof_length(3000, whole.clone())), (None, 0));
    assert_eq!(ledger.prove_ranges(header, body, std::slice::from_ref(&whole)), Ok(vec![vec![]]));
    assert_eq!(ledger.verify_range(header, whole.clone(), body, &[]), Ok(()));
    assert_eq!(
        ledger.verify_range(header, whole.clone(), &[0; 3000], &[]),
        Err(BodyError::HashMismatch { height: 0 })
    );
    assert!(matches!(ledger.verify_range(header, whole, body, &[0]), Err(BodyError::LengthMismatch { .. })));
    assert!(matches!(
        ledger.verify_range(header, 0..1024, &body[..1024], &[]),
        Err(BodyError::InvalidRange { .. })
    ));
}

#[test]
fn body_must_have_the_length_that_the_header_states() {
    let mut builder = create_reference_builder();
    let header = builder.append_header(0, 4, blake3::hash(b"abc").as_bytes());
    let result = VerifiedBody::verify(&*builder.get_genesis().ledger, &header, Bytes::from_static(b"abc"));
    assert_eq!(result, Err(BodyError::LengthMismatch { height: 0, length: 3, expected_length: 4 }));
}

proptest! {
    #[test]
    fn range_verifies_only_with_exact_data_and_proof(
        body_length in 1..600_000u64,
        chunks: [prop::sample::Index; 2],
        offset: prop::sample::Index,
        mask in 1..=u8::MAX,
    ) {
        let mut builder = create_reference_builder();
        let record = builder.append_block(0, generate_body(body_length), false);
        let (ledger, header) = (&builder.get_genesis().ledger, &record.header);
        let [first, second] = chunks.map(|chunk| chunk.index(body_length.div_ceil(1024) as usize) as u64);
        let range = first.min(second) * 1024..body_length.min((first.max(second) + 1) * 1024);
        let ranges = std::slice::from_ref(&range);
        let corrupt_bytes = |bytes: &[u8]| {
            let mut bytes = bytes.to_vec();
            *offset.get_mut(&mut bytes) ^= mask;
            bytes
        };
        let verify_range = |data: &[u8], proof: &[u8]| ledger.verify_range(header, range.clone(), data, proof);
        let (data, proof) = (get_data(&record.body, &range), &ledger.prove_ranges(header, &record.body, ranges)?[0]);
        let mismatch = BodyError::HashMismatch { height: 0 };

        prop_assert_eq!(verify_range(data, proof), Ok(()));
        prop_assert_eq!(verify_range(&corrupt_bytes(data), proof), Err(mismatch.clone()));
        if !proof.is_empty() {
            prop_assert_eq!(verify_range(data, &corrupt_bytes(proof)), Err(mismatch.clone()));
        }
        prop_assert!(verify_range(&data[1..], proof).is_err());
        prop_assert!(verify_range(data, &[proof, &[0; 32][..]].concat()).is_err());
        prop_assert_eq!(ledger.prove_ranges(header, &corrupt_bytes(&record.body), ranges), Err(mismatch));
    }
}
