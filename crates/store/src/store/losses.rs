//! The calls of [`Store`] for lost raw bodies and optional certificates. An intact store may lack any of them, so only
//! a record of what it held shows that a file is missing.
//!
//! ```text
//! blobs/holdings   | epochs with raw bodies | lost raw heights | (interval, heights with a certificate)* |
//! ```
//!
//! Crash behavior: a sync replaces the record last, and only if it has changed, which is once an epoch or interval.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use cistern_code::certificates::{HeightMask, get_interval, get_interval_heights};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::Store;
use crate::error::{Result, catch_damage, ignore_media_error};
use crate::file_id::{FileId, FileKind};
use crate::format;
use crate::node_state::get_blob_id;

const HOLDINGS_BLOB: &str = "holdings";

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Holdings {
    raw_epochs: RangeSet<u64>,
    lost_raw_heights: RangeSet<u64>,
    certificate_heights: BTreeMap<u64, HeightMask>,
}

impl Store {
    /// Returns the raw bodies that damage has removed, unless they are stored again or their epoch is saved.
    pub fn get_lost_raw_heights(&self) -> RangeSet<u64> {
        let mut heights = self.raw.get_lost_heights();
        let get_first_height = |epoch| self.headers.get_epoch_heights(epoch).start;
        let saved_heights = self
            .get_saved_epochs()
            .into_iter()
            .map(|epochs| get_first_height(epochs.start)..get_first_height(epochs.end));
        saved_heights.filter(|saved| !saved.is_empty()).for_each(|saved| heights.remove(saved));
        heights
    }

    /// Returns the first of `heights` whose optional certificate damage has removed, unless it is held again.
    pub fn find_lost_certificate(&self, heights: Range<u64>) -> Option<u64> {
        let heights = heights.start..heights.end.min(self.get_next_height());
        let mut first_interval = get_interval(heights.start);
        loop {
            let (interval, lost) = self
                .headers
                .certificates
                .find_missing_heights(first_interval)
                .filter(|entry| entry.0 <= get_interval(heights.end))?;
            let lost = lost - self.get_interval_summary(interval).raw_heights;
            let is_lost = |height: &u64| heights.contains(height) && lost.contains(*height);
            match get_interval_heights(interval).find(is_lost) {
                None => first_interval = interval + 1,
                height => return height,
            }
        }
    }

    /// Stops counting the certificates of `heights` as lost, because the ledger has supplied all that it has.
    pub fn forget_lost_certificates(&self, heights: Range<u64>) {
        self.headers.certificates.forget_missing_heights(heights);
    }

    /// Without a record, nothing shows which bodies a missing subdirectory held, so `is_raw_missing` loses all.
    pub(super) fn load_holdings(&self, is_raw_missing: bool) -> Result<()> {
        let bytes = catch_damage(self.read_blob(HOLDINGS_BLOB))?.unwrap_or(None);
        let Some(holdings) = bytes.and_then(|bytes| format::parse_value::<Holdings>(&bytes).ok()) else {
            self.raw.mark_lost(0..if is_raw_missing { self.get_next_height() } else { 0 });
            return Ok(());
        };
        // A saved epoch may have been pruned since the last sync.
        let (held_heights, saved_epochs) = (self.get_raw_heights(), self.get_saved_epochs());
        for epoch in holdings.raw_epochs.iter().flat_map(|epochs| saved_epochs.gaps(epochs)).flatten() {
            let (heights, id) = (self.raw.get_stored_heights(epoch), FileId::new(FileKind::RawLog, epoch));
            if !held_heights.overlaps(&heights) || self.directory.faults.contains_file(&id) {
                self.raw.mark_lost(heights);
            }
        }
        holdings.lost_raw_heights.iter().for_each(|heights| self.raw.mark_lost(heights.clone()));
        self.headers.certificates.load_expected_heights(&holdings.certificate_heights);
        *self.holdings.lock() = holdings;
        Ok(())
    }

    pub(super) fn collect_holdings(&self) -> Holdings {
        let find_epochs = |heights: Range<u64>| {
            Some(
                self.headers.find_epoch_index(heights.start)?
                    ..self.headers.find_epoch_index(heights.end - 1)? + 1,
            )
        };
        Holdings {
            raw_epochs: self.get_raw_heights().into_iter().filter_map(find_epochs).collect(),
            lost_raw_heights: self.get_lost_raw_heights(),
            certificate_heights: self.headers.certificates.get_expected_heights(),
        }
    }

    /// Writes `holdings` unless an intact record has them. A media error must not fail the sync, and with every
    /// interval lost, the record can exceed the limit of [`write_blob`](Self::write_blob).
    pub(super) fn save_holdings(&self, holdings: Holdings, saved: &mut Holdings) -> Result<()> {
        let id = get_blob_id(HOLDINGS_BLOB)?;
        if holdings == *saved && (holdings == Holdings::default() || self.directory.has_intact_record(&id)?) {
            return Ok(());
        }
        let bytes = Bytes::from(format::encode_value(&holdings));
        ignore_media_error(self.directory.write_record(&id, &bytes).map(|()| *saved = holdings)).map(drop)
    }
}
