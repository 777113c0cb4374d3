//! Finds the entries of a damaged certificate file. A certificate proves itself, so no checksum is needed.

use bytes::Bytes;
use cistern_code::certificates::get_interval;
use cistern_ledger::Certificate;

use super::{CertificateFiles, get_file_id};
use crate::error::Result;
use crate::format::{self, FRAME_HEADER_BYTES, PREAMBLE_BYTES};

/// A file's payload starts with the number of its raw certificates, in one or two bytes.
const COUNT_OFFSET: usize = PREAMBLE_BYTES + FRAME_HEADER_BYTES;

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
        store_valid(entries.map(|(_, height, certificate)| (height, certificate)).collect())?;
        self.summaries.lock().damaged_intervals.remove(&interval);
        Ok(())
    }

    /// Returns a lower bound on the heights that the damaged or unreadable file of `interval` had, and whether that is
    /// the stored count of its raw certificates.
    pub fn count_former_heights(
        &self,
        interval: u64,
        is_valid: impl Fn(u64, Certificate) -> bool,
    ) -> (u32, bool) {
        let files = self.directory.read_preserved_files(&get_file_id(interval));
        files
            .into_iter()
            .map(|bytes| self.count_file_heights(interval, bytes.into(), &is_valid))
            .max()
            .unwrap_or((1, false))
    }

    fn count_file_heights(
        &self,
        interval: u64,
        bytes: Bytes,
        is_valid: impl Fn(u64, Certificate) -> bool,
    ) -> (u32, bool) {
        let (mut intact_count, mut first_offset, mut last_height) = (0, None, None);
        for (offset, height, certificate) in find_entries(interval, bytes.clone()) {
            // A shard can repeat earlier entries.
            if Some(height) > last_height && is_valid(height, certificate) {
                (intact_count, last_height) = (intact_count + 1, Some(height));
                first_offset.get_or_insert(offset);
            }
        }
        let Some(first_offset) =
            first_offset.filter(|offset| (COUNT_OFFSET..=COUNT_OFFSET + 2).contains(offset))
        else {
            // The first entry is lost.
            return (intact_count + 1, false);
        };
        // The stored count has no checksum of its own. It is used if the bytes on both sides are intact, unless it is the
        // only damage.
        let repaired =
            [&bytes[..COUNT_OFFSET], &format::encode_value(&intact_count), &bytes[first_offset..]].concat();
        if format::parse_record(&repaired, &self.directory.get_preamble(&get_file_id(interval))).is_ok() {
            return (intact_count, true);
        }
        let stored_count = format::parse_value::<u32>(&bytes[COUNT_OFFSET..first_offset]).ok();
        let stored_count = stored_count.filter(|_| format::parse_record_length(&bytes).is_ok());
        // The count may be damaged too, so it is exact only if the intact entries of a whole file confirm it.
        let is_whole = format::parse_record_length(&bytes).is_ok_and(|length| length == bytes.len() as u64);
        let count = stored_count.unwrap_or(intact_count);
        (count, is_whole && count == intact_count + 1)
    }
}

/// Tries every offset, since the damage may have changed any length. Each item starts with its offset.
fn find_entries(interval: u64, bytes: Bytes) -> impl Iterator<Item = (usize, u64, Certificate)> {
    (0..bytes.len()).filter_map(move |offset| {
        let ((height, certificate), _) = postcard::take_from_bytes::<(u64, &[u8])>(&bytes[offset..]).ok()?;
        (get_interval(height) == interval && !certificate.is_empty())
            .then(|| (offset, height, Certificate(bytes.slice_ref(certificate))))
    })
}
