//! An edited response to a header request yields no false header, and cannot halt the node as a conflict.
#![no_main]

use cistern_fuzz::{CHAINS, Edit, apply_edits};
use cistern_ledger::{ChainCursor, ChainError, HeaderBatch, verify_batch};

libfuzzer_sys::fuzz_target!(|input: (bool, u8, Vec<Edit>)| {
    let (is_rotating, held_count, edits) = input;
    let chain = &CHAINS[usize::from(is_rotating)];
    let ledger = &*chain.genesis.ledger;
    let payload = postcard::to_vec(&HeaderBatch::from_records(&chain.records).unwrap()).unwrap();
    let Ok(batch) = postcard::from_bytes::<HeaderBatch>(&apply_edits(payload, &edits)) else { return };

    let mut cursor = ChainCursor::new(ledger);
    for record in &chain.records[..usize::from(held_count) % (chain.records.len() + 1)] {
        cursor.advance(ledger, &record.header);
    }
    match verify_batch(ledger, &cursor, &batch, |height| Some(chain.records[height as usize].header.id)) {
        Ok(verified) => {
            for header in verified.get_headers() {
                assert_eq!(*header, chain.records[header.height as usize].header);
            }
        }
        Err(error) => assert!(!matches!(error, ChainError::Conflict { .. }), "{error}"),
    }
});
