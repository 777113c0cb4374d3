//! Block stream framing, and the vectors that an independent implementation wrote.

mod common;

use std::sync::LazyLock;

use bytes::Bytes;
use cistern_ledger::{
    ChainCursor, FormatError, Genesis, Parsed, RecordParser, VerifiedBody, parse_record, verify_records,
};
use common::{TestChain, build_chains};
use proptest::prelude::*;

static CHAINS: LazyLock<[TestChain; 2]> = LazyLock::new(|| build_chains(101, None));

#[test]
fn reference_vectors_verify_and_encode_identically() {
    let stream = include_bytes!("vectors/chain.blocks");
    let ledger = Genesis::parse(include_str!("vectors/genesis.toml")).unwrap().ledger;
    let (mut input, mut records) = (Bytes::from_static(stream), Vec::new());
    while let Parsed::Complete(record) = parse_record(&*ledger, &mut input).unwrap() {
        VerifiedBody::verify(&*ledger, &record.header, record.body.clone()).unwrap();
        records.push(record);
    }
    let verified = verify_records(&*ledger, &ChainCursor::new(&*ledger), &records, |_| None).unwrap();
    let cursor = verified.get_end_cursor();
    let summary = format!("{} {}", cursor.next_height, cursor.parent_id);
    assert_eq!(summary, include_str!("vectors/chain.expected").trim());
    assert_eq!(TestChain { ledger, records }.encode_stream(), stream);
}

#[test]
fn generated_streams_are_pinned() {
    let digests = CHAINS.each_ref().map(|chain| blake3::hash(&chain.encode_stream()).to_string());
    assert_eq!(
        digests,
        [
            "3ae1fa21d8be753a80b3f585a9d94ff9699fff7eab85ca288362ff75e639d4af",
            "7d67d35d3a3d467779aa842e57b5c366788af901d433439843de69ad0319824f"
        ]
    );
}

#[test]
fn min_length_never_exceeds_the_record() {
    for chain in &*CHAINS {
        let (stream, mut offset) = (chain.encode_stream(), 0);
        for expected_record in &chain.records {
            let mut length = 0;
            while let Parsed::Incomplete { min_length } =
                parse_record(&*chain.ledger, &mut &stream[offset..offset + length]).unwrap()
            {
                assert!(min_length > length);
                length = min_length;
            }
            let mut input = &stream[offset..offset + length];
            assert_eq!(
                parse_record(&*chain.ledger, &mut input),
                Ok(Parsed::Complete(expected_record.clone()))
            );
            assert!(input.is_empty());
            assert!((length - expected_record.body.len()) as u64 <= chain.ledger.get_max_prefix_bytes());
            offset += length;
        }
    }
}

#[test]
fn truncated_stream_names_the_offset() {
    let stream = CHAINS[0].encode_stream();
    let first_record_length = 84 + 2 + 3 * 66;
    let mut parser = RecordParser::new(CHAINS[0].ledger.clone());
    parser.push_bytes(&stream[..first_record_length + 10]);
    assert!(parser.pop_record().unwrap().is_some());
    assert_eq!(parser.pop_record(), Ok(None));
    assert_eq!(
        parser.finish(),
        Err(FormatError::TruncatedRecord { offset: first_record_length as u64, byte_count: 10 })
    );
}

#[test]
fn limits_apply_before_the_rest_of_the_record_arrives() {
    for (chain, body_length_offset, header_length) in [(&CHAINS[0], 16, 84), (&CHAINS[1], 80, 85)] {
        let get_error = |field: std::ops::Range<usize>| {
            let mut stream = chain.encode_stream();
            stream[field].fill(0xff);
            parse_record(&*chain.ledger, &mut &stream[..header_length + 2]).unwrap_err()
        };
        assert_eq!(
            get_error(body_length_offset..body_length_offset + 4),
            FormatError::BodyTooLong { height: 0, body_length: u32::MAX.into(), max_block_bytes: 2_000_000 }
        );
        let error = get_error(header_length..header_length + 2);
        assert!(matches!(error, FormatError::TooManySignatures { signature_count: 65_535, .. }));
    }
}

proptest! {
    #[test]
    fn chunk_size_does_not_change_the_records(chain_index in 0..2usize, chunk_length in 1..700usize) {
        let chain = &CHAINS[chain_index];
        let (stream, mut records) = (chain.encode_stream(), Vec::new());
        let mut parser = RecordParser::new(chain.ledger.clone());
        for chunk in stream.chunks(chunk_length) {
            parser.push_bytes(chunk);
            records.extend(std::iter::from_fn(|| parser.pop_record().unwrap()));
        }
        prop_assert_eq!(&records, &chain.records);
        prop_assert_eq!((parser.finish(), parser.get_offset()), (Ok(()), stream.len() as u64));
    }

    #[test]
    fn every_corrupt_byte_is_detected(chain_index in 0..2usize, offset: prop::sample::Index, mask in 1..=u8::MAX) {
        let (ledger, mut stream) = (&CHAINS[chain_index].ledger, CHAINS[chain_index].encode_stream());
        *offset.get_mut(&mut stream) ^= mask;
        let mut parser = RecordParser::new(ledger.clone());
        parser.push_bytes(&stream);
        let records: Vec<_> = std::iter::from_fn(|| parser.pop_record().ok()?).collect();
        let is_accepted = parser.finish().is_ok()
            && records.iter().all(|record| ledger.verify_body(&record.header, &record.body).is_ok())
            && verify_records(&**ledger, &ChainCursor::new(&**ledger), &records, |_| None).is_ok();
        prop_assert!(!is_accepted);
    }
}
