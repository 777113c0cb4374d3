//! The ledger on generated chains, and on blocks of public chains.

mod public_blocks;
mod validators;

use bytes::Bytes;
use cistern_cometbft::{ChainBuilder, Converter, GenesisFile, SourceError};
use cistern_ledger::*;

const FIRST_HEIGHT: u64 = 5000;

/// Appends a block with a transaction of `byte_count` bytes.
fn append_block(builder: &mut ChainBuilder, byte_count: usize, next_powers: Option<&[u64]>) {
    let height = builder.get_next_height();
    let transaction = (0..byte_count).map(|index| (index as u64 * height % 251) as u8).collect();
    // Blocks may follow each other at once.
    builder.append_block(height / 2 * 10_000, vec![transaction], next_powers);
}

fn build_genesis(builder: &ChainBuilder) -> Genesis {
    GenesisFile::parse(&builder.get_genesis_file().to_toml()).unwrap().unwrap().build_genesis().unwrap()
}

fn encode_stream(builder: &ChainBuilder, mut converter: Converter) -> Vec<u8> {
    let mut stream = Vec::new();
    converter.write_records(builder, builder.get_next_height(), (usize::MAX, false), &mut stream).unwrap();
    stream
}

fn convert_chain(builder: &ChainBuilder) -> Vec<Record> {
    let converter = Converter::start(builder, FIRST_HEIGHT, FIRST_HEIGHT).unwrap();
    let (genesis, mut stream) = (build_genesis(builder), Bytes::from(encode_stream(builder, converter)));
    Vec::from_iter(std::iter::from_fn(|| match parse_record(&*genesis.ledger, &mut stream).unwrap() {
        Parsed::Complete(record) => Some(record),
        Parsed::Incomplete { .. } => None,
    }))
}

fn verify_chain(builder: &ChainBuilder, records: &[Record]) -> Result<VerifiedHeaders, ChainError> {
    let ledger = build_genesis(builder).ledger;
    verify_records(&*ledger, &ChainCursor::new(&*ledger), records, |_| None)
}

#[test]
fn ledger_conforms() {
    let mut builder = ChainBuilder::new(FIRST_HEIGHT, &[30, 20, 20, 10]);
    append_block(&mut builder, 0, None);
    append_block(&mut builder, 70_000, Some(&[30, 20, 22, 10]));
    append_block(&mut builder, 700_000, Some(&[30, 20, 22, 0, 5]));
    append_block(&mut builder, 100, Some(&[0, 0, 22, 0, 5, 40]));
    append_block(&mut builder, 200_000, Some(&[0, 0, 22, 0, 6, 40]));
    append_block(&mut builder, 0, None);
    let (ledger, records) = (build_genesis(&builder).ledger, convert_chain(&builder));
    let handovers = records.iter().filter(|record| ledger.get_handover(&record.header).is_some());
    assert_eq!(Vec::from_iter(handovers.map(|record| record.header.height)), [0, 3]);
    assert_eq!(conformance::check_ledger(&*ledger, &records), Ok(()));
}

#[test]
fn false_body_length_is_a_lie_at_any_height() {
    let mut builder = ChainBuilder::new(FIRST_HEIGHT, &[1]);
    [100, 70_000, 100].into_iter().for_each(|byte_count| append_block(&mut builder, byte_count, None));
    let records = convert_chain(&builder);
    assert_eq!(verify_chain(&builder, &records).unwrap().get_heights(), 0..3);
    for height in 0..3 {
        let mut records = records.clone();
        // With 64 more bytes, the proof keeps its size.
        let header = &mut records[height].header;
        header.compact[..4].copy_from_slice(&(header.body_length as u32 + 64).to_le_bytes());
        assert!(verify_chain(&builder, &records).unwrap_err().is_proven_lie());
    }
}

#[test]
fn readiness_allows_for_twice_the_expected_pace() {
    let ledger = build_genesis(&ChainBuilder::new(FIRST_HEIGHT, &[1])).ledger;
    assert_eq!((ledger.get_block_interval_ms(), get_readiness_interval_ms(&*ledger)), (5000, 2500));
}

#[test]
fn converter_continues_at_any_height_with_the_same_records() {
    let mut builder = ChainBuilder::new(FIRST_HEIGHT, &[100, 100]);
    (0..300).for_each(|index| append_block(&mut builder, 0, Some(&[100, 100 + index / 2])));
    let (ledger, records) = (build_genesis(&builder).ledger, convert_chain(&builder));
    for index in [1, 2, 256, 257, 290] {
        let (next_height, mut expected) = (FIRST_HEIGHT + index as u64, Vec::new());
        records[index..].iter().for_each(|record| write_record(&*ledger, record, &mut expected));
        assert!(
            encode_stream(&builder, Converter::start(&builder, FIRST_HEIGHT, next_height).unwrap())
                == expected
        );
        let checkpoint = Converter::get_checkpoint(FIRST_HEIGHT, next_height).unwrap() - FIRST_HEIGHT;
        let headers = Vec::from_iter(
            records[checkpoint as usize..index].iter().map(|record| record.header.compact.to_vec()),
        );
        assert!(
            encode_stream(&builder, Converter::resume(FIRST_HEIGHT, next_height, &headers).unwrap())
                == expected
        );
    }
    builder.prune_blocks(5280);
    let error = Converter::start(&builder, FIRST_HEIGHT, 5290).unwrap_err();
    assert_eq!(error, SourceError::Pruned { height: 5257, lowest_height: 5280 });
}

#[test]
fn invalid_genesis_values_are_named() {
    let text = ChainBuilder::new(FIRST_HEIGHT, &[1, 2]).get_genesis_file().to_toml();
    let pin = format!("pin = \"4999:{}\"\nnetwork", "00".repeat(32));
    for (old_text, new_text, cause) in [
        ("first_height = 5000", "first_height = 0", "first_height is 0"),
        ("voting_power = 1", "voting_power = 0", "voting_power is positive"),
        ("max_validator_count = 200", "max_validator_count = 1", "validators has 2 entries"),
        ("network", "netwrok", "unknown field `netwrok`"),
        ("network", &pin, "4999 is below the chain's first height"),
    ] {
        let result = GenesisFile::parse(&text.replace(old_text, new_text))
            .and_then(|file| file.unwrap().build_genesis());
        assert!(result.unwrap_err().to_string().contains(cause), "{cause}");
    }
}
