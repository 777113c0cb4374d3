//! Valid chains that the fuzz targets mutate, since random bytes never pass a hash or a signature.

use std::num::NonZeroU64;
use std::sync::LazyLock;

use bytes::Bytes;
use cistern_ledger::{ChainParameters, Genesis, Record, reference, rotating};

const BLOCK_COUNT: u64 = 8;

pub struct Chain {
    pub genesis: Genesis,
    pub records: Vec<Record>,
}

/// One chain of each built-in ledger.
pub static CHAINS: LazyLock<[Chain; 2]> = LazyLock::new(|| {
    let parameters = ChainParameters::default();
    let create_records = |append_block: &mut dyn FnMut(u64, Bytes, bool) -> Record| {
        let create_record = |height: u64| {
            let body = vec![height as u8; height as usize * 3];
            append_block(height * parameters.block_interval_ms, body.into(), height % 4 == 3)
        };
        (0..BLOCK_COUNT).map(create_record).collect()
    };
    let mut first = reference::ChainBuilder::new(&parameters).unwrap();
    let mut second = rotating::ChainBuilder::new(&parameters, NonZeroU64::new(3).unwrap()).unwrap();
    [
        Chain {
            records: create_records(&mut |time_ms, body, is_certified| {
                first.append_block(time_ms, body, is_certified)
            }),
            genesis: first.get_genesis().clone(),
        },
        Chain {
            records: create_records(&mut |time_ms, body, is_certified| {
                second.append_block(time_ms, body, is_certified)
            }),
            genesis: second.get_genesis().clone(),
        },
    ]
});

/// An offset, the number of bytes to remove there, and the bytes to insert.
pub type Edit<'a> = (u16, u8, &'a [u8]);

pub fn apply_edits(mut bytes: Vec<u8>, edits: &[Edit]) -> Vec<u8> {
    for &(offset, removed_count, inserted) in edits {
        let start = usize::from(offset) % (bytes.len() + 1);
        let end = bytes.len().min(start + usize::from(removed_count));
        bytes.splice(start..end, inserted.iter().copied());
    }
    bytes
}
