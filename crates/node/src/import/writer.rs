//! Stores runs of blocks: as the slice where an epoch is whole, and raw elsewhere.
//!
//! It deletes nothing. Only the running node can get the proof that pruning takes.

use std::sync::Arc;

use cistern_code::{BufferPool, DropletId, EpochSummary, LayoutError, VerifiedDroplet};
use cistern_ledger::Genesis;
use cistern_store::{Damage, LostData, Store, StoreError};
use parking_lot::Mutex;

use super::{BlockRun, ImportError, ImportProgress, catch_damage};
use crate::encoding::{read_layout, store_slice};

pub(super) struct RunWriter<'a, OnProgress> {
    genesis: &'a Genesis,
    store: &'a Arc<Store>,
    pool: BufferPool,
    /// Serializes the runs that are part of an epoch, so that the last part finds all others stored.
    partial_run_lock: Mutex<()>,
    progress: Mutex<(ImportProgress, OnProgress)>,
}

impl<'a, OnProgress: FnMut(&ImportProgress)> RunWriter<'a, OnProgress> {
    pub(super) fn new(
        genesis: &'a Genesis,
        store: &'a Arc<Store>,
        progress: ImportProgress,
        on_progress: OnProgress,
    ) -> Self {
        Self {
            genesis,
            store,
            pool: BufferPool::new(),
            partial_run_lock: Mutex::new(()),
            progress: Mutex::new((progress, on_progress)),
        }
    }

    pub(super) fn into_progress(self) -> ImportProgress {
        self.progress.into_inner().0
    }

    pub(super) fn write_run(&self, run: BlockRun) -> Result<(), ImportError> {
        let (epoch, heights, record_bytes) = (run.epoch, run.get_heights(), run.count_record_bytes());
        let is_whole_epoch = epoch.is_some_and(|epoch| epoch.get_heights() == heights);
        let _guard = (!is_whole_epoch).then(|| self.partial_run_lock.lock());
        // A challenge needs the whole raw epoch. To prune a part, the node would have to download the epoch.
        let raw_heights = &self.store.get_raw_heights() | &self.store.get_lost_raw_heights();
        let is_held_raw = epoch.is_some_and(|epoch| raw_heights.overlaps(&epoch.get_heights()));
        if is_held_raw {
            self.store_raw_bodies(&run)?;
        }
        let has_slice =
            catch_damage(epoch.map_or(Ok(false), |epoch| self.store.scrub_slice(epoch.index)))? == Some(true);
        // Encoding it again also marks the epoch as verified.
        let is_unverified =
            epoch.is_some_and(|epoch| !self.store.get_verified_epochs().contains(&epoch.index));
        let has_slice = has_slice && !(is_whole_epoch && is_unverified);
        if has_slice && !is_held_raw {
            run.read_bodies(self.genesis, self.store, &self.pool).try_for_each(|body| body.map(drop))?;
        }
        let droplets = if has_slice { None } else { self.encode_or_store_raw(&run)? };
        // Its spooled bodies must not wait for the `fsync` below.
        drop(run);
        if let Some((epoch, droplets)) = epoch.zip(droplets.as_ref()) {
            store_slice(self.store, epoch.index, self.store.get_slice_id(), droplets)?;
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
        let mut available_heights = self.store.get_raw_heights();
        available_heights.insert(run.get_heights());
        if let Some(epoch) =
            run.epoch.filter(|epoch| available_heights.gaps(&epoch.get_heights()).next().is_none())
        {
            match self.encode_slice(run, &epoch) {
                // Storing the run raw keeps the bodies before the invalid one, and then meets the same error.
                Err(ImportError::Record { .. }) => {}
                // The inputs may end before the damaged headers of the epoch do.
                Err(ImportError::Store(StoreError::Damaged(
                    damage @ Damage { lost: LostData::Headers(_), .. },
                ))) => {
                    tracing::warn!("cannot encode epoch {}: {damage}", epoch.index)
                }
                result => return result.map(Some),
            }
        }
        self.store_raw_bodies(run)?;
        Ok(None)
    }

    fn encode_slice(
        &self,
        run: &BlockRun,
        epoch: &EpochSummary,
    ) -> Result<Vec<VerifiedDroplet>, ImportError> {
        let layout = read_layout::<ImportError>(self.genesis, self.store, epoch.get_heights())?;
        let slice = self.store.get_slice_id();
        run.encode_droplets(layout, DropletId::list_slice(slice), &self.pool, |height| {
            Ok(self.store.read_body(height, &self.pool)?.ok_or(LayoutError::MissingBody { height })?)
        })
    }

    fn store_raw_bodies(&self, run: &BlockRun) -> Result<(), ImportError> {
        self.store.scrub_bodies(run.get_heights(), &self.pool)?;
        let raw_heights = self.store.get_raw_heights();
        run.read_bodies(self.genesis, self.store, &self.pool).try_for_each(|body| {
            let body = body?;
            if !raw_heights.contains(&body.get_height()) {
                self.store.write_body(&body)?;
            }
            Ok(())
        })
    }
}
