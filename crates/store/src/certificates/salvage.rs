//! Finds the entries of a damaged certificate file. A certificate proves itself, so no checksum is needed.

use bytes::Bytes;
use cistern_code::certificates::get_interval;
use cistern_ledger::Certificate;

use super::{CertificateFiles, get_file_id};
use crate::error::Result;

impl CertificateFiles {
    pub fn list_damaged_intervals(&self) -> Vec<u64> {
        self.summaries.lock().damaged_intervals.iter().copied().collect()
    }

    /// Passes the unverified entries of the preserved files of `interval` to `store_valid`, unless that was done.
    pub fn salvage_interval(
        &self,
        interval: u64,
        store_valid: impl FnOnce(Vec<(u64, Certificate)>) -> Result<()>,
    ) -> Result<()> {
        if !self.directory.is_writable() || !self.summaries.lock().damaged_intervals.contains(&interval) {
            return Ok(());
        }
        let files = {
            let _guard = self.write_lock.lock();
            self.directory.read_preserved_files(&get_file_id(interval))
        };
        let entries = files.into_iter().flat_map(|bytes| find_entries(interval, bytes.into()));
        store_valid(entries.collect())?;
        self.summaries.lock().damaged_intervals.remove(&interval);
        Ok(())
    }
}

/// Tries every offset, since the damage may have changed any length.
fn find_entries(interval: u64, bytes: Bytes) -> impl Iterator<Item = (u64, Certificate)> {
    (0..bytes.len()).filter_map(move |offset| {
        let ((height, certificate), _) = postcard::take_from_bytes::<(u64, &[u8])>(&bytes[offset..]).ok()?;
        (get_interval(height) == interval && !certificate.is_empty())
            .then(|| (height, Certificate(bytes.slice_ref(certificate))))
    })
}
