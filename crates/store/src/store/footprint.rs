//! Compares the files that a chain forces a node to keep with the storage cap.

use super::Store;
use crate::file_id::FileKind;

const CAP_PERCENT: f64 = 1.5;
/// What the cap allows beside its share of history.
const FIXED_ALLOWANCE_BYTES: f64 = (1 << 20) as f64;

impl Store {
    /// Returns why the chain does not fit the storage cap, if the slices and the headers of its sealed epochs exceed it.
    pub fn describe_cap_excess(&self) -> Option<String> {
        let (sealed_bytes, block_count) = self.headers.inspect_epochs(|epochs| {
            Some((epochs.iter().map(|epoch| epoch.body_bytes).sum::<u64>(), epochs.last()?.last_height + 1))
        })?;
        let header_bytes = self.directory.get_total_bytes(&[FileKind::HeaderPack]) / self.get_next_height();
        let slice_bytes = self.directory.get_total_bytes(&[FileKind::Slice]);
        let compute_percent = |byte_count: f64| byte_count * 100.0 / sealed_bytes as f64;
        let stored_bytes = (header_bytes * block_count + slice_bytes) as f64;
        (compute_percent(stored_bytes - FIXED_ALLOWANCE_BYTES) > CAP_PERCENT).then(|| {
            format!(
                "slices and headers take {:.2}% of sealed history, over the cap of {CAP_PERCENT}%: for a mean body of {} \
                 bytes, every node keeps {header_bytes} bytes of headers, handovers and their certificates; a new network \
                 can make slices smaller with a larger coding.symbol_count",
                compute_percent(stored_bytes),
                sealed_bytes / block_count,
            )
        })
    }
}
