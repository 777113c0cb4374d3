//! Verifies each peer record once for all nodes of a thread.

use std::cell::RefCell;

use cistern_protocol::peers::PeerRecord;
use rustc_hash::FxHashMap;

thread_local! {
    static RESULTS: RefCell<FxHashMap<PeerRecord, bool>> = RefCell::default();
}

pub fn verify_record(record: &PeerRecord) -> bool {
    RESULTS.with_borrow_mut(|results| {
        *results.entry(record.clone()).or_insert_with_key(PeerRecord::has_valid_signature)
    })
}
