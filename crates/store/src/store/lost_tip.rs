//! Headers that the directory must hold, and whose last id it does not know: a release before 0.3.0 lost them, or the
//! superblock was lost with them. No hash link can prove their replacement, so it must match all that has outlived them.
//! See `journal/pinned-block.md`.

use std::ops::Range;

use cistern_code::EpochSummary;
use cistern_code::certificates::get_interval;
use cistern_ledger::{Header, VerifiedCertificate, VerifiedHeaders};

use super::Store;
use crate::error::{Result, StoreError, catch_damage};
use crate::migrate::RecentIds;

impl Store {
    /// Returns the heights of the lost headers above the durable tip and above each pin.
    pub(super) fn get_unanchored_lost_heights(&self) -> Range<u64> {
        let anchored_end = self.iter_declared_blocks().map(|block| block.height.saturating_add(1)).max();
        anchored_end.unwrap_or(0).max(self.get_next_height())
            ..self.inspect_superblock(|superblock| superblock.required_header_count)
    }

    /// Fails with [`StoreError::LostTipConflict`] if one of `headers`, which seal `epochs`, replaces such a header and
    /// contradicts the stored data of its height.
    pub(super) fn check_surviving_data(
        &self,
        headers: &VerifiedHeaders,
        epochs: &[EpochSummary],
    ) -> Result<()> {
        let lost_heights = self.get_unanchored_lost_heights();
        if lost_heights.is_empty() {
            return Ok(());
        }
        let ledger = &*self.genesis.ledger;
        let (recent_ids, stale_epochs) = (RecentIds::read(&self.directory)?, self.list_stale_epochs(epochs)?);
        let mut cursor = headers.get_start_cursor().clone();
        for run in headers.get_headers().chunk_by(|a, b| get_interval(a.height) == get_interval(b.height)) {
            let bundle_ids = self.read_bundle_ids(run[0].height)?;
            let record = catch_damage(self.headers.certificates.read_record(get_interval(run[0].height)))?;
            let mut certificates = record.unwrap_or_default().certificates;
            for header @ &Header { height, id, .. } in run {
                let index = epochs.partition_point(|epoch| epoch.last_height < height);
                let epoch = self.get_epoch_count() + index as u64;
                let is_invalid = |certificate| {
                    VerifiedCertificate::verify(ledger, &cursor.validators, header, certificate).is_err()
                };
                let is_last = epochs.get(index).is_some_and(|epoch| epoch.last_height == height);
                if lost_heights.contains(&height)
                    && (recent_ids.has_other_id(header)
                        || is_last && stale_epochs.contains(&epoch)
                        || bundle_ids.get(&height).is_some_and(|&recorded_id| recorded_id != id)
                        || certificates.remove(&height).is_some_and(is_invalid)
                        || (self.raw.read_surviving_body(epoch, height)?)
                            .is_some_and(|body| ledger.verify_body(header, &body).is_err()))
                {
                    return Err(StoreError::LostTipConflict { height, offered: id });
                }
                cursor.advance(ledger, header);
            }
        }
        Ok(())
    }
}
