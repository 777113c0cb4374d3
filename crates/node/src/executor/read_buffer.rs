//! The verified bodies that stay in memory for a delivery, and never reach the store. The protocol bounds their size.

use std::collections::BTreeMap;

use bytes::Bytes;
use cistern_ledger::VerifiedBody;
use parking_lot::Mutex;
use rangemap::RangeSet;

#[derive(Default)]
pub(super) struct ReadBuffer(Mutex<BTreeMap<u64, Bytes>>);

impl ReadBuffer {
    pub(super) fn insert_body(&self, body: &VerifiedBody) {
        self.0.lock().insert(body.get_height(), body.as_bytes().clone());
    }

    pub(super) fn get_body(&self, height: u64) -> Option<Bytes> {
        self.0.lock().get(&height).cloned()
    }

    pub(super) fn list_heights(&self) -> RangeSet<u64> {
        self.0.lock().keys().map(|&height| height..height + 1).collect()
    }

    pub(super) fn discard_bodies(&self, heights: &RangeSet<u64>) {
        self.0.lock().retain(|height, _| !heights.contains(height));
    }
}
