//! Test chains of both built-in ledgers.

#![allow(dead_code, reason = "each test binary uses a subset")]

use std::{num::NonZeroU64, sync::Arc};

use bytes::Bytes;
use cistern_ledger::{
    ChainCursor, ChainParameters, HeaderBatch, Ledger, Record, reference, rotating, write_record,
};

pub const BLOCK_INTERVAL_MS: u64 = 5000;
pub const HANDOVER_INTERVAL: u64 = 100;

pub struct TestChain {
    pub ledger: Arc<dyn Ledger>,
    pub records: Vec<Record>,
}

pub fn create_reference_builder() -> reference::ChainBuilder {
    reference::ChainBuilder::new(&ChainParameters::default()).unwrap()
}

pub fn create_rotating_builder() -> rotating::ChainBuilder {
    rotating::ChainBuilder::new(&ChainParameters::default(), NonZeroU64::new(HANDOVER_INTERVAL).unwrap())
        .unwrap()
}

/// Builds a chain of each ledger in which every tenth block is certified. Bodies from `fork_height` on
/// differ from those of a chain without a fork.
pub fn build_chains(block_count: u64, fork_height: Option<u64>) -> [TestChain; 2] {
    let build_records = |append_block: &mut dyn FnMut(u64, Bytes, bool) -> Record| {
        let build_record = |height: u64| {
            let is_forked = fork_height.is_some_and(|fork_height| height >= fork_height);
            let body = vec![height as u8; (height % 7) as usize + usize::from(is_forked)];
            append_block(height * BLOCK_INTERVAL_MS, body.into(), height.is_multiple_of(10))
        };
        (0..block_count).map(build_record).collect()
    };
    let (mut reference, mut rotating) = (create_reference_builder(), create_rotating_builder());
    [
        TestChain {
            records: build_records(&mut |timestamp_ms, body, is_certified| {
                reference.append_block(timestamp_ms, body, is_certified)
            }),
            ledger: reference.get_genesis().ledger.clone(),
        },
        TestChain {
            records: build_records(&mut |timestamp_ms, body, is_certified| {
                rotating.append_block(timestamp_ms, body, is_certified)
            }),
            ledger: rotating.get_genesis().ledger.clone(),
        },
    ]
}

impl TestChain {
    pub fn build_cursor(&self, next_height: usize) -> ChainCursor {
        let mut cursor = ChainCursor::new(&*self.ledger);
        self.records[..next_height].iter().for_each(|record| cursor.advance(&*self.ledger, &record.header));
        cursor
    }

    pub fn build_batch(&self, heights: std::ops::RangeInclusive<usize>) -> HeaderBatch {
        HeaderBatch::from_records(&self.records[heights]).unwrap()
    }

    pub fn encode_stream(&self) -> Vec<u8> {
        let mut stream = Vec::new();
        self.records.iter().for_each(|record| write_record(&*self.ledger, record, &mut stream));
        stream
    }
}
