//! Copies the blocks of a data directory that a late mount has hidden.

use std::ops::Range;

use bytes::Bytes;
use cistern_code::certificates::{HeightMask, get_interval_heights};
use cistern_code::{BufferPool, VerifiedManifest};
use cistern_ledger::{BlockPin, CHECKPOINT_INTERVAL, HeaderBatch, VerifiedBody, verify_batch};
use rangemap::RangeSet;

use super::bundle_ids::find_last_height;
use super::{Store, truncate_set};
use crate::certificates::IntervalRecord;
use crate::error::{HiddenDirectory, Result, StoreError, catch_damage};
use crate::format::FormatError;
use crate::headers::segment::split_heights;
use crate::options::{AccessMode, StoreOptions};

impl Store {
    /// Durably adds the headers, certificates, raw bodies and manifests of `hidden` that this store lacks or has damaged,
    /// and its slices if both have the same slice id. It leaves `hidden` unchanged, and each block that it cannot copy
    /// counts as lost. A repeated call continues a failed one.
    pub fn copy_hidden_blocks(&self, hidden: &HiddenDirectory) -> Result<()> {
        let source = self.open_hidden_store(hidden)?;
        // Damaged headers at the end of the overlap must not stop the copy, which verifies all that it adds.
        _ = catch_damage(self.check_same_branch(&source))?;
        self.record_previous_losses(&source);
        // Descending, so that each segment makes the one before it an anchor.
        for heights in self.get_anchored_heights().iter().rev() {
            let end_height = heights.end.min(source.get_next_height());
            for (_, heights) in Vec::from_iter(split_heights(heights.start..end_height)).into_iter().rev() {
                _ = catch_damage(
                    source.read_headers(heights).and_then(|headers| self.link_headers(&headers)),
                )?;
            }
        }
        let proven_heights = self.list_proven_heights(hidden);
        let header_result = match self.copy_headers(&source) {
            Err(error @ (StoreError::HeaderConflict { .. } | StoreError::LostTipConflict { .. })) => {
                return Err(error);
            }
            result => result,
        };
        let end_height = self.get_next_height().min(source.get_next_height());
        let slice_epochs = self.list_uncopied_slices(&source);
        let coded_heights = self.record_uncopied_data(&source, end_height, &slice_epochs, &proven_heights);
        header_result?;
        let is_higher = |pin: &BlockPin| self.get_pin().is_none_or(|own_pin| own_pin.height < pin.height);
        if let Some(pin) = source.get_pin().filter(is_higher).filter(|_| self.get_halt().is_none()) {
            self.set_pin(pin)?;
        }
        for interval in 0..end_height.div_ceil(CHECKPOINT_INTERVAL) {
            _ = catch_damage(self.copy_certificates(&source, interval, end_height))?;
        }
        let pool = BufferPool::for_single_buffer();
        for heights in source.get_raw_heights().iter().flat_map(|heights| proven_heights.gaps(heights)) {
            // A body that this store lists may be damaged.
            _ = catch_damage(self.scrub_bodies(heights.start..heights.end.min(end_height), &pool))?;
            for height in
                self.get_raw_heights().gaps(&heights).flatten().take_while(|&height| height < end_height)
            {
                _ = catch_damage(self.copy_body(&source, height, &pool))?;
            }
        }
        self.sync()?;
        for epoch in (&source.get_manifest_epochs() | &source.get_draft_epochs()).into_iter().flatten() {
            _ = catch_damage(self.copy_manifests(&source, epoch, end_height))?;
        }
        self.copy_slices(&source, &slice_epochs, &coded_heights)?;
        self.sync()
    }

    /// Returns the headers of `hidden` from the first one that differs from this store's through the next certificate.
    /// `conflict_height` is that of the [`StoreError::HeaderConflict`] of a copy.
    pub fn read_hidden_branch(
        &self,
        hidden: &HiddenDirectory,
        conflict_height: u64,
    ) -> Result<Option<HeaderBatch>> {
        let source = self.open_hidden_store(hidden)?;
        let (mut low_height, mut height) = (0, conflict_height);
        while low_height < height {
            let middle = low_height.midpoint(height);
            match (self.read_block_id(middle), source.read_block_id(middle)) {
                (Ok(Some(stored)), Ok(Some(offered))) if stored != offered => height = middle,
                _ => low_height = middle + 1,
            }
        }
        source.read_header_batch(height..height + 1)
    }

    fn open_hidden_store(&self, hidden: &HiddenDirectory) -> Result<Self> {
        let options = StoreOptions {
            mode: AccessMode::ReadOnly,
            slice_id: None,
            file_system: hidden.file_system.clone(),
        };
        Self::open_with(&self.directory.root, &self.genesis, options)
    }

    /// Returns the heights of the epochs that were proven saved since the first copy of `hidden`. Their bodies would take
    /// the space that a prune has freed for the others.
    fn list_proven_heights(&self, hidden: &HiddenDirectory) -> RangeSet<u64> {
        let saved_epochs = self.get_saved_epochs();
        let initial_epochs = hidden.initial_saved_epochs.get_or_init(|| saved_epochs.clone());
        let epochs = saved_epochs.iter().flat_map(|epochs| initial_epochs.gaps(epochs)).flatten();
        epochs.filter_map(|epoch| Some(self.get_epoch(epoch)?.get_heights())).collect()
    }

    /// Takes over the headers and the lost certificates that `source` requires. The next sync makes them durable.
    fn record_previous_losses(&self, source: &Self) {
        self.require_headers(source.find_lost_tip_heights().map_or(0, |heights| heights.end));
        let source_heights = source.headers.certificates.get_required_heights().into_iter();
        self.require_certificates(source_heights.map(|(interval, heights)| {
            let summary = source.get_interval_summary(interval);
            (interval, heights - summary.raw_heights - summary.coded_heights)
        }));
        let previous = source.inspect_superblock(Clone::clone);
        self.superblock.update_in_memory(|superblock| {
            superblock.is_leaving |= previous.is_leaving;
            superblock.unknown_heights.extend(previous.unknown_heights);
            superblock.has_imported |= previous.has_imported;
            superblock.inherited_next_height =
                superblock.inherited_next_height.max(previous.inherited_next_height);
        });
    }

    fn require_certificates(&self, intervals: impl Iterator<Item = (u64, HeightMask)>) {
        self.headers
            .certificates
            .require_heights(Vec::from_iter(intervals.filter(|entry| !entry.1.is_empty())));
    }

    fn list_uncopied_slices(&self, source: &Self) -> RangeSet<u64> {
        let is_same_id = source.get_slice_id() == self.get_slice_id();
        let epochs = source.get_slice_epochs().into_iter().flatten().filter(|&epoch| {
            is_same_id && !self.slices.is_held(epoch) && source.get_epoch(epoch) == self.get_epoch(epoch)
        });
        epochs.map(|epoch| epoch..epoch + 1).collect()
    }

    /// Copies the slices, repair droplets and marks of `epochs`. Each slice ends the loss of its `coded_heights`.
    fn copy_slices(
        &self,
        source: &Self,
        epochs: &RangeSet<u64>,
        coded_heights: &RangeSet<u64>,
    ) -> Result<()> {
        source
            .get_verified_epochs()
            .intersection(epochs)
            .try_for_each(|epochs| self.mark_epochs_verified(epochs))?;
        self.record_repaired_epochs(source.get_required_repair_epochs())?;
        let (raw_heights, mut saved_epochs) = (self.get_raw_heights(), &source.get_saved_epochs() & epochs);
        for epoch in epochs.iter().cloned().flatten() {
            let heights = self.headers.get_epoch_heights(epoch);
            if raw_heights.overlaps(&heights) {
                saved_epochs.remove(epoch..epoch + 1);
            }
            self.sync_epoch(epoch)?;
            let result =
                source.check_unknown_slice(epoch).and_then(|()| self.slices.copy_file(&source.slices, epoch));
            if catch_damage(result)? == Ok(true) {
                self.raw.release_heights(&(coded_heights & &RangeSet::from_iter([heights])));
                _ = catch_damage(self.repairs.copy_file(&source.repairs, epoch))?;
            }
        }
        saved_epochs.into_iter().try_for_each(|epochs| self.mark_epochs_saved(epochs))
    }

    /// Adds the signatures that `source` has for `epoch` to the stored ones.
    fn copy_manifests(&self, source: &Self, epoch: u64, end_height: u64) -> Result<()> {
        let Some(summary) = self.get_epoch(epoch).filter(|_| !self.get_manifest_epochs().contains(&epoch))
        else {
            return Ok(());
        };
        let manifests = source.read_manifest(epoch)?.into_iter().chain(source.read_manifest_drafts(epoch)?);
        let is_same_epoch = source.get_epoch(epoch) == Some(summary);
        for mut manifest in
            manifests.filter(|manifest| is_same_epoch && manifest.validator_height < end_height)
        {
            let mut drafts = self.read_manifest_drafts(epoch)?;
            drafts.retain(|draft| draft.compute_commitment() == manifest.compute_commitment());
            for signature in drafts.into_iter().flat_map(|draft| draft.signatures) {
                manifest.add_signature(signature);
            }
            let validators = self.read_cursor(manifest.validator_height)?.validators;
            match VerifiedManifest::verify(&self.genesis, summary, &validators, manifest.clone()) {
                Ok(verified) => return self.write_manifest(&verified),
                Err(_) => self.write_manifest_draft(epoch, &manifest)?,
            }
        }
        Ok(())
    }

    /// Counts what only `source` has below `end_height` as lost, so that a copy that fails or is killed stays reported.
    /// Returns the heights that count as lost only for their slice in `slice_epochs`.
    fn record_uncopied_data(
        &self,
        source: &Self,
        end_height: u64,
        slice_epochs: &RangeSet<u64>,
        proven_heights: &RangeSet<u64>,
    ) -> RangeSet<u64> {
        let source_heights = &source.get_raw_heights() | &source.get_lost_raw_heights();
        let unproven_heights = source_heights.iter().flat_map(|heights| proven_heights.gaps(heights));
        self.raw.require_heights(&truncate_set(unproven_heights.collect(), end_height));
        let lost_heights = self.raw.get_lost_heights();
        let mut coded_heights = RangeSet::new();
        for epoch in slice_epochs.iter().cloned().flatten() {
            coded_heights.extend(lost_heights.gaps(&self.headers.get_epoch_heights(epoch)));
        }
        self.raw.require_heights(&coded_heights);
        self.require_certificates(
            (0..end_height.div_ceil(CHECKPOINT_INTERVAL))
                .map(|interval| (interval, self.find_uncopied_certificates(source, interval, end_height))),
        );
        // The copy ends with another sync, which reports a lasting error.
        _ = self.sync();
        coded_heights
    }

    fn find_uncopied_certificates(&self, source: &Self, interval: u64, end_height: u64) -> HeightMask {
        let summary = self.get_interval_summary(interval);
        let later_heights = (end_height..get_interval_heights(interval).end).collect();
        let source_summary = source.get_interval_summary(interval);
        (source_summary.raw_heights | source_summary.coded_heights)
            - summary.raw_heights
            - summary.coded_heights
            - later_heights
    }

    fn check_same_branch(&self, source: &Self) -> Result<()> {
        for BlockPin { height, id: stored } in self.read_known_blocks(0..source.get_next_height())? {
            if let Ok(Some(offered)) = catch_damage(source.read_block_id(height))?
                && stored != offered
            {
                return Err(StoreError::HeaderConflict { height, stored, offered });
            }
        }
        Ok(())
    }

    /// Restores the segments that are damaged in this store, and appends the later ones.
    fn copy_headers(&self, source: &Self) -> Result<()> {
        for (index, heights) in split_heights(0..source.get_next_height()) {
            if heights.start > self.get_next_height() {
                break;
            }
            if let Err(damage) = catch_damage(self.copy_segment(source, index, heights))? {
                tracing::warn!("{damage}");
            }
        }
        Ok(())
    }

    fn copy_segment(&self, source: &Self, index: u64, heights: Range<u64>) -> Result<()> {
        let cursor = match catch_damage(self.headers.read_segment(index))? {
            Err(_) => self.read_cursor(heights.start)?,
            Ok(_) if heights.end > self.get_next_height() => self.get_cursor(),
            Ok(_) => return Ok(()),
        };
        let batch = source.headers.read_segment(index)?.to_batch();
        let mut headers = verify_batch(&*self.genesis.ledger, &cursor, &batch, |_| None)
            .map_err(|_| source.headers.describe_damage(index, FormatError::Unverifiable))?;
        headers.split_off(self.link_headers(headers.get_headers())?);
        self.append_headers(&headers).map(drop)
    }

    fn copy_certificates(&self, source: &Self, interval: u64, end_height: u64) -> Result<()> {
        // This finds the damage of a file that the summaries list.
        _ = catch_damage(self.read_interval(interval))?;
        let heights = self.find_uncopied_certificates(source, interval, end_height);
        if heights.is_empty() {
            return Ok(());
        }
        let IntervalRecord { mut certificates, shards, .. } = source.read_interval(interval)?;
        certificates.retain(|&height, _| heights.contains(height));
        self.write_certificates(&self.verify_certificates(&Vec::from_iter(certificates))?)?;
        let coded_heights = self.find_uncopied_certificates(source, interval, end_height);
        for shard in shards.into_iter().filter(|shard| shard.heights - coded_heights != shard.heights) {
            if let Some(height) =
                find_last_height(interval, shard.heights).filter(|&height| height < end_height)
            {
                self.sync_bundle_id(height)?;
                self.headers.update_interval(interval, |record| record.shards.push(shard))?;
            }
        }
        Ok(())
    }

    fn copy_body(&self, source: &Self, height: u64, pool: &BufferPool) -> Result<()> {
        let Some(body) = source.read_body(height, pool)? else { return Ok(()) };
        let header = self.headers.read_cached_header(height)?;
        let Ok(body) = VerifiedBody::verify(&*self.genesis.ledger, &header, Bytes::from_owner(body)) else {
            return Ok(());
        };
        // As after a submission, only a new proof prunes the body.
        if let Some(epoch) = self.find_epoch(height) {
            self.unmark_epochs_saved(epoch.index..epoch.index + 1)?;
        }
        self.write_body(&body)
    }
}
