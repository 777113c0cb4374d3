//! An edited block stream, in chunks of any size, yields no verified block that differs from the true one.
#![no_main]

use cistern_fuzz::{CHAINS, Edit, apply_edits};
use cistern_ledger::{ChainCursor, RecordParser, VerifiedBody, verify_records, write_record};

libfuzzer_sys::fuzz_target!(|input: (bool, u8, Vec<Edit>)| {
    let (is_rotating, chunk_bytes, edits) = input;
    let chain = &CHAINS[usize::from(is_rotating)];
    let ledger = &*chain.genesis.ledger;
    let mut stream = Vec::new();
    chain.records.iter().for_each(|record| write_record(ledger, record, &mut stream));

    let (mut parser, mut records) = (RecordParser::new(chain.genesis.ledger.clone()), Vec::new());
    for chunk in apply_edits(stream, &edits).chunks(usize::from(chunk_bytes) + 1) {
        parser.push_bytes(chunk);
        records.extend(std::iter::from_fn(|| parser.pop_record().ok()?));
    }
    if verify_records(ledger, &ChainCursor::new(ledger), &records, |_| None).is_ok() {
        for (index, record) in records.into_iter().enumerate() {
            let expected = &chain.records[index];
            assert_eq!(record.header, expected.header);
            let is_true_body = record.body == expected.body;
            assert_eq!(VerifiedBody::verify(ledger, &record.header, record.body).is_ok(), is_true_body);
        }
    }
});
