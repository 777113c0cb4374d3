//! Stores runs of blocks: as the slice where an epoch is whole, and raw elsewhere.

use std::sync::Arc;

use cistern_code::{BufferPool, DropletId, EpochLayout, EpochSummary, LayoutError, VerifiedDroplet};
use cistern_ledger::Genesis;
use cistern_store::Store;
use parking_lot::Mutex;
use rangemap::RangeSet;

use super::{BlockRun, ImportError, ImportProgress};
use crate::executor::slices::store_slice;

/// The heights of the raw bodies that an import read, and that an archive therefore holds too.
const ARCHIVED_HEIGHTS_BLOB: &str = "imported-raw-heights";

pub(super) struct RunWriter<'a, OnProgress> {
    genesis: &'a Genesis,
    store: &'a Store,
    pool: BufferPool,
    /// The contents of [`ARCHIVED_HEIGHTS_BLOB`]. Its lock also serializes the runs that are part of an
    /// epoch, so that the last part finds all others stored.
    archived_heights: Mutex<RangeSet<u64>>,
    progress: Mutex<(ImportProgress, OnProgress)>,
}

impl<'a, OnProgress: FnMut(&ImportProgress)> RunWriter<'a, OnProgress> {
    pub(super) fn new(
        genesis: &'a Genesis,
        store: &'a Store,
        progress: ImportProgress,
        on_progress: OnProgress,
    ) -> Self {
        // Without the blob, raw bodies stay until the running node finds their epoch saved.
        let blob = store.read_blob(ARCHIVED_HEIGHTS_BLOB).ok().flatten();
        let archived_heights = blob.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default();
        Self {
            genesis,
            store,
            pool: BufferPool::new(),
            archived_heights: Mutex::new(archived_heights),
            progress: Mutex::new((progress, on_progress)),
        }
    }

    pub(super) fn into_progress(self) -> ImportProgress {
        self.progress.into_inner().0
    }

    pub(super) fn write_run(&self, run: BlockRun) -> Result<(), ImportError> {
        let has_slice = run.epoch.is_some_and(|epoch| self.store.get_slice_epochs().contains(&epoch.index));
        let droplets = if has_slice { None } else { self.encode_or_store_raw(&run)? };
        let (epoch, heights, record_bytes) = (run.epoch, run.get_heights(), run.count_record_bytes());
        // Its spooled bodies must not wait for the `fsync` below.
        drop(run);
        if let Some(epoch) = epoch.filter(|_| has_slice || droplets.is_some()) {
            if let Some(droplets) = &droplets {
                store_slice(self.store, epoch.index, self.store.get_slice_id(), droplets)?;
            }
            self.prune_archived_bodies(&epoch)?;
        }
        let (progress, on_progress) = &mut *self.progress.lock();
        progress.processed_bytes += record_bytes;
        progress.block_count += heights.end - heights.start;
        progress.encoded_epoch_count += u64::from(droplets.is_some());
        progress.skipped_epoch_count += u64::from(has_slice);
        on_progress(progress);
        Ok(())
    }

    /// Returns the slice of the run's epoch if that is now whole, and otherwise stores the run raw.
    fn encode_or_store_raw(&self, run: &BlockRun) -> Result<Option<Vec<VerifiedDroplet>>, ImportError> {
        let is_whole_epoch = run.epoch.is_some_and(|epoch| epoch.get_heights() == run.get_heights());
        let mut raw_guard = (!is_whole_epoch).then(|| self.archived_heights.lock());
        // The node needs the whole raw epoch to check that the network has saved it.
        if let Some(epoch) =
            run.epoch.filter(|epoch| self.store.get_raw_heights().overlaps(&epoch.get_heights()))
        {
            let archived_heights = raw_guard.get_or_insert_with(|| self.archived_heights.lock());
            if !self.are_raw_bodies_archived(&epoch, archived_heights) {
                self.store_raw_bodies(run, archived_heights)?;
            }
        }
        let mut available_heights = self.store.get_raw_heights();
        available_heights.insert(run.get_heights());
        if let Some(epoch) =
            run.epoch.filter(|epoch| available_heights.gaps(&epoch.get_heights()).next().is_none())
        {
            match self.encode_slice(run, &epoch) {
                // Storing the run raw keeps the bodies before the invalid one, and then meets the same error.
                Err(ImportError::Record { .. }) => {}
                result => return result.map(Some),
            }
        }
        self.store_raw_bodies(run, raw_guard.get_or_insert_with(|| self.archived_heights.lock()))?;
        Ok(None)
    }

    fn encode_slice(
        &self,
        run: &BlockRun,
        epoch: &EpochSummary,
    ) -> Result<Vec<VerifiedDroplet>, ImportError> {
        let layout = Arc::new(EpochLayout::new(self.genesis, self.store.read_headers(epoch.get_heights())?)?);
        let slice = self.store.get_slice_id();
        run.encode_droplets(layout, DropletId::list_slice(slice), &self.pool, |height| {
            Ok(self.store.read_body(height, &self.pool)?.ok_or(LayoutError::MissingBody { height })?)
        })
    }

    fn store_raw_bodies(
        &self,
        run: &BlockRun,
        archived_heights: &mut RangeSet<u64>,
    ) -> Result<(), ImportError> {
        let raw_heights = self.store.get_raw_heights();
        let result = run.read_bodies(self.genesis, &self.pool).try_for_each(|body| {
            let body = body?;
            let height = body.get_height();
            if !raw_heights.contains(&height) {
                self.store.write_body(&body)?;
            }
            archived_heights.insert(height..height + 1);
            Ok(())
        });
        *archived_heights = archived_heights.intersection(&self.store.get_raw_heights()).collect();
        let blob = postcard::to_vec(archived_heights).expect("a RangeSet has no unserializable field");
        result.and(self.store.write_blob(ARCHIVED_HEIGHTS_BLOB, &blob).map_err(ImportError::from))
    }

    /// Removes the raw bodies that earlier imports stored for an epoch that now has its slice. If the node
    /// got any of them elsewhere, it may have the only copy, and they stay until the epoch is saved.
    fn prune_archived_bodies(&self, epoch: &EpochSummary) -> Result<(), ImportError> {
        if self.store.get_raw_heights().overlaps(&epoch.get_heights())
            && self.are_raw_bodies_archived(epoch, &self.archived_heights.lock())
        {
            self.store.prune_epoch(epoch.index)?;
        }
        Ok(())
    }

    fn are_raw_bodies_archived(&self, epoch: &EpochSummary, archived_heights: &RangeSet<u64>) -> bool {
        let raw_heights = self.store.get_raw_heights();
        !archived_heights.gaps(&epoch.get_heights()).any(|heights| raw_heights.overlaps(&heights))
    }
}
