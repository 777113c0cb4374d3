//! The block streams from which `cistern node --archive` serves bodies and any slice. It only reads them.

mod files;
mod index;
mod memory;
mod scan;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use cistern_code::{Buffer, BufferPool};
use cistern_protocol::Inventory;
use cistern_store::Store;
use parking_lot::Mutex;
use rangemap::RangeSet;

pub(crate) use self::files::ArchiveFault;
use self::files::ArchiveFiles;
use self::memory::ArchiveMemory;
use crate::config::NodeConfig;
use crate::error::NodeError;
use crate::import::ImportError;

/// An indexed archive.
pub struct Archive {
    pub(crate) files: ArchiveFiles,
    pub(crate) memory: ArchiveMemory,
    /// The sealed epochs that the files have whole, and their heights.
    epochs: RangeSet<u64>,
    heights: RangeSet<u64>,
    /// The epochs that are not offered until a read of the fault's height succeeds, with their heights.
    faults: Mutex<BTreeMap<u64, (Range<u64>, ArchiveFault)>>,
    signing_pool: BufferPool,
}

impl Archive {
    /// Imports what `store` lacks of `config.archive_paths`. Returns `None` if there are no such paths.
    pub(crate) fn open(config: &NodeConfig, store: &Arc<Store>) -> Result<Option<Arc<Self>>, NodeError> {
        if config.archive_paths.is_empty() {
            return Ok(None);
        }
        // A limit that is too low must not be found only after an import of hours.
        ArchiveMemory::new(config, 0)?;
        let index = scan::index_archive(config, store).map_err(|error| match error {
            ImportError::Store(error) => NodeError::Store(error),
            ImportError::Halted(error) => NodeError::Fork(error),
            error => NodeError::Archive(error.into()),
        })?;
        let whole_epochs = (index.iter_heights()).filter_map(|heights| {
            store.find_epoch(heights.start).filter(|epoch| epoch.get_heights() == heights)
        });
        let (epochs, heights): (RangeSet<u64>, _) =
            whole_epochs.map(|epoch| (epoch.index..epoch.index + 1, epoch.get_heights())).unzip();
        let memory = ArchiveMemory::new(config, index.count_memory_bytes())?;
        tracing::info!(
            "serving {} sealed epochs from the archive, with memory for {} encoded slices",
            epochs.iter().map(|epochs| epochs.end - epochs.start).sum::<u64>(),
            memory.slice_count
        );
        if config.genesis.get_declarations().manifests.is_none() && store.get_manifest_epochs().is_empty() {
            tracing::warn!(
                "the genesis file has no [manifests] keys, so each new node downloads all history"
            );
        }
        let files = ArchiveFiles::new(config.genesis.ledger.clone(), config.archive_paths.clone(), index);
        Ok(Some(Arc::new(Self {
            files,
            memory,
            epochs,
            heights,
            faults: Mutex::default(),
            signing_pool: BufferPool::for_single_buffer(),
        })))
    }

    pub(crate) fn offers_epoch(&self, epoch: u64) -> bool {
        self.epochs.contains(&epoch) && !self.faults.lock().contains_key(&epoch)
    }

    pub(crate) fn has_height(&self, height: u64) -> bool {
        self.heights.contains(&height)
    }

    /// Adds the epochs without a fault to the inventory of the store.
    pub(crate) fn extend_inventory(&self, inventory: &mut Inventory) {
        let mut heights = self.heights.clone();
        inventory.archived_epochs = self.epochs.clone();
        for (&epoch, (faulty_heights, _)) in self.faults.lock().iter() {
            inventory.archived_epochs.remove(epoch..epoch + 1);
            heights.remove(faulty_heights.clone());
        }
        inventory.raw_heights.extend(heights);
    }

    /// Withdraws the offer of the epoch of `fault`, so that peers continue with the others.
    pub(crate) fn record_fault(&self, store: &Store, fault: ArchiveFault) {
        if let Some(epoch) = store.find_epoch(fault.height) {
            self.faults.lock().entry(epoch.index).or_insert_with(|| {
                tracing::error!("{fault}");
                (epoch.get_heights(), fault)
            });
        }
    }

    pub(crate) fn get_first_fault(&self) -> Option<ArchiveFault> {
        self.faults.lock().values().next().map(|(_, fault)| fault.clone())
    }

    /// Ends the faults whose height `is_readable` accepts.
    pub(crate) fn recheck_faults(&self, is_readable: impl Fn(u64) -> bool) {
        let faults =
            Vec::from_iter(self.faults.lock().iter().map(|(&epoch, (_, fault))| (epoch, fault.height)));
        for (epoch, _) in faults.into_iter().filter(|&(_, height)| is_readable(height)) {
            self.faults.lock().remove(&epoch);
            tracing::info!("the archive supplies epoch {epoch} again");
        }
    }
}

/// The epochs of an archive.
pub(crate) trait EpochSource: Send + Sync {
    /// Returns the epochs that the store has sealed and that are wholly in the archive. They may grow.
    fn get_epochs(&self) -> RangeSet<u64>;

    /// Returns whether `get_epochs` is final.
    fn is_indexed(&self) -> bool;

    /// Returns the unverified body at `height`.
    fn read_body(&self, height: u64) -> io::Result<Buffer>;
}

impl EpochSource for Archive {
    fn get_epochs(&self) -> RangeSet<u64> {
        self.epochs.clone()
    }

    fn is_indexed(&self) -> bool {
        true
    }

    fn read_body(&self, height: u64) -> io::Result<Buffer> {
        self.files.read_unchecked_body(height, &self.signing_pool).map_err(io::Error::other)
    }
}

impl fmt::Debug for Archive {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Archive").field("epochs", &self.epochs).finish_non_exhaustive()
    }
}
